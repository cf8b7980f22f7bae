package repmesh.lab.check.judge;

import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import repmesh.lab.check.history.Setup;
import repmesh.lab.reference.Promises;

/**
 * When a lift is owed. Clears that need no liar lift while a wide majority of honest seats is in
 * reach. Fewer do so while the newer accusers and the seats out of reach are under 21%. Any liar
 * can be either, and no honest seat accuses after the clears that are counted here.
 */
final class OwedLifts {
  private final Setup setup;
  private final FaultHistory faults;

  OwedLifts(Setup setup, FaultHistory faults) {
    this.setup = setup;
    this.faults = faults;
  }

  /**
   * The first time from which either rule holds for as long as a lift may take.
   *
   * @param amplyCleared from when the clears need no liar
   */
  long owedFrom(long cleared, long amplyCleared) {
    long quorumPercent = Math.round(100 * (setup.threshold() + Promises.BAND) * setup.seats());
    return Math.min(
        first(cleared, doubtful -> 100 * doubtful < quorumPercent),
        first(
            amplyCleared,
            doubtful -> setup.seats() - doubtful >= Promises.wideMajority(setup.seats())));
  }

  private long first(long from, LongPredicate allows) {
    return LongStream.concat(
            LongStream.of(from), faults.all().stream().mapToLong(fault -> fault.to() + 1))
        .filter(at -> from <= at && at < FaultSpan.NEVER && allows.test(mostDoubtful(at)))
        .min()
        .orElse(FaultSpan.NEVER);
  }

  /** The most seats that lie or are harmed at once, while a lift that begins then may take. */
  private long mostDoubtful(long from) {
    return LongStream.concat(LongStream.of(from), faults.all().stream().mapToLong(FaultSpan::from))
        .filter(at -> from <= at && at <= from + setup.patienceMillis())
        .map(at ->
            IntStream.range(0, setup.nodes().size())
                .filter(node -> setup.role(node) == Setup.Role.LIAR || faults.touches(node, at, at))
                .count())
        .max()
        .orElseThrow();
  }
}
