package repmesh.core.credibility;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import repmesh.core.credibility.ConfirmationQueue.Confirmation;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * Learns from confirmations too sparse to make a quorum on any one prefix. Each goes into its own
 * confirmer's opinion of the reporters, and a reporter owes what is left when the harshest
 * opinions, as many as there can be liars, are thrown away.
 *
 * <p>Opinions depend a little on the order of hearing, so they cannot be written off alike at every
 * node. Instead, a mistake that more seats share than can be liars is held against none of them. It
 * goes into an opinion of the fleet, which only raises the alert.
 */
final class Opinions {
  private static final int WORK_PER_MILLI = 6_400;
  private static final int WORK_PER_CONFIRMATION = 50;
  private static final int MOST_READINGS = 256;
  private static final int LEAST_TO_PREFETCH = 64;

  private record Sides(Side attack, Side clear) {
    Side of(Stance stance) {
      return stance == Stance.ATTACK ? attack : clear;
    }
  }

  /** How many confirmers have found each subject's error on a prefix, and when the last did. */
  private record Finds(Int2IntOpenHashMap bySubject, int minute) {}

  private final ConfirmationTable table;
  private final EvidenceStore evidence;
  private final ConfirmationQueue queue = new ConfirmationQueue();
  private final Deque<Confirmation> batch = new ArrayDeque<>();
  private final WorkBudget budget = new WorkBudget(WORK_PER_MILLI);

  /** In a large mesh hundreds confirm one prefix together, so a batch shares its readings. */
  private final SaltedMap<Prefix, Sides> readings;

  /** A confirmer makes only a few finds against each seat, which bounds this. */
  private final SaltedMap<Prefix, Finds> finds;

  /** The newest on each prefix with allegations, which may show that more seats share them. */
  private final SaltedMap<Prefix, Confirmation> repeats;

  private final Allegations allegations;
  private final Outcomes outcomes;
  private final long settledMillis;

  /** The last minutes in which the mesh ran, newest first. Opinions age by those alone. */
  private final IntArrayList lastMinutes = new IntArrayList();

  private OpinionMatrix matrix = new OpinionMatrix();
  private Seats seats;
  private Stakes stakes;
  private int minutesRun;
  private int unswept;
  private long batchTick;
  private long waitingSinceMillis = Long.MAX_VALUE;
  private long work;
  private boolean hasChanged;

  /**
   * @param settledMillis what quorums confirmed before this time is in the certified debts
   */
  Opinions(
      ConfirmationTable table,
      EvidenceStore evidence,
      Allegations allegations,
      Outcomes outcomes,
      long settledMillis,
      Seats seats,
      Salt salt) {
    this.allegations = allegations;
    this.outcomes = outcomes;
    this.settledMillis = settledMillis;
    this.table = table;
    this.evidence = evidence;
    this.seats = seats;
    stakes = Stakes.of(seats.liarsAtMost());
    readings = new SaltedMap<>(salt);
    finds = new SaltedMap<>(salt);
    repeats = new SaltedMap<>(salt);
    matrix.weigh(seats);
  }

  void weigh(Seats next) {
    Stakes nextStakes = Stakes.of(next.liarsAtMost());
    if (nextStakes.findsPerError() != stakes.findsPerError()) {
      // Finds are pieces of errors, and would be counted at the wrong size. Their debts stay.
      matrix = new OpinionMatrix();
      finds.clear();
    }
    seats = next;
    stakes = nextStakes;
    matrix.weigh(next);
    hasChanged = true;
  }

  /** Takes a confirmation that is no repeat. */
  void confirmed(Confirmation confirmation, long nowMillis) {
    queue.add(confirmation, nowMillis);
    waitingSinceMillis = Math.min(waitingSinceMillis, nowMillis);
  }

  void repeated(Confirmation confirmation) {
    if (allegations.areOn(confirmation.prefix()) && seats.counts(confirmation.seat())) {
      repeats.put(confirmation.prefix(), confirmation);
    }
  }

  /** Takes one from the refill. */
  void refilled(Confirmation confirmation, long heardMillis) {
    queue.addDue(confirmation, heardMillis);
    waitingSinceMillis = Math.min(waitingSinceMillis, heardMillis);
  }

  /** When the oldest confirmation that may still wait was heard, or {@link Long#MAX_VALUE}. */
  long waitingSinceMillis() {
    return waitingSinceMillis;
  }

  long queued() {
    return queue.size();
  }

  /** Minutes come in order. */
  void meshRanIn(int minute) {
    minutesRun++;
    lastMinutes.add(0, minute);
    lastMinutes.size(Math.min(lastMinutes.size(), Minutes.JUDGED));
    unswept = seats.rows();
    while (!finds.isEmpty() && minutesRun - finds.firstEntry().getValue().minute > Minutes.JUDGED) {
      finds.removeFirst();
    }
    allegations.meshRan();
  }

  /** Tells whether there is more to do now. */
  boolean step(long nowMillis) {
    for (work = 0; unswept > 0 && work < WorkBudget.PER_STEP; ) {
      work += matrix.sweep(--unswept, minutesRun) / WorkBudget.GLANCES_PER_WORK;
      hasChanged = true;
    }
    if (batch.isEmpty() && batchTick != nowMillis / Timing.TICK_MILLIS) {
      batch.addAll(queue.takeBatch(nowMillis));
      if (batch.size() < ConfirmationQueue.MOST_PER_BATCH) {
        batchTick = nowMillis / Timing.TICK_MILLIS;
      }
    }
    long allowed = budget.forStep(nowMillis);
    while (work < allowed && !batch.isEmpty()) {
      hear(batch.remove());
      if (batch.isEmpty()) {
        readings.clear();
        waitingSinceMillis = queue.waitingSinceMillis();
      }
    }
    while (work < allowed && !repeats.isEmpty()) {
      hearAgain(repeats.removeFirst());
    }
    budget.spend(work);
    return work >= WorkBudget.PER_STEP || (batchTick != nowMillis / Timing.TICK_MILLIS && work > 0);
  }

  /** Whether {@link #debt} may have changed since the last call. */
  boolean takeChange() {
    boolean result = hasChanged;
    hasChanged = false;
    return result;
  }

  /** What the opinions now hold against a seat, or against {@link OpinionMatrix#FLEET}. */
  long debt(int subject) {
    return matrix.trimmedFinds(subject, seats.liarsAtMost()) / stakes.findsPerError();
  }

  /** Holds one confirmation against the verdicts that came before it, each claim once. */
  private void hear(Confirmation by) {
    work += WORK_PER_CONFIRMATION;
    int age = 0;
    while (age < lastMinutes.size() && lastMinutes.getInt(age) > Minutes.of(by.stampMillis())) {
      age++;
    }
    // A confirmer that does not count would use up the finds of those that do.
    if (!seats.counts(by.seat()) || age >= Minutes.JUDGED) {
      return;
    }
    hasChanged = true;
    Sides sides = read(by.prefix());
    for (Stance stance : Stance.values()) {
      Side side = sides.of(stance);
      work += side.size() / WorkBudget.GLANCES_PER_WORK;
      if (side.size() == 0) {
        continue;
      }
      if (stance == by.stance()) {
        credit(by, side, minutesRun - age);
      } else if (by.stampMillis() >= settledMillis
          || sides.of(by.stance()).borneOutMillis == NEVER) {
        // A refill may lack what excused an old verdict, so what a quorum has settled stays so.
        blame(by, stance, side.blamable(stance, outcomes.scoredOn(by.prefix())), minutesRun - age);
      }
    }
  }

  private void hearAgain(Confirmation by) {
    work += WORK_PER_CONFIRMATION;
    Stance stance = by.stance() == Stance.ATTACK ? Stance.CLEAR : Stance.ATTACK;
    Side opposed = read(by.prefix()).of(stance).blamable(stance, outcomes.scoredOn(by.prefix()));
    readings.remove(by.prefix());
    if (seats.areTooManyToBeLiars(contradictedBy(by, opposed))) {
      allege(by.prefix(), stance, opposed);
    }
  }

  private void credit(Confirmation by, Side agreeing, int minute) {
    BitSet right =
        agreeing.seatsBetween(by.stampMillis() - Minutes.JUDGED_MILLIS, by.stampMillis());
    if (seats.areTooManyToBeLiars(right)) {
      improve(by.seat(), OpinionMatrix.FLEET, minute);
    }

    char best = Opinion.best(stakes.mostFinds(), minute);
    BitSet spotless = matrix.knownToBe(by.seat(), best);
    right.andNot(spotless);
    for (int seat : subjectsOf(by.seat(), right)) {
      if (improve(by.seat(), seat, minute) == best) {
        spotless.set(seat);
      }
    }
  }

  private char improve(int confirmer, int subject, int minute) {
    work++;
    char before = matrix.get(confirmer, subject);
    char better = Opinion.afterRight(before, stakes.mostFinds(), minute);
    if (better != before) {
      matrix.set(confirmer, subject, better);
    }
    return better;
  }

  /** Verdicts that a quorum bore out were not wrong: the prefix has changed since. */
  private static BitSet contradictedBy(Confirmation by, Side opposed) {
    long afterMillis = by.stampMillis() - Minutes.JUDGED_MILLIS;
    return opposed.seatsBetween(
        afterMillis,
        opposed.borneOutMillis > afterMillis
            ? afterMillis
            : by.stampMillis() + Outcomes.SLACK_MILLIS);
  }

  private void blame(Confirmation by, Stance stance, Side opposed, int minute) {
    BitSet wrong = contradictedBy(by, opposed);
    boolean isShared = seats.areTooManyToBeLiars(wrong);
    if (!isShared || allegations.areOn(by.prefix())) {
      allege(by.prefix(), stance, opposed);
    }
    int[] subjects = isShared ? new int[] {OpinionMatrix.FLEET} : subjectsOf(by.seat(), wrong);
    Finds earlier = finds.get(by.prefix());
    Int2IntOpenHashMap found = earlier == null ? new Int2IntOpenHashMap(0) : earlier.bySubject;
    boolean hasFound = false;
    for (int subject : subjects) {
      char before = matrix.get(by.seat(), subject);
      boolean isFind =
          Opinion.finds(before) < stakes.mostFinds() && found.get(subject) < stakes.findsPerError();
      if (isFind) {
        found.addTo(subject, 1);
        hasFound = true;
      }
      char worse = Opinion.afterWrong(before, isFind, stakes.mostFinds(), minute);
      if (worse != before) {
        matrix.set(by.seat(), subject, worse);
      }
    }
    work += subjects.length;
    if (hasFound) {
      finds.putAndMoveToLast(by.prefix(), new Finds(found, minutesRun));
    }
  }

  private void allege(Prefix prefix, Stance stance, Side opposed) {
    long[] errors = opposed.newErrors(stance, Slots.firstOpen(evidence.horizonMillis()));
    if (errors.length > 0 && !allegations.areOn(prefix)) {
      allegations.add(prefix, outcomes.scoredOn(prefix).scores(), seats);
    }
    allegations.add(prefix, errors, seats);
    work += errors.length;
  }

  /** Those seats but the confirmer, whose opinions of them are about to be read. */
  private int[] subjectsOf(int confirmer, BitSet seats) {
    seats.clear(confirmer);
    int[] all = new int[seats.cardinality()];
    if (all.length > LEAST_TO_PREFETCH) {
      matrix.prefetch(confirmer);
    }
    long[] words = seats.toLongArray();
    for (int word = 0, size = 0; word < words.length; word++) {
      for (long left = words[word]; left != 0; left &= left - 1) {
        all[size++] = word * Long.SIZE + Long.numberOfTrailingZeros(left);
      }
    }
    return all;
  }

  private Sides read(Prefix prefix) {
    Sides known = readings.get(prefix);
    if (known != null) {
      return known;
    }
    Confirmers confirmers = table.of(prefix);
    var sides =
        new Sides(
            new Side(confirmers.quorumMillis(Stance.ATTACK, seats)),
            new Side(confirmers.quorumMillis(Stance.CLEAR, seats)));
    work += confirmers.count();
    evidence.forEachVerdict(
        prefix,
        (reporter, stance, _, stampMillis) -> {
          work++;
          if (reporter < seats.rows()) {
            sides.of(stance).add(seats.seatOf(reporter), stampMillis);
          }
        });
    if (readings.size() == MOST_READINGS) {
      readings.removeFirst();
    }
    readings.put(prefix, sides);
    return sides;
  }
}
