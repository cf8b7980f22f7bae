package repmesh.core.quorum;

import java.util.List;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * Says whether a catch-up has heard from those who know the mesh's past. Seats that count before
 * they have caught up can be a majority by themselves, and would agree that there is nothing to
 * know.
 */
public final class InformedQuorum {
  private InformedQuorum() {}

  /**
   * Of a sample, only founders and seats that have caught up count toward its majority. Of every
   * seat, enough of the oldest will do, since nobody knows more than they. So will enough of the
   * seats up to any later growth, if they have themselves caught up at some time.
   *
   * @param own the node that asks, which counts as an informed answer
   */
  public static boolean isReached(
      Roster roster, Sample sample, Reporter own, IntPredicate answered, IntPredicate isInformed) {
    if (!sample.isEverySeat()) {
      IntPredicate knowsThePast = isInformed.or(seat -> roster.rows().get(seat).isFounder());
      return sample.seats().intStream().filter(answered.and(knowsThePast)).count()
          >= sample.majority();
    }
    TreeMap<Long, List<Reporter>> byJoining =
        IntStream.concat(
                sample.seats().intStream(),
                own.isSeated() ? IntStream.of(own.number()) : IntStream.empty())
            .mapToObj(roster.rows()::get)
            .collect(
                Collectors.groupingBy(
                    Reporter::countsFromMillis, TreeMap::new, Collectors.toList()));
    int seats = 0;
    int informed = 0;
    for (List<Reporter> joined : byJoining.values()) {
      boolean areOldest = seats == 0;
      seats += joined.size();
      informed += count(joined, own, isInformed);
      int liars = Roster.liarsAmong(seats);
      // So many that the honest ones can attest a block, if the group has that many.
      int needed = Math.min(seats - liars, sample.liarsAtMost() + 1 + liars);
      if ((areOldest ? count(joined, own, answered) : informed) >= needed) {
        return true;
      }
    }
    return false;
  }

  private static int count(List<Reporter> seats, Reporter own, IntPredicate test) {
    return (int)
        seats.stream()
            .mapToInt(Reporter::number)
            .filter(seat -> seat == own.number() || test.test(seat))
            .count();
  }
}
