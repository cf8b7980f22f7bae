package repmesh.core.trust;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import repmesh.core.log.Prefix;
import repmesh.core.trust.Backlog.Confirmation;

/**
 * Learns from confirmations too sparse to make a quorum on any one prefix. Each goes into its own
 * confirmer's opinion of the reporters, and a reporter is charged with what is left when the
 * harshest opinions, as many as there can be liars, are thrown away.
 */
final class Opinions {
  /** Work is counted in opinions looked at. This keeps a tick to a few milliseconds. */
  private static final int WORK_PER_TICK = 200_000;

  private static final int WORK_PER_HEARING = 50;
  private static final long SWEEP_MILLIS = 30_000;

  /**
   * Liars can find errors too, and so keep them from honest confirmers: about this many at most.
   */
  private static final int FINDS_OF_ALL_LIARS = 120;

  private final Docket docket;
  private final Evidence evidence;
  private final Graph graph = new Graph();
  private final Backlog backlog = new Backlog();
  private final Finds finds = new Finds();
  private final BitSet judged = new BitSet();
  private int mostFinds;
  private long sweptMillis;
  private int work;

  Opinions(Docket docket, Evidence evidence) {
    this.docket = docket;
    this.evidence = evidence;
  }

  void resize(int rows, int liarsAtMost) {
    graph.resize(rows);
    mostFinds = Math.clamp(FINDS_OF_ALL_LIARS / Math.max(1, liarsAtMost), 1, Opinion.MOST_FINDS);
  }

  /** Takes a confirmation that is no repeat. */
  void confirmed(int seat, Prefix prefix, boolean attack, long stampMillis, long nowMillis) {
    backlog.add(seat, prefix, attack, stampMillis, nowMillis);
  }

  void tick(Say say, long nowMillis) {
    sweep(nowMillis);
    work = 0;
    for (int seat = 0; seat < graph.rows() && work < WORK_PER_TICK; seat++) {
      work += graph.reweigh(seat, say.of(seat));
    }
    backlog.drain(
        nowMillis,
        confirmation -> {
          hear(confirmation, say, nowMillis);
          return work < WORK_PER_TICK;
        });
  }

  /** In {@link Debt#ERROR}s. */
  long errors(int seat, Say say) {
    return graph.trimmedErrors(seat, say.liarsAtMost());
  }

  private void hear(Confirmation confirmation, Say say, long nowMillis) {
    work += WORK_PER_HEARING;
    int minute = Minutes.of(Math.min(confirmation.stampMillis(), nowMillis));
    if (minute < Minutes.firstOpen(nowMillis)) {
      return;
    }
    int confirmer = confirmation.seat();
    // A quorum that saw the other outcome bore out the verdicts before it: the prefix has changed.
    long borneOutMillis =
        Confirmers.quorumMillis(
            docket.confirmers(confirmation.prefix()), !confirmation.attack(), say);
    char[] foundBefore = finds.on(confirmation.prefix());
    var foundNow = new IntArrayList();
    judged.clear();
    evidence.forEachVerdict(
        confirmation.prefix(),
        (seat, attack, confidence, stampMillis) -> {
          work++;
          boolean isWrong = attack != confirmation.attack();
          if (seat >= graph.rows()
              || seat == confirmer
              || confidence == 0
              || stampMillis > confirmation.stampMillis() + (isWrong ? Outcomes.SLACK_MILLIS : 0)
              || (isWrong && stampMillis <= borneOutMillis)
              || !isFirstTime(seat, isWrong)) {
            return;
          }
          char opinion = graph.get(confirmer, seat);
          if (!isWrong) {
            graph.set(confirmer, seat, Opinion.afterRight(opinion, mostFinds, minute));
            return;
          }
          boolean isFind =
              Opinion.finds(opinion) < mostFinds
                  && Arrays.binarySearch(foundBefore, (char) seat) < 0;
          if (isFind) {
            foundNow.add(seat);
          }
          graph.set(confirmer, seat, Opinion.afterWrong(opinion, isFind, mostFinds, minute));
        });
    finds.add(confirmation.prefix(), foundNow, Minutes.of(nowMillis));
  }

  private boolean isFirstTime(int seat, boolean isWrong) {
    int bit = 2 * seat + (isWrong ? 1 : 0);
    boolean isFirst = !judged.get(bit);
    judged.set(bit);
    return isFirst;
  }

  /** Each confirmer's turn comes at the same mesh time on every node, so their graphs agree. */
  private void sweep(long nowMillis) {
    int minute = Minutes.of(nowMillis);
    finds.sweep(minute);
    if (Math.abs(nowMillis - sweptMillis) > 2 * Minutes.MILLIS) {
      graph.clear();
    } else {
      int rows = graph.rows();
      long last = nowMillis * rows / SWEEP_MILLIS;
      for (long turn = sweptMillis * rows / SWEEP_MILLIS + 1; turn <= last; turn++) {
        graph.sweep((int) (turn % rows), minute);
      }
    }
    sweptMillis = nowMillis;
  }
}
