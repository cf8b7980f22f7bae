package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * Where the log of a retired key ends. The key may be stolen, so its log must not go on, yet what
 * any one node has counted of it must reach all.
 *
 * <p>So a page counts if it is from before the seat's next key began, which every node can tell for
 * itself. It also counts if an honest node is known to have followed it, since there may be no next
 * key.
 *
 * <p>A seat that leaves has no next key. For a moment after the roster comes, its earlier pages are
 * still taken from anyone. They weigh nothing by then, and serve only to check the call of a node
 * that counted them under the old roster.
 */
final class Retirements {
  /** The clocks that stamped the two logs may differ. */
  private static final long SLACK_MILLIS = 2_000;

  /** Long enough to pull a page, and short, since a thief can backdate one for as long. */
  private static final long FAREWELL_MILLIS = 10_000;

  private final Self self;
  private final Int2LongMap vouchedEnds = new Int2LongOpenHashMap();
  private final Int2LongMap endMillis = new Int2LongOpenHashMap();
  private final Map<Integer, Farewell> farewells = new HashMap<>();
  private Roster known;

  private record Farewell(long lastStampMillis, long untilUptimeMillis) {}

  Retirements(Self self) {
    this.self = self;
    this.known = self.roster();
    endMillis.defaultReturnValue(Long.MIN_VALUE);
  }

  void directoryChanged() {
    Roster next = self.roster();
    for (Reporter seat : known.seats()) {
      if (next.rows().get(seat.number()).retired() && !next.hasReplaced(seat)) {
        farewells.put(
            seat.number(),
            new Farewell(self.nowMillis() + SLACK_MILLIS, self.uptimeMillis() + FAREWELL_MILLIS));
      }
    }
    known = next;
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
        || stampMillis <= endMillis.get(log)
        || isInFarewell(log, stampMillis);
  }

  private boolean isInFarewell(int log, long stampMillis) {
    Farewell farewell = farewells.get(log);
    return farewell != null
        && stampMillis <= farewell.lastStampMillis
        && self.uptimeMillis() < farewell.untilUptimeMillis;
  }
}
