package repmesh.core.sync;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.function.IntPredicate;
import repmesh.core.decision.HiddenPages;
import repmesh.core.gossip.Logs;
import repmesh.core.host.Self;
import repmesh.core.roster.Reporter;

/**
 * Tells which silent logs may have gone on unheard. A dead seat looks just like one beyond a cut,
 * where liars give receipts for its pages and pass none on.
 *
 * <pre>
 * if this node                      silent logs are in doubt while the seats out of reach
 * was cut off or down at the time   may be all the honest holders of a page
 * reached a wide majority           are a majority with the liars, who may bridge a cut
 * </pre>
 *
 * <p>The second is only for meshes that tell every verdict. A larger one then goes by the answers
 * of each log's witnesses.
 *
 * <p>Only a direct answer shows that a seat is in reach, since liars choose whose pages get across.
 * One that has been away must also have passed on what it holds, and not have lost its disk.
 */
final class AbsentSeats implements HiddenPages {
  /** Where a seal does not take most of the seats: the author and one other. */
  private static final int FEWEST_HONEST_HOLDERS = 2;

  private final Self self;
  private final Logs logs;
  private final Probes probes;
  private final SilentSeats silentSeats;
  private final ReturnedSeats returnedSeats;

  AbsentSeats(
      Self self, Logs logs, Probes probes, SilentSeats silentSeats, ReturnedSeats returnedSeats) {
    this.self = self;
    this.logs = logs;
    this.probes = probes;
    this.silentSeats = silentSeats;
    this.returnedSeats = returnedSeats;
  }

  @Override
  public BitSet logsBetween(long sinceMillis, long untilMillis, long backMillis) {
    BitSet unanswered =
        seats(seat -> seat != self.number() && !hasAnsweredSince(seat, untilMillis));
    BitSet silent = seats(seat -> silentSeats.wholeMillis(seat) < untilMillis);
    // With nobody away, no wait could bring back what was lost.
    BitSet wiped =
        silent.intersects(unanswered)
            ? seats(seat -> mayHaveLostPages(seat, sinceMillis, untilMillis))
            : new BitSet();
    wiped.stream().filter(seat -> logs.stampMillis(seat) < untilMillis).forEach(silent::set);
    if (silent.isEmpty()) {
      return silent;
    }
    var away = (BitSet) unanswered.clone();
    away.or(wiped);
    BitSet returned =
        seats(
            seat -> !away.get(seat) && self.timeAtStart() + probes.backMillis(seat) > sinceMillis);
    returned.stream()
        .filter(
            seat -> !returnedSeats.hasNamedItsHeadsSince(seat, untilMillis - self.timeAtStart()))
        .forEach(away::set);
    returned.andNot(away);
    long absent = Math.max(silent.stream().filter(away::get).count(), estimate(away));
    boolean wasAway =
        sinceMillis < Math.max(backMillis, self.timeAtStart() + probes.lackedAWideMajorityMillis());
    return seats(log ->
        silent.get(log)
            && (away.get(log) || (returned.get(log) && returnedSeats.holdsMoreOf(log, log)))
            && mayHide(absent + holdersOfMore(log, returned), wasAway));
  }

  private boolean mayHide(long absent, boolean wasAway) {
    int seats = self.roster().seatCount();
    boolean mayBeAMajority = 2 * (absent + self.roster().liarsAtMost()) > seats;
    return wasAway
        ? mayBeAMajority
            || (!self.profile().sealsByMostSeats(seats) && absent >= FEWEST_HONEST_HOLDERS)
        : mayBeAMajority && !self.profile().holdsBack(seats);
  }

  private long holdersOfMore(int log, BitSet returned) {
    return returned.stream().filter(seat -> returnedSeats.holdsMoreOf(seat, log)).count();
  }

  /** A forker is one of the liars, who are allowed for already. */
  private boolean mayHaveLostPages(int seat, long sinceMillis, long untilMillis) {
    return logs.counts(seat)
        && probes.hasLostItsDiskSince(seat, sinceMillis)
        && self.timeAtStart() + probes.intactMillis(seat) < untilMillis;
  }

  /** How many those seats are, going by the sample. Exact where that is every seat. */
  private long estimate(BitSet seats) {
    IntList sample = probes.sampledSeats();
    long among = sample.intStream().filter(seats::get).count();
    int others = self.roster().seatCount() - (self.reporter().isSeated() ? 1 : 0);
    int own = self.reporter().isSeated() && seats.get(self.number()) ? 1 : 0;
    return own + (sample.isEmpty() ? 0 : among * others / sample.size());
  }

  private BitSet seats(IntPredicate test) {
    var seats = new BitSet();
    self.roster().seats().stream().mapToInt(Reporter::number).filter(test).forEach(seats::set);
    return seats;
  }

  private boolean hasAnsweredSince(int seat, long millis) {
    return self.timeAtStart() + probes.inTouchMillis(seat) >= millis;
  }
}
