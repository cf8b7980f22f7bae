package repmesh.core.certification;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;

/**
 * The attack quorums that this node has just found. Most are claimed a moment later, and to endorse
 * them then takes no second tally. Prefixes that collide here are only tallied again.
 */
final class RecentQuorums {
  /** The verdicts stamped from one time to the other were a quorum. */
  private record Seen(Prefix prefix, long fromMillis, long untilMillis, long overdrafts) {}

  private final @Nullable Seen[] seen = new Seen[1 << 13];

  void add(Prefix prefix, long fromMillis, long untilMillis, long overdrafts) {
    seen[placeOf(prefix)] = new Seen(prefix, fromMillis, untilMillis, overdrafts);
  }

  /** Whether one lies within that span, and no seat has lost verdicts to an overdraft since. */
  boolean hasWithin(Prefix prefix, long fromMillis, long untilMillis, long overdrafts) {
    Seen last = seen[placeOf(prefix)];
    return last != null
        && last.prefix.equals(prefix)
        && last.overdrafts == overdrafts
        && fromMillis <= last.fromMillis
        && last.untilMillis <= untilMillis;
  }

  /** The weights have changed. */
  void clear() {
    Arrays.fill(seen, null);
  }

  private int placeOf(Prefix prefix) {
    return HashCommon.mix(prefix.hashCode()) & (seen.length - 1);
  }
}
