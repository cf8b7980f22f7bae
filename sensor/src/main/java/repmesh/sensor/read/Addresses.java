package repmesh.sensor.read;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;

/** Parses IP addresses, and never looks a name up. */
final class Addresses {
  private Addresses() {}

  /** Null if the text is no address. An IPv4-mapped one comes out as IPv4. */
  static @Nullable Prefix parse(String text) {
    // The JDK also takes "10.1" and "42", which in a log are torn fields.
    if (text.indexOf(':') < 0 && dots(text) != 3) {
      return null;
    }
    try {
      ByteBuffer bytes = ByteBuffer.wrap(InetAddress.ofLiteral(text).getAddress());
      return bytes.remaining() == Integer.BYTES
          ? Prefix.v4(bytes.getInt(), 32)
          : new Prefix(true, bytes.getLong(), bytes.getLong(), 128);
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  private static int dots(String text) {
    int dots = 0;
    for (int at = text.indexOf('.'); at >= 0; at = text.indexOf('.', at + 1)) {
      dots++;
    }
    return dots;
  }
}
