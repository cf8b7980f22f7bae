package repmesh.core.replication.read;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import repmesh.core.replication.Replication;
import repmesh.core.roster.Directory;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/** Refuses a roster that would cut off running seats whose logs nobody else holds yet. */
final class RetirementCheck {
  private RetirementCheck() {}

  /**
   * Throws {@link RefusedException}. A seat that gets a new key stays, with its disk. One that is
   * silent can give nothing, so it is never waited for.
   */
  static void check(Directory directory, Roster next, Sources sources, IntPredicate isFetching) {
    var staying = new BitSet();
    next.listed().forEach(seat -> staying.set(seat.seat()));
    boolean anyLeaves =
        sources
            .seats()
            .intStream()
            .anyMatch(it -> sources.isInReach(it) && !staying.get(directory.get(it).seat()));
    for (Reporter author : directory.reporters()) {
      List<Reporter> running =
          directory
              .holders()
              .of(author.number())
              .intStream()
              .filter(sources::isInReach)
              .mapToObj(directory::get)
              .toList();
      List<Reporter> left = running.stream().filter(it -> staying.get(it.seat())).toList();
      List<String> fetching =
          left.stream().filter(it -> isFetching.test(it.number())).map(Reporter::name).toList();
      int leaving = running.size() - left.size();
      // As many as can be captured may go as soon as one copy stays, and liars hold up nobody.
      int needed = leaving <= Math.max(1, sources.liars()) ? 1 : Replication.COPIES;
      int copies = left.size() - fetching.size();
      // Holders that all fetch may do so from a seat that held the log under an earlier roster.
      boolean mayTakeTheLast = copies == 0 && (leaving > 0 || (anyLeaves && !fetching.isEmpty()));
      if (mayTakeTheLast || (fetching.size() > sources.liars() && leaving > 0 && copies < needed)) {
        throw new RefusedException(
            "the seats that it retires may have the only copies of the log of %s; %s, and publish it again. `roster rotate` replaces a stolen key at once"
                .formatted(
                    author.name(),
                    left.isEmpty()
                        ? "start the seats that stay, or retire fewer at a time"
                        : "wait until `repmesh status` says repaired at "
                            + String.join(", ", fetching)));
      }
    }
  }
}
