package repmesh.core.trust;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.table.SaltedSet;
import repmesh.core.trust.Conduct.Mistake;

/**
 * Scores claims against the outcomes that a quorum confirmed after them. A quorum always holds an
 * honest seat, so liars alone score nobody.
 *
 * <p>A prefix is heard when a confirmation comes, and again and again while its confirmations last.
 * That picks up verdicts that arrived after the confirmations which judge them.
 */
final class Outcomes {
  /** A verdict may be told a little after it was given, and clocks differ. */
  static final long SLACK_MILLIS = 5_000;

  /** Work is counted in claims looked at. These keep a tick to a few milliseconds. */
  private static final int WORK_PER_TICK = 60_000;

  private static final int REHEARING_WORK_PER_TICK = 2_000;
  private static final int WORK_PER_HEARING = 30;

  /** For so long after the confirmations that found it wrong, an old vote's minute may be open. */
  private static final long LAPSED_MILLIS = OldVotes.SHIFT_MILLIS + Minutes.MILLIS;

  /** Weights are published less often than this. */
  private static final long REHEARING_MILLIS = 200;

  /** A hearing costs as much as there are claims, so a crowded prefix rests between two. */
  private static final int CONFIRMERS_PER_MILLI_OF_REST = 2;

  private static final class Case {
    final Marks verdicts;
    final Marks confirmations = new Marks();
    long heardMillis;
    long restMillis;

    Case(Marks verdicts) {
      this.verdicts = verdicts;
    }

    boolean isResting(long nowMillis) {
      return nowMillis > heardMillis && nowMillis < heardMillis + restMillis;
    }
  }

  /** What a case has scored, whose confirmations are gone. Its old votes may outlast those. */
  private record Lapsed(Marks verdicts, long atMillis) {}

  /** When a quorum last confirmed each outcome. */
  private record Quorums(long attackMillis, long benignMillis) {
    /**
     * A claim that one quorum bore out is not wrong because another saw the prefix change. Tells
     * whether it is wrong.
     */
    boolean judge(
        int seat, boolean attack, long stampMillis, long scoredMillis, Marks.Findings findings) {
      long backedMillis = attack ? attackMillis : benignMillis;
      long deniedMillis = attack ? benignMillis : attackMillis;
      if (bearOut(attack, stampMillis)) {
        findings.add(seat, attack, scoredMillis, false);
      } else if (stampMillis > backedMillis + SLACK_MILLIS
          && stampMillis <= deniedMillis + SLACK_MILLIS) {
        findings.add(seat, attack, scoredMillis, true);
        return true;
      }
      return false;
    }

    boolean bearOut(boolean attack, long stampMillis) {
      return stampMillis <= (attack ? attackMillis : benignMillis);
    }

    /** Confirmers are the quorum, so it does not matter which of them came first. */
    void judgeConfirmer(long confirmation, Marks.Findings findings) {
      boolean attack = Confirmers.isAttack(confirmation);
      boolean wrong = (attack ? attackMillis : benignMillis) == Confirmers.NEVER;
      findings.add(
          Confirmers.seat(confirmation), attack, Confirmers.stampMillis(confirmation), wrong);
    }

    boolean exist() {
      return attackMillis != Confirmers.NEVER || benignMillis != Confirmers.NEVER;
    }
  }

  private final Docket docket;
  private final Evidence evidence;
  private final OldVotes oldVotes;
  private final Ledger verdicts;
  private final Ledger confirmations;
  private final SaltedSet<Prefix> waiting;
  private final SaltedSet<Prefix> resting;
  private final SaltedMap<Prefix, Case> cases;
  private final SaltedMap<Prefix, Lapsed> lapsed;
  private long work;
  private long caughtUpMillis;
  private long rehearingCredit;
  private final Int2ObjectMap<Mistake> lastMistakes = new Int2ObjectOpenHashMap<>();

  Outcomes(Salt salt, Docket docket, Evidence evidence, Ledger verdicts, Ledger confirmations) {
    this.waiting = new SaltedSet<>(salt);
    this.resting = new SaltedSet<>(salt);
    this.cases = new SaltedMap<>(salt);
    this.lapsed = new SaltedMap<>(salt);
    this.docket = docket;
    this.evidence = evidence;
    this.oldVotes = new OldVotes(evidence, salt);
    this.verdicts = verdicts;
    this.confirmations = confirmations;
  }

  /** Liars cannot queue a prefix by themselves, so they cannot delay a hearing. */
  void confirmed(Prefix prefix, Say say) {
    if (Confirmers.count(docket.confirmers(prefix)) > say.liarsAtMost()) {
      waiting.add(prefix);
    }
  }

  void tipped(Prefix prefix) {
    oldVotes.tipped(prefix);
  }

  /** After a catch-up, any confirmation may have come before the verdicts that it judges. */
  void rehearAll(long nowMillis) {
    caughtUpMillis = nowMillis;
    waiting.addAll(cases.keySet());
    cases.values().forEach(heard -> heard.restMillis = 0);
  }

  /** Only to show to an operator. */
  @Nullable Mistake lastMistake(int seat) {
    return lastMistakes.get(seat);
  }

  boolean hasHeardAll() {
    return waiting.isEmpty();
  }

  void tick(Say say, long nowMillis) {
    work = 0;
    oldVotes.tick(prefix -> confirmed(prefix, say), nowMillis);
    while (!lapsed.isEmpty()
        && Math.abs(nowMillis - lapsed.firstEntry().getValue().atMillis) > LAPSED_MILLIS) {
      lapsed.removeFirst();
    }
    rehear(say, nowMillis);
    waiting.addAll(resting);
    resting.clear();
    while (!waiting.isEmpty() && work < WORK_PER_TICK) {
      Prefix prefix = waiting.removeFirst();
      Case heard = cases.get(prefix);
      if (heard != null && heard.isResting(nowMillis)) {
        resting.add(prefix);
      } else {
        hear(prefix, say, nowMillis);
      }
    }
  }

  /** The case that was heard longest ago comes first. What one overspends, later ticks pay. */
  private void rehear(Say say, long nowMillis) {
    rehearingCredit = Math.min(rehearingCredit, 0) + REHEARING_WORK_PER_TICK;
    while (work < rehearingCredit
        && !cases.isEmpty()
        && Math.abs(nowMillis - cases.firstEntry().getValue().heardMillis) >= REHEARING_MILLIS) {
      hear(cases.firstKey(), say, nowMillis);
    }
    rehearingCredit -= work;
  }

  private void hear(Prefix prefix, Say say, long nowMillis) {
    long[] confirmers = docket.confirmers(prefix);
    int count = Confirmers.count(confirmers);
    work += WORK_PER_HEARING + count;
    if (count <= say.liarsAtMost()) {
      Case closed = cases.remove(prefix);
      if (closed != null && closed.verdicts.isAnyWrong()) {
        lapsed.put(prefix, new Lapsed(closed.verdicts, nowMillis));
      }
      return;
    }
    Case heard = cases.getAndMoveToLast(prefix);
    if (heard == null) {
      Lapsed earlier = lapsed.remove(prefix);
      heard = new Case(earlier == null ? new Marks() : earlier.verdicts);
      cases.put(prefix, heard);
    }
    heard.heardMillis = nowMillis;
    heard.restMillis = count / CONFIRMERS_PER_MILLI_OF_REST;
    var quorums =
        new Quorums(
            Confirmers.quorumMillis(confirmers, true, say),
            Confirmers.quorumMillis(confirmers, false, say));
    if (!quorums.exist()) {
      return;
    }
    boolean isOld =
        Arrays.stream(confirmers, 0, count)
            .allMatch(next -> Confirmers.stampMillis(next) < caughtUpMillis);
    var ofVerdicts = new Marks.Findings(Minutes.firstOpen(nowMillis), isOld);
    evidence.forEachVerdict(
        prefix,
        (seat, attack, confidence, stampMillis) -> {
          work++;
          if (confidence > 0 && quorums.judge(seat, attack, stampMillis, stampMillis, ofVerdicts)) {
            Mistake last = lastMistakes.get(seat);
            if (last == null || last.stampMillis() < stampMillis) {
              lastMistakes.put(seat, new Mistake(prefix, attack, stampMillis));
            }
          }
        });
    for (OldVotes.Vote vote : oldVotes.on(prefix)) {
      work++;
      long scoredMillis = vote.stampMillis() + OldVotes.SHIFT_MILLIS;
      quorums.judge(vote.seat(), vote.attack(), vote.stampMillis(), scoredMillis, ofVerdicts);
    }
    // They would outlast the confirmations that bear them out, and then look wrong.
    oldVotes.forget(
        prefix, vote -> quorums.bearOut(vote.attack(), vote.stampMillis() - SLACK_MILLIS));
    heard.verdicts.enter(ofVerdicts, verdicts);
    var ofConfirmers = new Marks.Findings(Minutes.firstOpen(nowMillis), isOld);
    for (int i = 0; i < count; i++) {
      quorums.judgeConfirmer(confirmers[i], ofConfirmers);
    }
    heard.confirmations.enter(ofConfirmers, confirmations);
  }
}
