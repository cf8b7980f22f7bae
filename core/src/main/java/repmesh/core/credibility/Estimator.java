package repmesh.core.credibility;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.credibility.ConfirmationQueue.Confirmation;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Reporter;
import repmesh.core.table.Salt;

/**
 * All that a node has scored since its evidence last became whole.
 *
 * <pre>
 * QUEUEING --every confirmation of the refill is queued--> REPLAYING --and scored--> COUNTING
 * COUNTING --the debtors' sparse rights are counted--> LIVE
 * </pre>
 *
 * It estimates nothing before it is live. To restate the certified debts meanwhile would let
 * restarts keep them up.
 */
final class Estimator {
  private enum Phase {
    QUEUEING,
    REPLAYING,
    COUNTING,
    LIVE
  }

  /** Debts are totalled so often, and in a large mesh at the cost of as many seats a second. */
  private static final long TOTAL_EVERY_MILLIS = 250;

  private static final int ROWS_TOTALLED_PER_MILLI = 6;

  private final ConfirmationTable table;
  private final EvidenceStore evidence;
  private final OldVerdicts oldVerdicts;
  private final CertifiedDebts certified;
  private final Reconciliation ofVerdicts;
  private final Reconciliation ofConfirmations;
  private final Ledger verdicts;
  private final Ledger confirmations;

  /** What each seat would owe if every confirmer that blamed it were a quorum. */
  private final Ledger alleged;

  private final Allegations allegations;
  private final RightVerdicts rights;
  private final PacedRights pacedRights;
  private final Outcomes outcomes;
  private final Opinions opinions;
  private final SparseClaims sparseClaims;
  private final long beganMillis;

  /**
   * The most that opinions have held against each seat, less an error for each minute since. They
   * depend on the order of the confirmations, so they are capped by {@link #alleged}, which does
   * not.
   */
  private int[] charges;

  /** Null until it is asked for after a step. A list of all seats asks once for each. */
  private @Nullable Places places;

  private Phase phase = Phase.QUEUEING;
  private @Nullable Prefix nextToQueue;
  private Seats seats;
  private int minute;
  private long totalledMillis;
  private long totalledVersion = -1;
  private long scoredUntilMillis = NEVER;
  private Int2IntMap estimates = new Int2IntOpenHashMap();

  Estimator(
      ConfirmationTable table,
      EvidenceStore evidence,
      OldVerdicts oldVerdicts,
      ConfirmedQuorums quorums,
      RightVerdicts rights,
      CertifiedDebts certified,
      Seats seats,
      Salt salt,
      long nowMillis) {
    this.table = table;
    this.evidence = evidence;
    this.oldVerdicts = oldVerdicts;
    this.certified = certified;
    this.seats = seats;
    this.rights = rights;
    rights.recount();
    pacedRights = new PacedRights(rights, certified);
    beganMillis = nowMillis;
    long horizonMillis = evidence.horizonMillis();
    ofVerdicts = new Reconciliation(Account.OUTCOMES, certified, horizonMillis, seats.rows());
    ofConfirmations =
        new Reconciliation(Account.CONFIRMATIONS, certified, horizonMillis, seats.rows());
    verdicts = ofVerdicts.ledger();
    confirmations = ofConfirmations.ledger();
    alleged = verdicts.withTheSameWriteOffs();
    allegations = new Allegations(alleged, evidence, salt);
    outcomes =
        new Outcomes(table, evidence, oldVerdicts, quorums, this::scorer, this::rescored, salt);
    opinions =
        new Opinions(
            table, evidence, allegations, outcomes, ofVerdicts.settledUntilMillis(), seats, salt);
    sparseClaims = new SparseClaims(table, evidence, outcomes, allegations, alleged);
    charges = new int[seats.rows()];
    nextToQueue = table.first();
    for (int ran : certified.minutesFrom(Minutes.firstOpen(horizonMillis))) {
      meshRanIn(Math.min(ran, Minutes.of(nowMillis)));
    }
  }

  void weigh(Seats next) {
    seats = next;
    places = null;
    charges = Arrays.copyOf(charges, next.rows());
    opinions.weigh(next);
  }

  /** Takes a confirmation that is in the table now. */
  void confirmed(Confirmation confirmation, boolean isRepeat, long nowMillis) {
    sparseClaims.confirmed();
    if (nextToQueue == null || confirmation.prefix().compareTo(nextToQueue) < 0) {
      outcomes.confirmed(confirmation.prefix(), seats, nowMillis);
      if (isRepeat) {
        opinions.repeated(confirmation);
      } else {
        opinions.confirmed(confirmation, nowMillis);
      }
    }
  }

  /** Does a few milliseconds of scoring, and tells whether there is more to do now. */
  boolean step(long nowMillis) {
    places = null;
    meshRanIn(Minutes.of(nowMillis));
    if (phase == Phase.QUEUEING) {
      queueRefill();
      return true;
    }
    pacedRights.closeBefore(Minutes.firstOpen(evidence.horizonMillis()));
    alleged.closeBefore(Minutes.firstOpen(evidence.horizonMillis()), seats);
    verdicts.closeBefore(Minutes.firstOpen(evidence.horizonMillis()), seats);
    confirmations.closeBefore(Minutes.firstOpen(evidence.horizonMillis()), seats);
    boolean hasMore =
        oldVerdicts.step(nowMillis, prefix -> outcomes.confirmed(prefix, seats, nowMillis));
    hasMore |= outcomes.step(seats, nowMillis);
    hasMore |= opinions.step(nowMillis);
    long waitingSinceMillis =
        Math.min(outcomes.waitingSinceMillis(), opinions.waitingSinceMillis());
    if (phase == Phase.REPLAYING && waitingSinceMillis > beganMillis) {
      // The certified debts are net of these rights, which must not come off them again.
      Int2IntMap levels = certified.levels();
      countClaimsOf(seat -> levels.get(Account.OPINIONS.of(seat)) > 0);
      phase = Phase.COUNTING;
    }
    hasMore |= sparseClaims.step(seats, phase == Phase.COUNTING, nowMillis);
    if (phase == Phase.COUNTING && !sparseClaims.isCounting()) {
      goLive(nowMillis);
    }
    // Halfway through a batch a debt can be higher than before or after, so busy steps total less.
    long periodMillis = Math.max(TOTAL_EVERY_MILLIS, seats.rows() / ROWS_TOTALLED_PER_MILLI);
    if (phase == Phase.LIVE
        && nowMillis / periodMillis - totalledMillis / periodMillis > (hasMore ? 2 : 0)) {
      total(nowMillis);
      scoredUntilMillis = Math.max(scoredUntilMillis, Math.min(nowMillis, waitingSinceMillis) - 1);
    }
    return hasMore;
  }

  long scoredUntilMillis() {
    return scoredUntilMillis;
  }

  Int2IntMap estimates() {
    return estimates;
  }

  ScoredClaims scoredOn(Prefix prefix) {
    return outcomes.scoredOn(prefix);
  }

  long queued() {
    return opinions.queued();
  }

  long sparseRounds() {
    return sparseClaims.rounds();
  }

  Seats seats() {
    return seats;
  }

  long totalledMillis() {
    return totalledMillis;
  }

  boolean isLive() {
    return phase == Phase.LIVE;
  }

  /** What is shared has come off, as it does before a debt costs weight. */
  Conduct conduct(int seat, int lateLevel) {
    Ledger.GuestDebt guest = Reporter.isGuest(seat) ? guestDebt(seat) : null;
    int shared = places().sharedBy(seat);
    return new Conduct(
        errors(
            guest != null
                ? guest.errors()
                : Math.max(verdicts.debt(seat) - refund(seat), lateLevel * Debt.LEVEL) - shared),
        errors(seat < charges.length ? charges[seat] - refund(seat) - shared : 0),
        errors(guest != null ? guest.dues() : 0),
        verdicts.lately(seat, true),
        verdicts.lately(seat, false),
        outcomes.lastMistake(seat));
  }

  /** By seat, of those that cost weight. New lies always count in full. */
  Int2IntMap closedDebts() {
    var debts = new Int2IntOpenHashMap();
    seats.listed().stream()
        .map(Reporter::seat)
        .filter(seat -> verdicts.debt(seat) > Debt.FREE)
        .forEach(seat -> debts.put((int) seat, verdicts.closedDebt(seat)));
    return debts;
  }

  Ledger.GuestDebt guestDebt(int guest) {
    return verdicts.guestDebt(guest);
  }

  double sharedErrors() {
    return errors(
        Math.max(
            verdicts.writtenOff() + places().mostExcused(),
            opinions.debt(OpinionMatrix.FLEET) - Debt.FREE));
  }

  private int refund(int seat) {
    return Debt.under(certified.levels().get(Account.REFUND.of(seat)));
  }

  private Places places() {
    if (places == null) {
      Int2IntMap levels = certified.levels();
      places =
          new Places(
              seats.shared(),
              seat ->
                  Math.max(
                      Math.max(verdicts.debt(seat), charges[seat]) - refund(seat),
                      levels.get(Account.LATE.of(seat)) * Debt.LEVEL));
    }
    return places;
  }

  private ScoredClaims.Scorer scorer(Account account, long confirmedMillis) {
    Reconciliation of = account == Account.OUTCOMES ? ofVerdicts : ofConfirmations;
    ScoredClaims.Scorer scorer =
        phase == Phase.LIVE ? of.ledger()::add : of.scorer(confirmedMillis);
    return (score, lag, sign) -> {
      scorer.add(score, lag, sign);
      if (account == Account.OUTCOMES
          && !Score.isWrong(score)
          && !Reporter.isGuest(Score.seat(score))) {
        alleged.add(score, lag, sign);
        pacedRights.add(Score.seat(score), Score.slot(score), sign);
      }
    };
  }

  private void rescored(Prefix prefix) {
    if (allegations.areOn(prefix)) {
      allegations.add(prefix, outcomes.scoredOn(prefix).scores(), seats);
    }
  }

  private void meshRanIn(int next) {
    if (next > minute) {
      minute = next;
      verdicts.meshRanIn(next);
      confirmations.meshRanIn(next);
      alleged.meshRanIn(next);
      opinions.meshRanIn(next);
      rights.offer();
      Arrays.setAll(charges, seat -> Math.max(0, charges[seat] - Debt.ERROR));
    }
  }

  private void queueRefill() {
    for (int queued = 0; nextToQueue != null && queued < WorkBudget.PER_STEP / 10; queued++) {
      Prefix prefix = nextToQueue;
      Confirmers confirmers = table.of(prefix);
      outcomes.confirmed(prefix, seats, beganMillis);
      confirmers.forEach((seat, stance, stampMillis) ->
          opinions.refilled(new Confirmation(seat, prefix, stance, stampMillis), beganMillis));
      queued += confirmers.count();
      nextToQueue = table.after(prefix);
    }
    if (nextToQueue == null) {
      phase = Phase.REPLAYING;
    }
  }

  private void goLive(long nowMillis) {
    ofVerdicts.finish(certified, seats, nowMillis);
    ofConfirmations.finish(certified, seats, nowMillis);
    Int2IntMap levels = certified.levels();
    // Less the fall of the minute that may have begun, or restarts would keep them up.
    Arrays.setAll(
        charges,
        seat -> Math.max(0, Debt.under(levels.get(Account.OPINIONS.of(seat))) - Debt.ERROR));
    alleged.total(seats);
    for (int seat = 0; seat < charges.length; seat++) {
      alleged.correct(seat, Minutes.of(nowMillis), Math.max(0, charges[seat] - alleged.debt(seat)));
    }
    rights.resume(nowMillis);
    phase = Phase.LIVE;
  }

  private void total(long nowMillis) {
    boolean mayRelieve =
        !certified.levels().isEmpty()
            && nowMillis / CertifiedDebts.SLOT_MILLIS > totalledMillis / CertifiedDebts.SLOT_MILLIS;
    totalledMillis = nowMillis;
    // What they have pushed out of the evidence cannot be scored, so it is taken for lies.
    evidence.forEachFlooder(key -> verdicts.correct(seats.seatOf(key), minute, Debt.MOST));
    if (!opinions.takeChange()
        && !mayRelieve
        && !verdicts.hasChanged()
        && !confirmations.hasChanged()
        && totalledVersion == certified.version()) {
      return;
    }
    totalledVersion = certified.version();
    verdicts.total(seats);
    confirmations.total(seats);
    alleged.total(seats);
    estimates = new Int2IntOpenHashMap();
    for (Reporter key : seats.listed()) {
      int seat = key.seat();
      long opined = Math.min(Debt.MOST, opinions.debt(seat));
      charges[seat] = (int) Math.min(alleged.debt(seat), Math.max(charges[seat], opined));
      if (opined > charges[seat]) {
        sparseClaims.capBinds(seat);
      }
      estimate(Account.OUTCOMES.of(seat), verdicts.debt(seat));
      estimate(Account.OPINIONS.of(seat), charges[seat]);
      estimate(Account.CONFIRMATIONS.of(seat), confirmations.debt(seat));
      certified.relieve(
          Account.OUTCOMES.of(seat), Debt.level(verdicts.debt(seat)), estimates, nowMillis);
      certified.relieve(
          Account.OPINIONS.of(seat), Debt.level(alleged.debt(seat)), estimates, nowMillis);
      certified.relieve(
          Account.CONFIRMATIONS.of(seat),
          Debt.level(confirmations.debt(seat)),
          estimates,
          nowMillis);
    }
    // Charged or not: a slot that closes without its rights leaves its errors in the cap.
    countClaimsOf(seat -> alleged.debt(seat) > Debt.FREE);
  }

  private void countClaimsOf(IntPredicate isDebtor) {
    var debtors = new BitSet();
    seats.listed().stream().mapToInt(Reporter::seat).filter(isDebtor).forEach(debtors::set);
    sparseClaims.countFor(debtors);
  }

  private void estimate(int account, int debt) {
    if (Debt.level(debt) > 0) {
      estimates.put(account, Debt.level(debt));
    }
  }

  private static double errors(long debt) {
    return (double) Math.max(0, debt) / Debt.ERROR;
  }
}
