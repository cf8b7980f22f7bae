package repmesh.core.gossip;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import repmesh.core.host.Timing;
import repmesh.core.log.PageHeader;
import repmesh.core.log.SignedHead;
import repmesh.core.table.Salt;

/**
 * What this node has taken in the last seconds, in order. A partner follows it with a cursor, so
 * each item is offered to it once, whatever its stamp or its place in its log.
 */
final class ArrivalFeed {
  /**
   * What came by relay is offered only after this long, since it is on its way to the others too.
   */
  static final long FLIGHT_MILLIS = 2 * Timing.TICK_MILLIS;

  /** What came earlier is in no {@link ItemSums}. */
  static final long RECENT_MILLIS = 5 * FLIGHT_MILLIS;

  /** A cursor that no feed knows. */
  static final long NO_CURSOR = 0;

  private static final int MAX_ARRIVALS = GossipMessage.Offer.MAX_REFS / 2;

  private final Arrivals inFlight = new Arrivals();
  private final Arrivals offered = new Arrivals();
  private long cursor;

  /** Starts at random, so that a cursor from before a restart is not taken for one of its own. */
  ArrivalFeed(RandomGenerator random) {
    cursor = random.nextLong(1, PageHeader.LIMIT);
  }

  void add(ItemRef.Sort sort, SignedHead signed, boolean isInFlight, long uptimeMillis) {
    long dueMillis = uptimeMillis + (isInFlight ? FLIGHT_MILLIS : 0);
    (isInFlight ? inFlight : offered)
        .add(sort, signed.reporter(), signed.stampMillis(), signed.head(), dueMillis);
    if (!isInFlight) {
      countOffered();
    }
  }

  void advance(long uptimeMillis) {
    while (inFlight.size() > 0 && inFlight.dueMillis(0) <= uptimeMillis) {
      inFlight.moveFirstTo(offered);
      countOffered();
    }
    while (offered.size() > 0 && offered.dueMillis(0) + PageCache.KEEP_MILLIS / 2 < uptimeMillis) {
      offered.dropFirst();
    }
  }

  /** What will be offered soon. */
  Arrivals inFlight() {
    return inFlight;
  }

  /** How many items a sum covers now. */
  int recentCount(long uptimeMillis) {
    return inFlight.size() + offered.size() - firstRecent(uptimeMillis);
  }

  ItemSums sums(long salt, long nowMillis, long uptimeMillis) {
    return ItemSums.forItems(recentCount(uptimeMillis), salt, nowMillis)
        .add(inFlight, 0)
        .add(offered, firstRecent(uptimeMillis));
  }

  /** This node has pages that it never offered, so each partner is told where every log stands. */
  void startOver() {
    cursor += MAX_ARRIVALS + 1;
  }

  long cursor() {
    return cursor;
  }

  boolean knows(long earlier) {
    return earlier <= cursor && cursor - earlier <= offered.size();
  }

  /**
   * What the asker may lack, the newest first. For a cursor that is not known, that is of those
   * that may still be spreading.
   */
  List<ItemRef> since(long earlier, ItemSums asker, Salt salt, long uptimeMillis) {
    int firstSummed = firstRecent(uptimeMillis);
    ItemSums own = asker.emptied().add(inFlight, 0).add(offered, firstSummed);
    boolean isKnown = knows(earlier);
    long first = isKnown ? offered.size() - (cursor - earlier) : 0;
    var news = new ArrayList<ItemRef>();
    for (int place = offered.size() - 1; place >= first; place--) {
      if (!isKnown && offered.dueMillis(place) + Timing.SPREAD_MILLIS < uptimeMillis) {
        break;
      }
      if (place < firstSummed
          || !own.agreesOn(asker, offered.reporter(place), offered.stampMillis(place))) {
        news.add(offered.ref(place, salt));
      }
    }
    return news;
  }

  /** They are nearly in the order of their times. One that it leaves out is only offered more. */
  private int firstRecent(long uptimeMillis) {
    int low = 0;
    for (int high = offered.size(); low < high; ) {
      int middle = (low + high) / 2;
      if (offered.dueMillis(middle) + RECENT_MILLIS < uptimeMillis + FLIGHT_MILLIS) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void countOffered() {
    cursor++;
    if (offered.size() > MAX_ARRIVALS) {
      offered.dropFirst();
    }
  }
}
