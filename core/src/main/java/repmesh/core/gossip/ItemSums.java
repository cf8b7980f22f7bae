package repmesh.core.gossip;

import java.util.List;
import java.util.function.Predicate;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.gossip.ArrivalFeed.Arrival;
import repmesh.core.host.Timing;
import repmesh.core.table.Salt;

/**
 * A digest of the items that a node has just taken: a salted sum for each tick of their stamps and
 * each group of reporters. Where a partner's sum is the same, it has nothing to offer.
 *
 * @param salt drawn after the items were signed, so liars cannot make different ones add up alike
 */
public record ItemSums(long salt, long fromMillis, int[] sums) {
  public static final ItemSums NONE = new ItemSums(0, 0, new int[0]);

  /** An item is offered once it has been here for a flight, and has mostly come within another. */
  static final long SPAN_MILLIS = 4 * ArrivalFeed.FLIGHT_MILLIS;

  private static final int TICKS =
      (int) ((SPAN_MILLIS - ArrivalFeed.FLIGHT_MILLIS) / Timing.TICK_MILLIS);

  /** One late item has all of its sum's offered. */
  private static final int ITEMS_PER_SUM = 24;

  private static final int MOST_GROUPS = 256;

  static ItemSums of(List<Arrival> recent, long salt, long nowMillis) {
    long perTick = recent.size() * Timing.TICK_MILLIS / ArrivalFeed.RECENT_MILLIS;
    int groups = Math.clamp(perTick / ITEMS_PER_SUM, 1, MOST_GROUPS);
    long fromMillis = Math.max(0, nowMillis - SPAN_MILLIS);
    return new ItemSums(salt, fromMillis, new int[TICKS * groups]).add(recent);
  }

  /** Tells which of these, the only ones to ask about, the node that made the sums has. */
  Predicate<Arrival> hasAmong(List<Arrival> recent) {
    int[] own = new ItemSums(salt, fromMillis, new int[sums.length]).add(recent).sums;
    return arrival -> {
      int place = placeOf(arrival);
      return place >= 0 && own[place] == sums[place];
    };
  }

  static ItemSums read(ByteReader in) {
    long salt = in.fixed64();
    long fromMillis = in.number();
    int[] sums = new int[TICKS * in.upTo(MOST_GROUPS)];
    for (int i = 0; i < sums.length; i += 2) {
      long both = in.fixed64();
      sums[i] = (int) (both >>> Integer.SIZE);
      sums[i + 1] = (int) both;
    }
    return new ItemSums(salt, fromMillis, sums);
  }

  void write(ByteWriter out) {
    out.fixed64(salt);
    out.number(fromMillis);
    out.number(sums.length / TICKS);
    for (int i = 0; i < sums.length; i += 2) {
      out.fixed64((long) sums[i] << Integer.SIZE | Integer.toUnsignedLong(sums[i + 1]));
    }
  }

  /** A page and its heartbeat add up alike, whether they came together or not. */
  private ItemSums add(List<Arrival> arrivals) {
    var mixer = new Salt(salt);
    for (Arrival arrival : arrivals) {
      int place = placeOf(arrival);
      if (place >= 0 && arrival.sort() != ItemRef.Sort.HEARTBEAT) {
        sums[place] += (int) mixer.mix(arrival.a(), arrival.b());
      }
      if (place >= 0 && arrival.sort() != ItemRef.Sort.PAGE) {
        sums[place] += (int) mixer.mix(arrival.reporter(), arrival.stampMillis());
      }
    }
    return this;
  }

  private int placeOf(Arrival arrival) {
    long tick = Math.floorDiv(arrival.stampMillis() - fromMillis, Timing.TICK_MILLIS);
    int groups = sums.length / TICKS;
    return tick < 0 || tick >= TICKS || groups == 0
        ? -1
        : (int) tick * groups + arrival.reporter() % groups;
  }
}
