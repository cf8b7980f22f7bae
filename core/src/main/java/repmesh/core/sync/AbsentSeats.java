package repmesh.core.sync;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import repmesh.core.decision.HiddenPages;
import repmesh.core.host.Self;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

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
 */
final class AbsentSeats implements HiddenPages {
  /** Where a seal does not take most of the seats: the author and one other. */
  private static final int FEWEST_HONEST_HOLDERS = 2;

  private final Self self;
  private final Probes probes;
  private final SilentSeats silentSeats;

  AbsentSeats(Self self, Probes probes, SilentSeats silentSeats) {
    this.self = self;
    this.probes = probes;
    this.silentSeats = silentSeats;
  }

  @Override
  public BitSet logsBetween(long sinceMillis, long untilMillis, long backMillis) {
    Roster roster = self.roster();
    var silent = new BitSet();
    roster.seats().stream()
        .mapToInt(Reporter::number)
        .filter(seat -> silentSeats.wholeMillis(seat) < untilMillis)
        .filter(seat -> !hasAnsweredSince(seat, untilMillis))
        .forEach(silent::set);
    int seats = roster.seatCount();
    int absent = Math.max(silent.cardinality(), unansweredSince(untilMillis));
    boolean mayBeAMajority = 2 * (absent + roster.liarsAtMost()) > seats;
    boolean wasAway =
        sinceMillis < Math.max(backMillis, self.timeAtStart() + probes.lackedAWideMajorityMillis());
    boolean mayHide =
        wasAway
            ? mayBeAMajority
                || (!self.profile().sealsByMostSeats(seats) && absent >= FEWEST_HONEST_HOLDERS)
            : mayBeAMajority && !self.profile().holdsBack(seats);
    return mayHide ? silent : new BitSet();
  }

  /** Exact where the sample is every seat. */
  private int unansweredSince(long millis) {
    IntList sample = probes.sampledSeats();
    long unanswered = sample.intStream().filter(seat -> !hasAnsweredSince(seat, millis)).count();
    int others = self.roster().seatCount() - (self.reporter().isSeated() ? 1 : 0);
    return sample.isEmpty() ? 0 : (int) (unanswered * others / sample.size());
  }

  private boolean hasAnsweredSince(int seat, long millis) {
    return self.timeAtStart() + probes.inTouchMillis(seat) >= millis;
  }
}
