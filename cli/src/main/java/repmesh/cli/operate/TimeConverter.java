package repmesh.cli.operate;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import picocli.CommandLine;

/** Reads a time as in RFC 3339, or a duration, which means so long ago. */
public final class TimeConverter implements CommandLine.ITypeConverter<Instant> {
  @Override
  public Instant convert(String text) {
    return parse(text, Instant.now());
  }

  static Instant parse(String text, Instant now) {
    try {
      return text.contains(":")
          ? OffsetDateTime.parse(text.strip().replace(' ', 'T')).toInstant()
          : now.minus(new DurationConverter().convert(text));
    } catch (DateTimeException | CommandLine.TypeConversionException _) {
      throw new CommandLine.TypeConversionException(
          "'%s' is no time with its zone, such as 2027-01-05T14:30:00+01:00, nor an age, such as 2h or 7d"
              .formatted(text));
    }
  }
}
