package repmesh.core.replication;

import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/** Says whether the seats that have not answered an author could be hiding a stored page of it. */
final class RecoveryQuorum {
  private static final int MOST_NAMES = 10;

  private RecoveryQuorum() {}

  /**
   * For whom the author waits, in words for an operator, or null. Each seat's answer covers what
   * earlier rosters have handed over.
   *
   * @param needed how many others must answer
   */
  static @Nullable String shortfall(Roster roster, int author, int needed, IntPredicate answered) {
    List<Reporter> others = roster.seats().stream().filter(it -> it.number() != author).toList();
    List<Reporter> silent = others.stream().filter(it -> !answered.test(it.number())).toList();
    return silent.isEmpty() || others.size() - silent.size() >= needed
        ? null
        : "it may have been put back to an earlier state, and too few of the seats have said where its log ends; it waits for %s. Start those, or see `repmesh recover --help` and `repmesh policy vouch --help`"
            .formatted(names(silent));
  }

  static String names(List<Reporter> seats) {
    String first = String.join(", ", seats.stream().limit(MOST_NAMES).map(Reporter::name).toList());
    return seats.size() > MOST_NAMES
        ? first + " and " + (seats.size() - MOST_NAMES) + " more"
        : first;
  }
}
