package repmesh.core.gossip;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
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

  /**
   * It is read for each partner, so it has all that an offer needs at hand, the words of the hash
   * too.
   */
  record Arrival(
      ItemRef.Sort sort,
      int reporter,
      long stampMillis,
      long number,
      long a,
      long b,
      long c,
      long d,
      long dueMillis) {
    Arrival(ItemRef.Sort sort, SignedHead signed, long dueMillis) {
      this(
          sort,
          signed.reporter(),
          signed.stampMillis(),
          signed.head().number(),
          signed.head().hash().a(),
          signed.head().hash().b(),
          signed.head().hash().c(),
          signed.head().hash().d(),
          dueMillis);
    }

    ItemRef ref(Salt salt) {
      return sort == ItemRef.Sort.HEARTBEAT
          ? ItemRef.heartbeat(reporter, stampMillis)
          : new ItemRef(
              sort, reporter, stampMillis, number, ItemRef.fingerprint(a, b, c, d, salt), 0);
    }
  }

  private final Deque<Arrival> inFlight = new ArrayDeque<>();
  private final Deque<Arrival> offered = new ArrayDeque<>();
  private long cursor;

  /** Starts at random, so that a cursor from before a restart is not taken for one of its own. */
  ArrivalFeed(RandomGenerator random) {
    cursor = random.nextLong(1, PageHeader.LIMIT);
  }

  void add(ItemRef.Sort sort, SignedHead signed, boolean isInFlight, long uptimeMillis) {
    if (isInFlight) {
      inFlight.add(new Arrival(sort, signed, uptimeMillis + FLIGHT_MILLIS));
    } else {
      offer(new Arrival(sort, signed, uptimeMillis));
    }
  }

  void advance(long uptimeMillis) {
    while (!inFlight.isEmpty() && inFlight.element().dueMillis <= uptimeMillis) {
      offer(inFlight.remove());
    }
    while (!offered.isEmpty()
        && offered.element().dueMillis + PageCache.KEEP_MILLIS / 2 < uptimeMillis) {
      offered.remove();
    }
  }

  /** What will be offered soon, the oldest first. */
  Stream<Arrival> inFlight() {
    return inFlight.stream();
  }

  /** What is in flight, and then the last that were offered. */
  List<Arrival> recent(long uptimeMillis) {
    var recent = new ArrayList<>(inFlight);
    for (var older = offered.descendingIterator(); older.hasNext(); ) {
      Arrival arrival = older.next();
      if (arrival.dueMillis + RECENT_MILLIS < uptimeMillis + FLIGHT_MILLIS) {
        break;
      }
      recent.add(arrival);
    }
    return recent;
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
   *
   * @param recent as {@link #recent} gives them now
   */
  List<Arrival> since(long earlier, ItemSums sums, List<Arrival> recent, long uptimeMillis) {
    Predicate<Arrival> askerHas = sums.hasAmong(recent);
    int summed = recent.size() - inFlight.size();
    long count = knows(earlier) ? cursor - earlier : offered.size();
    var news = new ArrayList<Arrival>();
    var older = offered.descendingIterator();
    for (int i = 0; i < count; i++) {
      Arrival arrival = older.next();
      if (!knows(earlier) && arrival.dueMillis + Timing.SPREAD_MILLIS < uptimeMillis) {
        break;
      }
      if (i >= summed || !askerHas.test(arrival)) {
        news.add(arrival);
      }
    }
    return news;
  }

  private void offer(Arrival arrival) {
    offered.add(arrival);
    cursor++;
    if (offered.size() > MAX_ARRIVALS) {
      offered.remove();
    }
  }
}
