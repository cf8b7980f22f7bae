package repmesh.node.config;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;

/** A host and a port, written {@code host:port}, or {@code [host]:port} for IPv6. */
public record Address(String host, int port) {
  private static final Pattern FORM =
      Pattern.compile("(?:\\[([0-9a-fA-F:.]+)]|([A-Za-z0-9._-]+)):([0-9]{1,5})");

  /** Throws {@link MalformedException}. Looks up no name. */
  public static Address parse(String text) {
    Matcher parts = FORM.matcher(text);
    ByteReader.require(
        parts.matches(), "an address is written host:port, such as 192.0.2.7:7300 or [::1]:7300");
    int port = Integer.parseInt(parts.group(3));
    ByteReader.require(port <= 65_535, "a port is at most 65535");
    return new Address(parts.group(1) != null ? parts.group(1) : parts.group(2), port);
  }

  /** Looks the host up, which may block. Throws {@link MalformedException} if it is unknown. */
  public InetSocketAddress resolve() {
    var resolved = new InetSocketAddress(host, port);
    ByteReader.require(!resolved.isUnresolved(), "unknown host " + host);
    return resolved;
  }
}
