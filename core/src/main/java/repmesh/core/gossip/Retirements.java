package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.OptionalInt;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.roster.Reporter;

/**
 * Where the log of a retired key ends. The key may be stolen, so its log must not go on, yet what
 * any one node has counted of it must reach all.
 *
 * <p>So a page counts if it is from before the seat's next key began, which every node can tell for
 * itself. It also counts if an honest node is known to have followed it, since there may be no next
 * key.
 */
final class Retirements {
  /** The clocks that stamped the two logs may differ. */
  private static final long SLACK_MILLIS = 2_000;

  private final Self self;
  private final Int2LongMap vouchedEnds = new Int2LongOpenHashMap();
  private final Int2LongMap endMillis = new Int2LongOpenHashMap();

  Retirements(Self self) {
    this.self = self;
    endMillis.defaultReturnValue(Long.MIN_VALUE);
  }

  /** An honest node has followed the log this far. */
  void vouchFor(int reporter, long number) {
    vouchedEnds.mergeLong(reporter, number, Math::max);
  }

  /** Takes the first page of a log, and returns the key whose log it ends, if there is one. */
  OptionalInt begun(Header first) {
    int seat = self.directory().get(first.reporter()).seat();
    if (seat == first.reporter()) {
      return OptionalInt.empty();
    }
    int before = first.reporter() - 1;
    while (before > seat && self.directory().get(before).seat() != seat) {
      before--;
    }
    endMillis.put(before, first.stampMillis() + SLACK_MILLIS);
    return OptionalInt.of(before);
  }

  /** Whether a page with this stamp may be taken after {@code head}. */
  boolean mayGoOn(Header head, long stampMillis) {
    return counts(head.reporter(), head.number() + 1, stampMillis);
  }

  boolean counts(int log, long number, long stampMillis) {
    Reporter reporter = self.directory().get(log);
    return !reporter.retired()
        || number <= vouchedEnds.get(log)
        || stampMillis <= endMillis.get(log);
  }
}
