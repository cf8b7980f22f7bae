package repmesh.core.credibility;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Reporter;
import repmesh.core.table.Salt;

/**
 * All that a node has scored since its evidence last became whole.
 *
 * <pre>
 * QUEUEING --every confirmation of the refill is queued--> REPLAYING --and scored--> LIVE
 * </pre>
 *
 * It estimates nothing before it is live. To restate the certified debts meanwhile would let
 * restarts keep them up.
 */
final class Estimator {
  private enum Phase {
    QUEUEING,
    REPLAYING,
    LIVE
  }

  /** Debts are totalled so often, and in a large mesh at the cost of as many seats a second. */
  private static final long TOTAL_EVERY_MILLIS = 250;

  private static final int ROWS_TOTALLED_PER_MILLI = 3;

  private final ConfirmationTable table;
  private final EvidenceStore evidence;
  private final OldVerdicts oldVerdicts;
  private final CertifiedDebts certified;
  private final Reconciliation ofVerdicts;
  private final Reconciliation ofConfirmations;
  private final Ledger verdicts;
  private final Ledger confirmations;
  private final RightVerdicts rights;
  private final PacedRights pacedRights;
  private final Outcomes outcomes;
  private final Opinions opinions;
  private final long beganMillis;

  /** Null until it is asked for after a total. A list of all seats asks once for each. */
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
    outcomes =
        new Outcomes(table, evidence, oldVerdicts, quorums, this::scorer, this::rescored, salt);
    opinions = new Opinions(table, evidence, outcomes, new Credits(), seats, salt, nowMillis);
    nextToQueue = table.first();
    for (int ran : certified.minutesFrom(Minutes.firstOpen(horizonMillis))) {
      meshRanIn(Math.min(ran, Minutes.of(nowMillis)));
    }
  }

  void weigh(Seats next, long nowMillis) {
    if (!next.hasTheRoughSaysOf(seats)) {
      opinions.weigh(next);
      unsettle(nowMillis);
    }
    seats = next;
    places = null;
  }

  /** Something has changed that may concern any prefix. */
  void unsettle(long nowMillis) {
    outcomes.unsettle(nowMillis);
    opinions.unsettle(nowMillis);
  }

  /** Takes a confirmation that is in the table now. */
  void confirmed(Prefix prefix, int seat, long nowMillis) {
    if (nextToQueue == null || prefix.compareTo(nextToQueue) < 0) {
      outcomes.confirmed(prefix, seats, nowMillis);
      opinions.confirmed(prefix, seat, nowMillis);
    }
  }

  /** The prefix has left the table. */
  void expired(Prefix prefix) {
    outcomes.expired(prefix);
    opinions.expired(prefix);
  }

  /** Does a few milliseconds of scoring, and tells whether there is more to do now. */
  boolean step(long nowMillis) {
    meshRanIn(Minutes.of(nowMillis));
    if (phase == Phase.QUEUEING) {
      queueRefill();
      return true;
    }
    pacedRights.closeBefore(Minutes.firstOpen(evidence.horizonMillis()));
    verdicts.closeBefore(Minutes.firstOpen(evidence.horizonMillis()), seats);
    confirmations.closeBefore(Minutes.firstOpen(evidence.horizonMillis()), seats);
    boolean hasMore =
        oldVerdicts.step(nowMillis, prefix -> outcomes.confirmed(prefix, seats, nowMillis));
    hasMore |= outcomes.step(seats, nowMillis);
    hasMore |= opinions.step(nowMillis);
    long waitingSinceMillis =
        Math.min(outcomes.waitingSinceMillis(), opinions.waitingSinceMillis());
    if (phase == Phase.REPLAYING && waitingSinceMillis > beganMillis) {
      goLive(nowMillis);
    }
    // Halfway through a batch a debt can be higher than before or after, so busy steps total less.
    long periodMillis = Math.max(TOTAL_EVERY_MILLIS, seats.rows() / ROWS_TOTALLED_PER_MILLI);
    if (phase == Phase.LIVE
        && nowMillis / periodMillis - totalledMillis / periodMillis > (hasMore ? 2 : 0)) {
      total(nowMillis);
      long unreadMillis = Math.max(beganMillis, oldVerdicts.waitingSinceMillis());
      long untilMillis = Math.min(nowMillis, Math.min(waitingSinceMillis, unreadMillis));
      scoredUntilMillis = Math.max(scoredUntilMillis, untilMillis - 1);
    }
    return hasMore;
  }

  long takenBytes() {
    return opinions.takenBytes();
  }

  long scoredUntilMillis() {
    return scoredUntilMillis;
  }

  Int2IntMap estimates() {
    return estimates;
  }

  ScoredClaims scoredOn(Prefix prefix) {
    return outcomes.on(prefix).verdicts;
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
        errors(guest != null ? 0 : opinions.debt(seat) - refund(seat) - shared),
        errors(guest != null ? guest.dues() : 0),
        verdicts.lately(seat, true),
        Math.max(
            0,
            verdicts.lately(seat, false)
                - opinions.creditsSince(seat, Slots.firstOpen(evidence.horizonMillis()))),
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
            opinions.debt(SparseClaims.FLEET) - Debt.FREE));
  }

  private int refund(int seat) {
    return Debt.under(certified.levels().get(Account.REFUND.of(seat)));
  }

  private Places places() {
    if (places == null) {
      Int2IntMap levels = certified.levels();
      var debts = new Int2IntOpenHashMap();
      for (int seat = 0; seat < seats.rows(); seat++) {
        int prompt = Math.max(verdicts.debt(seat), opinions.debt(seat)) - refund(seat);
        debts.put(seat, Math.max(prompt, levels.get(Account.LATE.of(seat)) * Debt.LEVEL));
      }
      places = new Places(seats.shared(), debts);
    }
    return places;
  }

  private ScoredClaims.Scorer scorer(Account account, long confirmedMillis) {
    Reconciliation of = account == Account.OUTCOMES ? ofVerdicts : ofConfirmations;
    ScoredClaims.Scorer scorer =
        phase == Phase.LIVE ? of.ledger()::add : of.scorer(confirmedMillis);
    return (score, lag, sign) -> {
      scorer.add(score, lag, sign);
      if (account == Account.OUTCOMES && !Reporter.isGuest(Score.seat(score))) {
        if (lag == ScoredClaims.UNSHARED) {
          opinions.scored(score, sign);
        }
        if (!Score.isWrong(score)) {
          pacedRights.add(Score.seat(score), Score.slot(score), sign);
        }
      }
    };
  }

  private final class Credits implements Opinions.Creditor {
    @Override
    public void add(int seat, int slot, int count) {
      ScoredClaims.Scorer scorer = phase == Phase.LIVE ? verdicts::add : ofVerdicts.scorer(NEVER);
      scorer.add(Score.right(seat, Stance.ATTACK, slot), ScoredClaims.UNSHARED, count);
    }

    @Override
    public boolean hasOldDebt(int seat) {
      return verdicts.hasOldDebt(seat);
    }
  }

  private void rescored(Prefix prefix) {
    opinions.rescored(prefix);
    oldVerdicts.rescored(prefix);
  }

  private void meshRanIn(int next) {
    if (next > minute) {
      minute = next;
      verdicts.meshRanIn(next);
      confirmations.meshRanIn(next);
      opinions.meshRanIn(next);
      rights.offer();
    }
  }

  private void queueRefill() {
    for (int queued = 0; nextToQueue != null && queued < WorkBudget.PER_STEP / 10; queued++) {
      Prefix prefix = nextToQueue;
      outcomes.confirmed(prefix, seats, beganMillis);
      opinions.confirmed(prefix, beganMillis);
      nextToQueue = table.after(prefix);
    }
    if (nextToQueue == null) {
      phase = Phase.REPLAYING;
    }
  }

  private void goLive(long nowMillis) {
    ofVerdicts.finish(certified, seats, nowMillis);
    ofConfirmations.finish(certified, seats, nowMillis);
    certified
        .levels()
        .forEach((int account, int level) -> {
          if (Account.OPINIONS.has(account)) {
            opinions.takeOver(Account.seatOf(account), certified.newestMinute(), Debt.under(level));
          }
        });
    rights.resume(nowMillis);
    phase = Phase.LIVE;
  }

  private void total(long nowMillis) {
    boolean mayRelieve =
        !certified.levels().isEmpty()
            && nowMillis / CertifiedDebts.SLOT_MILLIS > totalledMillis / CertifiedDebts.SLOT_MILLIS;
    totalledMillis = nowMillis;
    places = null;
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
    estimates = new Int2IntOpenHashMap();
    for (Reporter key : seats.listed()) {
      int seat = key.seat();
      estimate(Account.OUTCOMES.of(seat), verdicts.debt(seat));
      estimate(Account.OPINIONS.of(seat), opinions.debt(seat));
      estimate(Account.CONFIRMATIONS.of(seat), confirmations.debt(seat));
      certified.relieve(
          Account.OUTCOMES.of(seat), Debt.level(verdicts.debt(seat)), estimates, nowMillis);
      certified.relieve(
          Account.OPINIONS.of(seat), Debt.level(opinions.debt(seat)), estimates, nowMillis);
      certified.relieve(
          Account.CONFIRMATIONS.of(seat),
          Debt.level(confirmations.debt(seat)),
          estimates,
          nowMillis);
    }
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
