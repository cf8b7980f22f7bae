package repmesh.cli.operate;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Refuses a note that the JVM could not decode, since it would be kept with letters missing. */
final class NoteConverter implements ITypeConverter<String> {
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  @Override
  public String convert(String note) {
    if (note.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      throw new TypeConversionException(
          "it has characters that this locale cannot read; write it in UTF-8, and set LC_ALL=C.UTF-8");
    }
    return note;
  }
}
