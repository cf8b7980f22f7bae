package repmesh.sensor.read;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;

/** Parses IP addresses, and never looks a name up. */
public final class AddressParser {
  private static final long NAT64_HIGH = 0x0064_ff9b_0000_0000L;
  private static final long MAPPED = 0x0000_ffffL;
  private static final long TRANSLATED = 0xffff_0000L;

  private AddressParser() {}

  /** Null if the text is no address. */
  static @Nullable Prefix parse(String text) {
    // The JDK also takes "10.1" and "42", which in a log are torn fields.
    if (text.indexOf(':') < 0 && dots(text) != 3) {
      return null;
    }
    try {
      return of(InetAddress.ofLiteral(text));
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  public static Prefix of(InetAddress address) {
    ByteBuffer bytes = ByteBuffer.wrap(address.getAddress());
    return bytes.remaining() == Integer.BYTES
        ? Prefix.v4(bytes.getInt(), 32)
        : ofV6(bytes.getLong(), bytes.getLong());
  }

  /** One that only stands for an IPv4 host comes out as that, which is what other sites see. */
  public static Prefix ofV6(long high, long low) {
    long middle = low >>> 32;
    boolean isV4 =
        high == NAT64_HIGH ? middle == 0 : high == 0 && (middle == MAPPED || middle == TRANSLATED);
    return isV4 ? Prefix.v4((int) low, 32) : new Prefix(true, high, low, 128);
  }

  private static int dots(String text) {
    int dots = 0;
    for (int at = text.indexOf('.'); at >= 0; at = text.indexOf('.', at + 1)) {
      dots++;
    }
    return dots;
  }
}
