package repmesh.sensor.read;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;

/** The fields of one record, by name. */
interface Row {
  /** Null if the field is absent or unset. */
  @Nullable String find(String name);

  default String text(String name) {
    String text = find(name);
    if (text == null) {
      throw new BadLine(name + " is missing");
    }
    return text;
  }

  default String textOr(String name, String otherwise) {
    String text = find(name);
    return text == null ? otherwise : text;
  }

  /** A count, or 0 if the field is unset. */
  default long count(String name) {
    String text = find(name);
    try {
      long count = text == null ? 0 : wholeNumber(text);
      if (count >= 0) {
        return count;
      }
    } catch (NumberFormatException | ArithmeticException _) {
      // Told below.
    }
    throw BadLine.of(name, text(name), "a count");
  }

  /** pandas writes 22.0, and R writes 1e+05. */
  private static long wholeNumber(String text) {
    boolean isPlain = text.indexOf('.') < 0 && text.indexOf('e') < 0 && text.indexOf('E') < 0;
    return isPlain || text.length() > Long.SIZE
        ? Long.parseLong(text)
        : new BigDecimal(text).longValueExact();
  }

  default long neededCount(String name) {
    text(name);
    return count(name);
  }

  default int neededPort(String name) {
    text(name);
    return port(name);
  }

  default int port(String name) {
    long port = count(name);
    if (port > 0xffff) {
      throw BadLine.of(name, text(name), "a port");
    }
    return (int) port;
  }

  /** A field of seconds as milliseconds, or 0 if it is unset. */
  default long millis(String name) {
    String text = find(name);
    try {
      double seconds = text == null ? 0 : Double.parseDouble(text);
      if (Math.abs(seconds) < Integer.MAX_VALUE) {
        return Math.max(0, (long) (seconds * 1000));
      }
    } catch (NumberFormatException _) {
      // Told below.
    }
    throw BadLine.of(name, text(name), "a number of seconds");
  }

  default Prefix address(String name) {
    String text = text(name);
    Prefix address = AddressParser.parse(text);
    if (address == null) {
      throw BadLine.of(name, text, "an IP address");
    }
    return address;
  }
}
