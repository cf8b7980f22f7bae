package repmesh.node.config;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a device does to a prefix in the state limit. The rates are for each prefix, in a second.
 *
 * @param connections TCP's SYNs that are sent again, as a real client's are
 * @param segments the rest of TCP
 * @param datagrams all other packets
 * @param bouncerType the type of decision that the operator says all bouncers can apply, or null
 */
public record Limiting(int connections, int segments, int datagrams, @Nullable String bouncerType) {
  public static final Limiting USUAL = new Limiting(10, 10_000, 100, null);

  /** A meter saves up so many seconds of its rate: a browser opens its connections at once. */
  public static final int CONNECTION_BURST_SECONDS = 5;

  /**
   * So many first packets of a conversation pass at once, of TCP and of the rest each. The others
   * must be sent again, which clients do by themselves, and most scanners and floods do not.
   */
  public static final int FIRST_TRIES_PER_MINUTE = 3;

  /** No more of a prefix's are remembered, so that its flood leaves room for the others' tries. */
  public static final int MOST_SYNS_PER_SECOND = 1_000;

  private static final String CONNECTIONS = "enforce.nftables.limit_connections";
  private static final String SEGMENTS = "enforce.nftables.limit_segments";
  private static final String DATAGRAMS = "enforce.nftables.limit_datagrams";
  private static final String TYPE = "enforce.crowdsec.limit_as";
  static final List<String> KEYS = List.of(CONNECTIONS, SEGMENTS, DATAGRAMS, TYPE);

  static Limiting read(ConfigFields in) {
    String type = in.has(TYPE) ? in.text(TYPE) : null;
    in.require(
        type == null || type.equals("captcha") || type.equals("throttle"),
        TYPE,
        () -> "must be \"captcha\" or \"throttle\"");
    return new Limiting(
        rate(in, CONNECTIONS, USUAL.connections),
        rate(in, SEGMENTS, USUAL.segments),
        rate(in, DATAGRAMS, USUAL.datagrams),
        type);
  }

  private static int rate(ConfigFields in, String key, int otherwise) {
    return in.has(key) ? (int) in.whole(key, 1, 10_000_000) : otherwise;
  }
}
