package repmesh.core.gossip;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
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

  /** Empty, and fit for so many recent items. */
  static ItemSums forItems(long count, long salt, long nowMillis) {
    long perTick = count * Timing.TICK_MILLIS / ArrivalFeed.RECENT_MILLIS;
    int groups = Math.clamp(perTick / ITEMS_PER_SUM, 1, MOST_GROUPS);
    return new ItemSums(salt, Math.max(0, nowMillis - SPAN_MILLIS), new int[TICKS * groups]);
  }

  ItemSums emptied() {
    return new ItemSums(salt, fromMillis, new int[sums.length]);
  }

  /** Whether the node that made the other sums has that item, which is in these. */
  boolean agreesOn(ItemSums other, int reporter, long stampMillis) {
    int place = placeOf(reporter, stampMillis);
    return place >= 0 && other.sums[place] == sums[place];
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

  ItemSums add(Arrivals arrivals, int first) {
    var mixer = new Salt(salt);
    for (int i = first; i < arrivals.size(); i++) {
      int place = placeOf(arrivals.reporter(i), arrivals.stampMillis(i));
      if (place >= 0) {
        sums[place] += arrivals.summand(i, mixer);
      }
    }
    return this;
  }

  private int placeOf(int reporter, long stampMillis) {
    long millis = stampMillis - fromMillis;
    int groups = sums.length / TICKS;
    return millis < 0 || millis >= TICKS * Timing.TICK_MILLIS || groups == 0
        ? -1
        : (int) (millis / Timing.TICK_MILLIS) * groups + reporter % groups;
  }
}
