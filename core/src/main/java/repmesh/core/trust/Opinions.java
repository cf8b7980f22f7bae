package repmesh.core.trust;

import java.util.Arrays;
import java.util.BitSet;
import repmesh.core.log.Prefix;
import repmesh.core.trust.Backlog.Confirmation;
import repmesh.core.trust.Transcripts.Transcript;

/**
 * Learns from confirmations too sparse to make a quorum on any one prefix. Each goes into its own
 * confirmer's opinion of the reporters, and a reporter is charged with what is left when the
 * harshest opinions, as many as there can be liars, are thrown away.
 */
final class Opinions {
  /** Work is counted in opinions looked at. This keeps a tick to a few milliseconds. */
  private static final int WORK_PER_TICK = 320_000;

  private static final int WORK_PER_HEARING = 50;
  private static final int GLANCES_PER_WORK = 8;
  private static final long SWEEP_MILLIS = 30_000;

  private final Docket docket;
  private final Transcripts transcripts;
  private final Graph graph = new Graph();
  private final Backlog backlog = new Backlog();
  private final Finds finds = new Finds();
  private boolean[] judged = {};
  private char[] found = {};
  private Stakes stakes = Stakes.of(0);
  private long sweptMillis;
  private long work;

  Opinions(Docket docket, Evidence evidence) {
    this.docket = docket;
    this.transcripts = new Transcripts(evidence);
  }

  void resize(int rows, int liarsAtMost) {
    graph.resize(rows);
    transcripts.resize(rows);
    judged = new boolean[2 * rows];
    found = new char[rows];
    stakes = Stakes.of(liarsAtMost);
  }

  /** Takes a confirmation that is no repeat. */
  void confirmed(int seat, Prefix prefix, boolean attack, long stampMillis, long nowMillis) {
    backlog.add(seat, prefix, attack, stampMillis, nowMillis);
  }

  void caughtUp(long nowMillis) {
    backlog.caughtUp(nowMillis);
    transcripts.forget();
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
    return graph.trimmedFinds(seat, say.liarsAtMost()) / stakes.findsPerError();
  }

  private void hear(Confirmation confirmation, Say say, long nowMillis) {
    work += WORK_PER_HEARING;
    int minute = Minutes.of(Math.min(confirmation.stampMillis(), nowMillis));
    if (minute >= Minutes.firstOpen(nowMillis)) {
      var hearing = new Hearing(confirmation, say, minute);
      long workBefore = transcripts.work();
      Transcript transcript = transcripts.of(confirmation.prefix(), nowMillis);
      work += transcripts.work() - workBefore;
      hearing.hold(transcript.attacks(), true);
      hearing.hold(transcript.clears(), false);
      if (hearing.hasFinds) {
        finds.store(confirmation.prefix(), found, Minutes.of(nowMillis));
      }
    }
  }

  /** Holds one confirmation against the verdicts that came before it, each claim once. */
  private final class Hearing {
    private final Confirmation by;
    private final int minute;
    private final char[] opinions;

    /** Verdicts that a quorum bore out were not wrong: the prefix has changed since. */
    private final long borneOutMillis;

    private boolean hasFinds;

    Hearing(Confirmation by, Say say, int minute) {
      this.by = by;
      this.minute = minute;
      opinions = graph.opinionsOf(by.seat());
      finds.load(by.prefix(), found);
      borneOutMillis = Confirmers.quorumMillis(docket.confirmers(by.prefix()), !by.attack(), say);
      Arrays.fill(judged, false);
    }

    void hold(long[] verdicts, boolean attack) {
      if (attack == by.attack()) {
        credit(verdicts);
      } else {
        blame(verdicts);
      }
    }

    /** Nearly every opinion is as good as it can be already, and costs only a glance. */
    private void credit(long[] verdicts) {
      char best = Opinion.best(stakes.mostFinds(), minute);
      BitSet spotless = graph.knownToHold(by.seat(), best);
      work += verdicts.length / GLANCES_PER_WORK;
      for (long verdict : verdicts) {
        int seat = Transcripts.seat(verdict);
        if (spotless.get(seat)) {
          continue;
        }
        if (opinions[seat] != best
            && seat != by.seat()
            && Transcripts.stampMillis(verdict) <= by.stampMillis()
            && isFirstTime(2 * seat)) {
          work++;
          graph.set(
              by.seat(), seat, Opinion.afterRight(opinions[seat], stakes.mostFinds(), minute));
        }
        if (opinions[seat] == best) {
          spotless.set(seat);
        }
      }
    }

    private void blame(long[] verdicts) {
      work += verdicts.length;
      for (long verdict : verdicts) {
        int seat = Transcripts.seat(verdict);
        long stampMillis = Transcripts.stampMillis(verdict);
        if (seat != by.seat()
            && stampMillis > borneOutMillis
            && stampMillis <= by.stampMillis() + Outcomes.SLACK_MILLIS
            && isFirstTime(2 * seat + 1)) {
          blame(seat);
        }
      }
    }

    private void blame(int seat) {
      char opinion = opinions[seat];
      boolean isFind =
          found[seat] < stakes.findsPerError() && Opinion.finds(opinion) < stakes.mostFinds();
      if (isFind) {
        found[seat]++;
        hasFinds = true;
      }
      graph.set(by.seat(), seat, Opinion.afterWrong(opinion, isFind, stakes.mostFinds(), minute));
    }

    private boolean isFirstTime(int claim) {
      boolean isFirst = !judged[claim];
      judged[claim] = true;
      return isFirst;
    }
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
