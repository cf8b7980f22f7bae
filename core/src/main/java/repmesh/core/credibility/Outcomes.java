package repmesh.core.credibility;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * Scores claims against the outcomes that a quorum confirmed after them. A quorum always holds an
 * honest seat, so liars alone score nobody.
 */
final class Outcomes {
  /** A verdict may be stamped a little after it was given, and clocks differ. */
  static final long SLACK_MILLIS = 5_000;

  /** With its place in the map and the queue, and its quorum, which is kept twice as long. */
  private static final int PREFIX_BYTES = 560;

  private static final int SCORE_BYTES = 9;

  /** Receives scores. */
  interface Scorers {
    /** For claims of that account, on a prefix whose newest confirmation has that stamp. */
    ScoredClaims.Scorer of(Account account, long confirmedMillis);
  }

  /** What quorums have made of a prefix so far. */
  static final class Judged {
    final ScoredClaims verdicts = new ScoredClaims();
    private final ScoredClaims confirmations = new ScoredClaims();
    private Confirmed seen = new Confirmed(NEVER, NEVER);
    private int payer;
    private int chargedBytes;

    /** When one last confirmed that, or NEVER. */
    long quorumMillis(Stance stance) {
      return seen.millisFor(stance);
    }
  }

  /** When a quorum last confirmed each outcome. */
  private record Confirmed(long attackMillis, long benignMillis) {
    long millisFor(Stance stance) {
      return stance == Stance.ATTACK ? attackMillis : benignMillis;
    }

    /** The later of each, unless it is before the horizon. */
    Confirmed with(Confirmed other, long horizonMillis) {
      long attack = Math.max(attackMillis, other.attackMillis);
      long benign = Math.max(benignMillis, other.benignMillis);
      return new Confirmed(
          attack < horizonMillis ? NEVER : attack, benign < horizonMillis ? NEVER : benign);
    }

    boolean isAny() {
      return attackMillis != NEVER || benignMillis != NEVER;
    }

    long millisAgainst(Stance stance) {
      return stance == Stance.ATTACK ? benignMillis : attackMillis;
    }
  }

  private final ConfirmationTable table;
  private final EvidenceStore evidence;
  private final OldVerdicts oldVerdicts;
  private final ConfirmedQuorums quorums;
  private final Scorers scorers;
  private final Consumer<Prefix> onRescored;

  private final PrefixQueue queue;
  private final SaltedMap<Prefix, Judged> judged;

  private final Int2ObjectMap<Conduct.Mistake> lastMistakes = new Int2ObjectOpenHashMap<>();
  private long work;

  Outcomes(
      ConfirmationTable table,
      EvidenceStore evidence,
      OldVerdicts oldVerdicts,
      ConfirmedQuorums quorums,
      Scorers scorers,
      Consumer<Prefix> onRescored,
      Salt salt) {
    this.table = table;
    this.evidence = evidence;
    this.oldVerdicts = oldVerdicts;
    this.quorums = quorums;
    this.scorers = scorers;
    this.onRescored = onRescored;
    this.queue = new PrefixQueue(salt, () -> 0);
    this.judged = new SaltedMap<>(salt);
  }

  /** Liars cannot queue a prefix by themselves. */
  void confirmed(Prefix prefix, Seats seats, long nowMillis) {
    if (table.of(prefix).areOver(seats.liarsAtMost())) {
      queue.add(prefix, nowMillis);
    }
  }

  /** Nobody pays for its place in the queue any more, unless it has scores. */
  void expired(Prefix prefix) {
    if (!judged.containsKey(prefix)) {
      queue.remove(prefix);
    }
  }

  void unsettle(long nowMillis) {
    queue.unsettle(nowMillis);
  }

  /** When the oldest confirmation that still waits was heard, or {@link Long#MAX_VALUE}. */
  long waitingSinceMillis() {
    return queue.waitingSinceMillis();
  }

  Judged on(Prefix prefix) {
    return Objects.requireNonNullElseGet(judged.get(prefix), Judged::new);
  }

  Conduct.@Nullable Mistake lastMistake(int seat) {
    return lastMistakes.get(seat);
  }

  /** Tells whether there is more to do now. */
  boolean step(Seats seats, long nowMillis) {
    return queue.step(nowMillis, prefix -> judge(prefix, seats));
  }

  private long judge(Prefix prefix, Seats seats) {
    Confirmers confirmers = table.of(prefix);
    work = confirmers.count();
    Judged scored = Objects.requireNonNullElseGet(judged.remove(prefix), Judged::new);
    int firstOpen = Slots.firstOpen(evidence.horizonMillis());
    ConfirmationRoom room = table.roomForScores();
    if (confirmers.count() == 0 && !mayBeFoundAgain(prefix, scored.verdicts, firstOpen)) {
      room.charge(scored.payer, -scored.chargedBytes);
      return -1;
    }
    // A prefix that has scores keeps them, or it would give them again. Liars alone give it none.
    if (scored.chargedBytes == 0 && !room.fits(room.payerAmong(confirmers), PREFIX_BYTES)) {
      return work;
    }
    judged.put(prefix, scored);
    var confirmed =
        new Confirmed(
            confirmers.quorumMillis(Stance.ATTACK, seats),
            confirmers.quorumMillis(Stance.CLEAR, seats));
    long newestMillis = confirmers.newestMillis();
    boolean hasChanged = false;
    if (confirmed.isAny()) {
      quorums.saw(
          prefix,
          confirmed.attackMillis,
          confirmed.benignMillis,
          it -> confirmers.areNarrow(it, seats));
      long[] found = new Judgement(prefix, confirmed, seats, firstOpen).ofVerdicts();
      hasChanged =
          scored.verdicts.merge(
              found, seats, firstOpen, scorers.of(Account.OUTCOMES, newestMillis));
    }
    // A quorum that has cost one of its own confirmers its say still judges those that follow.
    Confirmed before = scored.seen;
    scored.seen = before.with(confirmed, evidence.horizonMillis());
    if (hasChanged || !scored.seen.equals(before)) {
      onRescored.accept(prefix);
    }
    if (scored.seen.isAny()) {
      var _ =
          scored.confirmations.merge(
              judgeConfirmers(confirmers, scored.seen),
              seats,
              firstOpen,
              scorers.of(Account.CONFIRMATIONS, newestMillis));
    }
    room.charge(scored.payer, -scored.chargedBytes);
    scored.payer = confirmers.count() == 0 ? scored.payer : room.payerAmong(confirmers);
    scored.chargedBytes =
        PREFIX_BYTES + SCORE_BYTES * (scored.verdicts.size() + scored.confirmations.size());
    room.charge(scored.payer, scored.chargedBytes);
    return work;
  }

  /** Old verdicts and repeats outlast the confirmations that scored their claims. */
  private boolean mayBeFoundAgain(Prefix prefix, ScoredClaims scored, int firstOpen) {
    long before = work;
    if (scored.isAnySince(firstOpen - Slots.JUDGED)) {
      evidence.forEachVerdict(prefix, (_, _, _, _) -> work++);
    }
    return work > before || scored.isAnyWrongSince(firstOpen - Slots.of(OldVerdicts.SHIFT_MILLIS));
  }

  /** Confirmers are the quorum, so it does not matter which of them came first. */
  private static long[] judgeConfirmers(Confirmers confirmers, Confirmed confirmed) {
    var scores = new LongArrayList(confirmers.count());
    confirmers.forEach((seat, stance, stampMillis) ->
        scores.add(
            Score.of(seat, stance, Slots.of(stampMillis), confirmed.millisFor(stance) == NEVER)));
    return scores.toLongArray();
  }

  /** Holds the verdicts on one prefix against its outcomes. */
  private final class Judgement {
    private final Prefix prefix;
    private final Confirmed confirmed;
    private final Seats seats;
    private final int firstOpen;
    private final LongArrayList scores = new LongArrayList();

    Judgement(Prefix prefix, Confirmed confirmed, Seats seats, int firstOpen) {
      this.prefix = prefix;
      this.confirmed = confirmed;
      this.seats = seats;
      this.firstOpen = firstOpen;
    }

    long[] ofVerdicts() {
      evidence.forEachVerdict(
          prefix, (reporter, stance, _, stampMillis) -> score(reporter, stance, stampMillis, 0));
      for (OldVerdicts.Verdict old : oldVerdicts.on(prefix)) {
        score(old.reporter(), old.stance(), old.stampMillis(), OldVerdicts.SHIFT_MILLIS);
      }
      // They would outlast the confirmations that bear them out, and then look wrong.
      oldVerdicts.forget(
          prefix, old -> old.stampMillis() <= confirmed.millisFor(old.stance()) + SLACK_MILLIS);
      return scores.toLongArray();
    }

    /** Nobody knows when a prefix changed between two opposite quorums, so both sides are right. */
    private void score(int reporter, Stance stance, long stampMillis, long shiftMillis) {
      work++;
      long forMillis = confirmed.millisFor(stance);
      long againstMillis = confirmed.millisAgainst(stance);
      boolean isContradicted = stampMillis <= againstMillis + SLACK_MILLIS;
      boolean isWrong = isContradicted && againstMillis >= forMillis + Minutes.JUDGED_MILLIS;
      long scoredMillis = stampMillis + shiftMillis;
      if ((!isContradicted && stampMillis > forMillis)
          || Slots.of(scoredMillis) < firstOpen
          || scoredMillis + Minutes.JUDGED_MILLIS <= (isWrong ? againstMillis : forMillis)) {
        return;
      }
      int seat = seats.seatOf(reporter);
      int slot = Slots.of(scoredMillis);
      scores.add(Score.of(seat, stance, slot, isWrong));
      if (isWrong) {
        Conduct.Mistake last = lastMistakes.get(seat);
        if (last == null || last.stampMillis() < stampMillis) {
          lastMistakes.put(seat, new Conduct.Mistake(prefix, stance == Stance.ATTACK, stampMillis));
        }
      }
    }
  }
}
