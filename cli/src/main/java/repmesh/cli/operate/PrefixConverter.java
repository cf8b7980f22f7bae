package repmesh.cli.operate;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.entry.Prefix;

/** Reads a prefix that a verdict may name, or an address, as an operator typed it. */
final class PrefixConverter implements ITypeConverter<Prefix> {
  @Override
  public Prefix convert(String text) {
    try {
      return Prefix.parseOrAddress(text);
    } catch (MalformedException e) {
      throw new TypeConversionException(
          "'%s': %s; write it as 198.51.100.0/24 or 198.51.100.7".formatted(text, e.getMessage()));
    }
  }
}
