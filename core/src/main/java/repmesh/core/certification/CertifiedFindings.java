package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import repmesh.core.credibility.CertifiedDebts;
import repmesh.core.credibility.Credibility;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.table.CompactMap;
import repmesh.core.table.Salt;

/** The maximum of all certified findings, by subject. */
final class CertifiedFindings {
  private final Rules rules;
  private final CertifiedDebts debts;
  private final CertifiedOutcomes outcomes;
  private final CertifiedRights rights;
  private final long carriedMillis;
  private final CertifiedHistory history;

  /**
   * In the order of their last change, which is nearly that in which they end. See {@link
   * PackedTimes}.
   */
  private final CompactMap<Prefix, byte[]> quorums;

  /**
   * Once the history has been emptied, its debts still weigh until the next has some progress.
   * Meanwhile these are the debts of the next alone.
   */
  private @Nullable CertifiedDebts restated;

  /** How often a prefix has moved to the end of those, in all and by the last clear. */
  private long moves;

  private long clearsPosition;

  private final RunningTime runningTime = new RunningTime();
  private long progressMillis = NEVER;
  private long progressTurnMillis = NEVER;

  CertifiedFindings(
      Rules rules,
      CertifiedDebts debts,
      Credibility credibility,
      CarriedFindings carried,
      CertifiedHistory history,
      Salt salt) {
    this.history = history;
    carriedMillis = carried.countedMillis();
    this.rules = rules;
    this.debts = debts;
    outcomes = new CertifiedOutcomes(rules, credibility);
    rights = new CertifiedRights(rules, credibility.rights());
    this.quorums = new CompactMap<>(salt);
    carried.stateIn(debts);
  }

  QuorumTimes of(Prefix prefix) {
    byte[] packed = quorums.get(prefix);
    return packed == null ? QuorumTimes.NONE : PackedTimes.unpack(packed);
  }

  Set<Prefix> prefixes() {
    return quorums.keySet();
  }

  long clearsPosition() {
    return clearsPosition;
  }

  /** Has each prefix that was cleared after that position, and perhaps others. */
  List<Prefix> clearedAfter(long position) {
    return quorums.lastKeys(
        position < clearsPosition ? (int) Math.min(moves - position, quorums.size()) : 0);
  }

  CertifiedOutcomes outcomes() {
    return outcomes;
  }

  CertifiedRights rights() {
    return rights;
  }

  long progressMillis() {
    return progressMillis;
  }

  long progressTurnMillis() {
    return progressTurnMillis;
  }

  /** The progress, or how far this node had counted before an upgrade. */
  long countedMillis() {
    return Math.max(progressMillis, carriedMillis);
  }

  RunningTime runningTime() {
    return runningTime;
  }

  /** Older verdicts can make no quorum that counts. */
  long keptFromMillis() {
    return runningTime.before(countedMillis(), rules.memoryMillis());
  }

  boolean hasProgressInMinuteOf(long millis) {
    return progressTurnMillis / CertifiedDebts.MINUTE_MILLIS
        >= millis / CertifiedDebts.MINUTE_MILLIS;
  }

  /** Whether progress would now erase a debt of an emptied history that this seat still finds. */
  boolean awaitsDebts(Int2IntMap estimates) {
    return restated != null && restated.fallsShortOf(debts, estimates);
  }

  /** Whether a certificate for the finding, in a claim of that turn, would change anything. */
  boolean isNew(Finding finding, long turnMillis) {
    return switch (finding) {
      case Finding.Quorum quorum -> isNew(quorum, turnMillis);
      case Finding.Debt(int account, int level) ->
          level > Objects.requireNonNullElse(restated, debts).statedAt(turnMillis, account);
      case Finding.WaitingLift(Prefix prefix, long millis) ->
          millis > Math.max(of(prefix).waitingMillis(), of(prefix).clearMillis());
      case Finding.Progress(long millis) -> millis > progressMillis;
      case Finding.Confirmed confirmed -> outcomes.isNew(confirmed, turnMillis);
      case Finding.Rights counts -> rights.isNew(counts, turnMillis);
      case Finding.Unknown() -> false;
    };
  }

  /** Whether it has no certificate, and no certified quorum of the other stance outdoes it. */
  boolean isUndecided(Finding.Quorum quorum) {
    QuorumTimes times = of(quorum.prefix());
    return quorum.stance() == Stance.ATTACK
        ? isNewer(quorum) && quorum.millis() >= times.clearMillis()
        : quorum.millis() > Math.max(times.attackMillis(), times.clearMillis());
  }

  void merge(Finding finding, long turnMillis) {
    runningTime.certified(turnMillis);
    debts.noteClaim(turnMillis);
    if (restated != null) {
      restated.noteClaim(turnMillis);
    }
    // The order must not matter: two quorums of confirmers that are certified at once are both
    // kept,
    // and a relief that is yet to come can make a debt new.
    boolean isKeptAnyway =
        finding instanceof Finding.Confirmed
            || (finding instanceof Finding.Debt debt && debt.level() > 0);
    if (!isKeptAnyway && !isNew(finding, turnMillis)) {
      return;
    }
    switch (finding) {
      case Finding.Quorum quorum -> {
        putLast(quorum.prefix(), raised(quorum, turnMillis));
        clearsPosition = quorum.stance() == Stance.CLEAR ? moves : clearsPosition;
      }
      case Finding.Debt(int account, int level) -> {
        debts.add(turnMillis, account, level);
        if (restated != null) {
          restated.add(turnMillis, account, level);
        }
      }
      case Finding.Progress(long millis) -> {
        progressMillis = millis;
        progressTurnMillis = Math.max(progressTurnMillis, turnMillis);
        runningTime.forgetBefore(keptFromMillis());
        forgetEnded();
        if (restated != null) {
          debts.replaceWith(restated);
          restated = null;
        }
      }
      case Finding.Confirmed confirmed -> outcomes.certified(confirmed, turnMillis);
      case Finding.Rights counts -> rights.certified(counts, turnMillis);
      case Finding.WaitingLift(Prefix prefix, long millis) ->
          putLast(prefix, of(prefix).withWaitingLift(millis));
      case Finding.Unknown() -> {}
    }
  }

  private void putLast(Prefix prefix, QuorumTimes times) {
    quorums.putLast(prefix, PackedTimes.pack(times));
    moves++;
  }

  /** Takes a quorum that is not new, and tells whether it is the earliest claim of its block. */
  boolean redate(Finding.Quorum quorum, long turnMillis) {
    QuorumTimes before = of(quorum.prefix());
    if (quorum.stance() == Stance.CLEAR || !before.blocks(turnMillis)) {
      return false;
    }
    QuorumTimes after = raised(quorum, turnMillis);
    if (after.equals(before)) {
      return false;
    }
    quorums.put(quorum.prefix(), PackedTimes.pack(after));
    return true;
  }

  void clear() {
    quorums.clear();
    runningTime.clear();
    outcomes.clear();
    rights.clear();
    restated = new CertifiedDebts();

    progressMillis = NEVER;
    progressTurnMillis = NEVER;
  }

  private boolean isNew(Finding.Quorum quorum, long turnMillis) {
    QuorumTimes times = of(quorum.prefix());
    return quorum.stance() == Stance.CLEAR
        ? quorum.millis() > times.clearMillis()
        : isNewer(quorum)
            || (times.blocks(turnMillis) && times.order(quorum.millis(), quorum.origin()) > 0);
  }

  /** Whether the attack would move the time or the end of its block. */
  boolean isNewer(Finding.Quorum attack) {
    QuorumTimes times = of(attack.prefix());
    return attack.millis() > times.attackMillis()
        || attack.endMillis(rules) > times.longest().endMillis();
  }

  private QuorumTimes raised(Finding.Quorum quorum, long turnMillis) {
    QuorumTimes before = of(quorum.prefix());
    return quorum.stance() == Stance.CLEAR
        ? before.withClear(quorum.millis())
        : before.with(
            new QuorumTimes.Attack(quorum.millis(), quorum.endMillis(rules), turnMillis),
            quorum.origin());
  }

  private void forgetEnded() {
    while (!quorums.isEmpty()) {
      QuorumTimes times = of(quorums.firstKey());
      // While its verdicts are in the evidence, they could be found again. And until the floor
      // has passed it, a doubt of the time may prolong its block.
      long newestMillis =
          Math.max(times.attackMillis(), Math.max(times.clearMillis(), times.waitingMillis()));
      if (Math.max(times.endMillis(), newestMillis + rules.spanMillis()) > progressMillis
          || newestMillis >= Math.min(keptFromMillis(), history.floorMillis())) {
        return;
      }
      quorums.remove(quorums.firstKey());
    }
  }
}
