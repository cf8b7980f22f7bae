package repmesh.core.table;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;

/** A figure of each reporter, which is 0 until it is set. A seat's takes one load to find. */
public final class LongByReporter {
  private final Int2LongMap guests = new Int2LongOpenHashMap(1);
  private long[] seats = {};

  public long get(int reporter) {
    return reporter < seats.length ? seats[reporter] : guests.get(reporter);
  }

  public void put(int reporter, long figure) {
    if (reporter >= ByReporter.SEATS) {
      guests.put(reporter, figure);
      return;
    }
    if (reporter >= seats.length) {
      seats = Arrays.copyOf(seats, ByReporter.lengthFor(reporter));
    }
    seats[reporter] = figure;
  }
}
