package repmesh.core.membership;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import repmesh.core.roster.Roster;

/** How many seats it takes, of the N that count, when f of them may lie. */
public final class Quorums {
  private static final int MOST_ROUNDS = 12;

  private Quorums() {}

  public static int majority(Roster roster) {
    return roster.seatCount() / 2 + 1;
  }

  /** W: any two such groups share an honest seat. */
  public static int wide(Roster roster) {
    return wide(roster.seatCount());
  }

  public static int wide(int seats) {
    return (seats + Roster.liarsAmong(seats)) / 2 + 1;
  }

  /** W - f: the word of so many shows a finding to be true. Any W seats include one of them. */
  public static int certificate(Roster roster) {
    return wide(roster) - roster.liarsAtMost();
  }

  /** The highest figure that {@code count} of the seats have reached. */
  public static long reachedBy(int count, Roster roster, IntToLongFunction figureOfSeat) {
    IntList seats = roster.seatNumbers();
    long[] figures = new long[seats.size()];
    Arrays.setAll(figures, i -> figureOfSeat.applyAsLong(seats.getInt(i)));
    return select(figures, figures.length - count);
  }

  /**
   * What a sort would put in that place, by Hoare's quickselect. Liars cannot make it quadratic.
   */
  static long select(long[] figures, int place) {
    int low = 0;
    int high = figures.length - 1;
    for (int round = 0; round < MOST_ROUNDS && low < high; round++) {
      long pivot = figures[place];
      int left = low;
      int right = high;
      while (left <= right) {
        if (figures[left] < pivot) {
          left++;
        } else if (figures[right] > pivot) {
          right--;
        } else {
          LongArrays.swap(figures, left++, right--);
        }
      }
      low = right < place ? left : low;
      high = place < left ? right : high;
    }
    Arrays.sort(figures, low, Math.max(low, high + 1));
    return figures[place];
  }
}
