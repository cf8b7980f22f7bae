package repmesh.core.certification;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import repmesh.core.credibility.Credibility;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.membership.Membership;
import repmesh.core.sync.Freshness;

/** What this node would claim, and which of another's findings its own evidence bears out. */
final class OwnFindings {
  /** With more old tips than this, a claim is made only to join them. */
  private static final int MOST_LOOSE_TIPS = 4;

  private static final List<Finding> JOIN = List.of(Finding.Progress.NONE);

  private final FoundAttacks attacks;
  private final FoundLifts lifts;
  private final InheritedFindings inherited;
  private final RecalledVotes recalled;
  private final Credibility credibility;
  private final CertifiedFindings certified;
  private final CertifiedHistory history;
  private final Freshness freshness;
  private final ClaimPace pace;
  private final QuorumLimit limit;
  private final Membership membership;

  OwnFindings(
      FoundAttacks attacks,
      FoundLifts lifts,
      InheritedFindings inherited,
      RecalledVotes recalled,
      Credibility credibility,
      CertifiedFindings certified,
      CertifiedHistory history,
      Freshness freshness,
      ClaimPace pace,
      QuorumLimit limit,
      Membership membership) {
    this.attacks = attacks;
    this.lifts = lifts;
    this.inherited = inherited;
    this.recalled = recalled;
    this.credibility = credibility;
    this.certified = certified;
    this.history = history;
    this.freshness = freshness;
    this.pace = pace;
    this.limit = limit;
    this.membership = membership;
  }

  /** Cut votes keep every seat from being whole, so one that is not still joins its tips. */
  boolean mayClaim() {
    return freshness.isWhole()
        || !Vote.canName(Vote.mostBytes(membership.inForce()), history.tips());
  }

  boolean mayEndorse(List<Finding> claimed) {
    return freshness.isWhole() || (claimed.equals(JOIN) && mayClaim());
  }

  List<Finding> toClaim(long turnMillis) {
    if (!freshness.isWhole()) {
      return JOIN;
    }
    List<Finding> news = news(turnMillis);
    // Any claim joins the tips. Seats differ on the progress, so one that has it is seldom endorsed
    // whole, and its late certificate would pile up more.
    long graceMillis = news.isEmpty() ? 0 : pace.roundMillis() + Timing.HEARTBEAT_MILLIS;
    Stream<Finding> progress =
        isProgressDue(turnMillis, graceMillis)
            ? Stream.of(new Finding.Progress(progressMillis()))
            : Stream.empty();
    return Stream.concat(progress.filter(it -> !isCertified(it, turnMillis)), news.stream())
        .limit(Claim.MAX_FINDINGS)
        .toList();
  }

  /** Those of the last two turns. Seats seldom differ on those, so most endorse them whole. */
  List<Finding> newestBlocks(long turnMillis, int most) {
    return freshness.isWhole() && !awaitsWeights(turnMillis)
        ? attacks.dueSince(turnMillis - 2 * Turns.TURN_MILLIS, most).toList()
        : List.of();
  }

  /**
   * The few kinds are sure of their room, so that a burst of blocks cannot crowd them out. But they
   * come last: seats differ on them, and a mask takes a bit for each finding after its first hole.
   */
  private List<Finding> news(long turnMillis) {
    Predicate<Finding> isNew = finding -> certified.isNew(finding, turnMillis);
    boolean awaitsWeights = awaitsWeights(turnMillis);
    Predicate<Finding> isRipe = finding -> !(awaitsWeights && finding instanceof Finding.Quorum);
    List<Finding> few =
        Stream.of(
                lifts.toClaim(),
                Stream.of(
                        debts(),
                        certified.outcomes().toClaim(turnMillis),
                        certified.rights().toClaim(turnMillis))
                    .flatMap(kind -> kind))
            .flatMap(kind -> kind.filter(isNew).limit(Claim.MAX_FINDINGS / 4))
            .filter(isRipe)
            .toList();
    // Turns and toClaim may each put a progress in front.
    Stream<Finding> many =
        Stream.concat(
                Stream.concat(recalled.all(), attacks.toClaim()),
                Stream.concat(
                    lifts.toClaim().filter(isNew).skip(Claim.MAX_FINDINGS / 4),
                    Stream.concat(inherited.toClaim(turnMillis), lifts.waitsToClaim())))
            .filter(isRipe)
            .limit(Claim.MAX_FINDINGS - 2 - few.size());
    return Stream.concat(many, few.stream()).toList();
  }

  /** Whether a certificate bears it out, and another would serve no purpose. */
  boolean isCertified(Finding finding, long turnMillis) {
    return !certified.isNew(finding, turnMillis) && !joinsTips(finding, turnMillis);
  }

  /**
   * Whether it is never to be endorsed. Quorums of confirmers merge by union, so one that is not
   * new may still be false. And seats saved different times before an upgrade: such refusals must
   * not slow the reading of a claim.
   */
  boolean isHopeless(Finding finding, long turnMillis) {
    return finding instanceof Finding.Unknown
        || (finding instanceof Finding.Confirmed confirmed
            && !certified.outcomes().holds(confirmed)
            && !certified.isNew(finding, turnMillis))
        || (finding instanceof Finding.Quorum quorum
            && (quorum.millis() == Timing.NEVER
                || !attacks.hasRightSpan(quorum)
                || attacks.misdates(quorum, turnMillis)))
        || (!inherited.isEmpty()
            && finding instanceof Finding.Quorum(Stance stance, Prefix prefix, long millis, _, _)
            && millis > inherited.millisOf(prefix, stance)
            && attacks.isTooLateToEndorse(millis));
  }

  /** Whether it is true and new, and still not worth its bytes. */
  boolean isPadding(Finding finding) {
    return finding instanceof Finding.Quorum quorum && attacks.renewsTooLittle(quorum);
  }

  boolean bearsOut(Finding finding, long turnMillis) {
    return switch (finding) {
      case Finding.Quorum quorum when isRecalled(quorum, turnMillis) -> true;
      case Finding.Quorum quorum ->
          (quorum.millis() <= inherited.millisOf(quorum.prefix(), quorum.stance())
                  && !quorum.origin().isStated())
              || (!awaitsWeights(turnMillis)
                  && limit.mayEndorse(quorum.prefix())
                  && (quorum.stance() == Stance.ATTACK
                      ? attacks.bearsOut(quorum, turnMillis)
                      : lifts.bearsOut(quorum.prefix(), quorum.millis())));
      case Finding.Debt(int account, int level) -> level <= credibility.estimates().get(account);
      case Finding.Progress(long millis) ->
          millis <= Math.max(progressMillis(), certified.progressMillis())
              && isProgressDue(turnMillis, 0);
      case Finding.Confirmed confirmed -> certified.outcomes().bearsOut(confirmed, turnMillis);
      case Finding.Rights counts -> certified.rights().bearsOut(counts);
      case Finding.WaitingLift(Prefix prefix, long millis) -> lifts.bearsOutWait(prefix, millis);
      case Finding.Unknown() -> false;
    };
  }

  /** Whether it would claim that quorum, or a newer one, and would endorse this claim of it. */
  boolean hasFound(Finding.Quorum quorum, long turnMillis) {
    return freshness.isWhole()
        && (quorum.stance() == Stance.CLEAR
            || attacks.waitingMillis(quorum.prefix()) >= quorum.millis())
        && !isHopeless(quorum, turnMillis)
        && bearsOut(quorum, turnMillis);
  }

  /** A note bears out no other origin than its own, unless the evidence is lost. */
  private boolean isRecalled(Finding.Quorum quorum, long turnMillis) {
    Origin own = recalled.originOf(quorum);
    return own != null
        && (quorum.stance() == Stance.CLEAR
            || own.equals(quorum.origin())
            || attacks.agreesWithoutEvidence(quorum, turnMillis, own));
  }

  /** Since when a block or a lift has waited for its certificate, or {@link Long#MAX_VALUE}. */
  long waitingSinceMillis() {
    return Math.max(oldestFoundMillis(), freshness.joinedMillis());
  }

  /** The same, even if the node has not been in touch for so long. */
  long oldestFoundMillis() {
    FoundAttacks.Found oldest = attacks.oldestDue();
    long foundMillis =
        Math.min(
            oldest == null ? Long.MAX_VALUE : oldest.foundMillis(), lifts.oldestProvenMillis());
    return Math.min(foundMillis, carriedSinceMillis());
  }

  /** Of all that has raised an alert, what was in reach by this time is certified. */
  long certifiedUntilMillis() {
    FoundAttacks.Found oldest = attacks.oldestDue();
    return Math.min(
        oldest == null ? Long.MAX_VALUE : oldest.sinceMillis(),
        Math.min(lifts.settledUntilMillis(), carriedSinceMillis()));
  }

  /** Since when a quorum from before the start has been due, or {@link Long#MAX_VALUE}. */
  long carriedSinceMillis() {
    return Math.min(inherited.dueSinceMillis(), recalled.dueSinceMillis());
  }

  private Stream<Finding> debts() {
    return credibility.estimates().int2IntEntrySet().stream()
        .map(debt -> new Finding.Debt(debt.getIntKey(), debt.getIntValue()));
  }

  /** All may have stopped before a fall was certified, so after a start the debts go first. */
  private boolean awaitsWeights(long turnMillis) {
    return freshness.meshWatermarkMillis() == Timing.NEVER
        && turnMillis - freshness.joinedMillis() < 2 * Timing.SPREAD_MILLIS
        && (credibility.scoredUntilMillis() == Timing.NEVER
            || debts().anyMatch(debt -> certified.isNew(debt, turnMillis)));
  }

  private long progressMillis() {
    return certified.awaitsDebts(credibility.estimates())
        ? Timing.NEVER
        : Math.min(freshness.meshWatermarkMillis(), credibility.scoredUntilMillis());
  }

  private boolean isProgressDue(long turnMillis, long graceMillis) {
    return !certified.hasProgressInMinuteOf(turnMillis)
        || hasStalled(turnMillis)
        || havePiledUp(turnMillis, graceMillis);
  }

  /** A seat that has just started may hold the watermark back for a quorum that is too late. */
  private boolean hasStalled(long turnMillis) {
    return turnMillis - Math.max(freshness.meshWatermarkMillis(), certified.progressTurnMillis())
        >= Timing.PROMISE_MILLIS / 2;
  }

  /** Even if it is not new: tips that fill the votes are just what stops the progress. */
  private boolean joinsTips(Finding finding, long turnMillis) {
    return finding instanceof Finding.Progress && havePiledUp(turnMillis, 0);
  }

  /** Tips that fill the votes get no grace. */
  private boolean havePiledUp(long turnMillis, long graceMillis) {
    long looseMillis = turnMillis - pace.roundMillis();
    List<ClaimRef> loose =
        history.tips().stream().filter(tip -> tip.id().turnMillis() < looseMillis).toList();
    long overdue =
        loose.stream().filter(tip -> tip.id().turnMillis() < looseMillis - graceMillis).count();
    return overdue > MOST_LOOSE_TIPS
        || ClaimRef.bytesOf(loose) > Vote.mostBytes(membership.inForce()) / 4;
  }
}
