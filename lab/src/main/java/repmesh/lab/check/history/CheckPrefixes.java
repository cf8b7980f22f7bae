package repmesh.lab.check.history;

import java.util.Optional;

/**
 * The prefixes that a check speaks of, all from ranges that are never routed. No group of an IPv6
 * address is zero or short, so a node writes it back exactly as it was posted.
 *
 * @param run tells this run's prefixes from those of earlier runs on the same mesh
 */
public record CheckPrefixes(int run) {
  private static final String DOCUMENTATION = "2001:db8:";
  private static final String HOT = "198.18.0.";
  private static final int GROUP = 0xfff;

  /** The first entry of each request, by which it can be found in a log. */
  public record Marker(int request, int count) {}

  public String marker(int node, Marker marker) {
    return start('1') + group(marker.count()) + ":" + group(node) + ":" + tail(marker.request());
  }

  public Optional<Marker> asMarker(String prefix) {
    if (!prefix.startsWith(DOCUMENTATION + '1') || !prefix.startsWith(start('1'))) {
      return Optional.empty();
    }
    String[] groups = prefix.split("[:/]", -1);
    return Optional.of(new Marker(value(groups[6]) << 12 | value(groups[7]), value(groups[4])));
  }

  /** A prefix on which the history has every honest vote. */
  public String story(int number) {
    return start('2') + "1000:1000:" + tail(number);
  }

  /** One that every sensor accuses again and again. */
  public static String hot(int number) {
    return HOT + number + "/32";
  }

  /** One that only this node's sensor sees, too faintly to make a quorum even with every liar. */
  public static String cold(int node, int number) {
    return (240 + (node >> 8))
        + "."
        + (node & 255)
        + "."
        + (number >> 8)
        + "."
        + (number & 255)
        + "/32";
  }

  /** Only on these can honest votes that the history does not list make a quorum. */
  public static boolean isHot(String prefix) {
    return prefix.startsWith(HOT) && prefix.endsWith("/32");
  }

  private String start(char family) {
    return DOCUMENTATION + family + group(run >> 12).substring(1) + ":" + group(run) + ":";
  }

  private static String tail(int number) {
    return group(number >> 12) + ":" + group(number) + "/128";
  }

  private static String group(int bits) {
    return Integer.toHexString(0x1000 | (bits & GROUP));
  }

  private static int value(String group) {
    return Integer.parseInt(group, 16) & GROUP;
  }
}
