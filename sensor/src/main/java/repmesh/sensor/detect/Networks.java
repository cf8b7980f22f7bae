package repmesh.sensor.detect;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.Allowlist;
import repmesh.core.log.Prefix;

/**
 * What the operator knows of addresses.
 *
 * @param home the sensor's own networks, never accused
 * @param partners never accused, and confirmed benign when the mesh suspects them
 * @param honeypots addresses that nobody honest connects to
 * @param v4Length the length of the prefix that a verdict names, as is {@code v6Length}
 */
public record Networks(
    Allowlist home, Allowlist partners, Allowlist honeypots, int v4Length, int v6Length) {
  public static final int USUAL_V4_LENGTH = 24;
  public static final int USUAL_V6_LENGTH = 48;

  /** Addresses that mean something else at every other site. */
  public static final List<Prefix> PRIVATE =
      Stream.of(
              "0.0.0.0/8",
              "10.0.0.0/8",
              "100.64.0.0/10",
              "127.0.0.0/8",
              "169.254.0.0/16",
              "172.16.0.0/12",
              "192.168.0.0/16",
              "224.0.0.0/3",
              "::/127",
              "fc00::/7",
              "fe80::/10",
              "ff00::/8")
          .map(Prefix::parseAnyLength)
          .toList();

  /** Knows only the private networks. */
  public static Networks usual() {
    var none = new Allowlist(List.of());
    return new Networks(new Allowlist(PRIVATE), none, none, USUAL_V4_LENGTH, USUAL_V6_LENGTH);
  }

  /** The prefix to accuse for an address, narrowed until it has no home or partner in it. */
  @Nullable Prefix around(Prefix address) {
    Prefix outsideHome = pieceWith(address, home.subtractFrom(widened(address)));
    return outsideHome == null ? null : pieceWith(address, partners.subtractFrom(outsideHome));
  }

  private Prefix widened(Prefix address) {
    return address.widenedTo(address.v6() ? v6Length : v4Length);
  }

  private static @Nullable Prefix pieceWith(Prefix address, List<Prefix> pieces) {
    for (Prefix piece : pieces) {
      if (piece.contains(address)) {
        return piece;
      }
    }
    return null;
  }
}
