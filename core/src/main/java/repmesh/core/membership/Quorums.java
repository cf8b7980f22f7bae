package repmesh.core.membership;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import repmesh.core.roster.Roster;

/** How many seats it takes, of the N that count, when f of them may lie. */
public final class Quorums {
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
    Arrays.sort(figures);
    return figures[figures.length - count];
  }
}
