package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Reporter;

/** Whom to ask for the older pages of a log: the near ones first, and few that must be dialled. */
final class LikelyHolders {
  private static final int DIALS_PER_SEARCH = 4;

  /** Enough for a start. Liars with holes in their logs get no more than the rate. */
  private static final int DIAL_BURST = 1_024;

  private static final double DIALS_PER_MILLI = 0.001;

  /** In 2 s. */
  private static final int DIALS_AT_ONCE = 8;

  private final Peers peers;
  private final Membership membership;
  private final Routes routes;
  private final HeardLogs logs;
  private final RandomGenerator random;
  private final TokenBucket dials = new TokenBucket();
  private final TokenBucket dialsAtOnce = new TokenBucket();

  LikelyHolders(
      Peers peers, Membership membership, Routes routes, HeardLogs logs, RandomGenerator random) {
    this.peers = peers;
    this.membership = membership;
    this.routes = routes;
    this.logs = logs;
    this.random = random;
  }

  IntList of(int log, IntPredicate isSlow) {
    int self = peers.self();
    int witness = routes.nextInLine(log, seat -> seat != self);
    int standIn = routes.nextInLine(log, seat -> seat != self && seat != witness);
    Cells cells = membership.directory().cells();
    IntPredicate isLive = seat -> peers.isUp(seat) || !logs.isSilent(seat);
    var far = new ArrayList<Integer>();
    for (int cell = 0; cell < cells.count(); cell++) {
      int usual = cells.witness(cell, log);
      far.add(isLive.test(usual) ? usual : cells.firstInLine(cell, log, isLive));
    }
    Collections.shuffle(far, random);
    far.addFirst(log);
    far.removeIf(seat -> seat < 0);
    IntStream unlinked =
        far.stream()
            .mapToInt(seat -> seat)
            .filter(seat -> !peers.isUp(seat) && !logs.isSilent(seat) && !Reporter.isGuest(seat))
            .limit(DIALS_PER_SEARCH);
    IntStream linked = far.stream().mapToInt(seat -> seat).filter(peers::isUp);
    IntStream near = IntStream.of(self, witness, standIn).filter(seat -> seat >= 0);
    IntList all =
        IntArrayList.toList(IntStream.concat(IntStream.concat(near, linked), unlinked).distinct());
    all.sort((int one, int other) -> Boolean.compare(isSlow.test(one), isSlow.test(other)));
    return all;
  }

  boolean mayAsk(int holder, long nowMillis) {
    if (peers.isUp(holder)) {
      return true;
    }
    boolean mayDial =
        !logs.isSilent(holder)
            && dials.hasAny(nowMillis, DIALS_PER_MILLI, DIAL_BURST)
            && dialsAtOnce.hasAny(
                nowMillis, (double) DIALS_AT_ONCE / Timing.SPREAD_MILLIS, DIALS_AT_ONCE);
    dials.spend(mayDial ? 1 : 0);
    dialsAtOnce.spend(mayDial ? 1 : 0);
    return mayDial;
  }
}
