package repmesh.core.certification;

import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import repmesh.core.host.Timing;
import repmesh.core.status.Milestone;

/**
 * What this seat endorses of the open claims. An endorsement is only a yes, and is never taken
 * back.
 */
final class Endorsements {
  /**
   * Each quorum can cost a tally, so a claim that is full of false ones is read only slowly. Debts
   * cost nothing, and honest seats differ on many.
   */
  private static final int REFUSALS_PER_TICK = 16;

  private static final class Open {
    final Claim claim;
    final List<Finding> findings;
    final BitSet endorsed = new BitSet();
    final BitSet undecided = new BitSet();
    int cursor;

    /** Those of the endorsed that had no certificate. */
    int news;

    /** Those of the news that do not pay for keeping the claim. */
    int padding;

    /** Those of the news that may still have none. */
    final BitSet unsettled = new BitSet();

    /** As of the last news. To vouch for more would make an old claim a tip again, for nothing. */
    BitSet said = new BitSet();

    long saidMillis;

    Open(Claim claim) {
      this.claim = claim;
      this.findings = claim.findings();
      undecided.set(0, findings.size());
    }

    void endorse(int index) {
      undecided.clear(index);
      endorsed.set(index);
    }
  }

  private final CertifiedHistory history;
  private final CountedClaims counted;
  private final OwnFindings own;
  private final BooleanSupplier mayVouch;
  private final BiConsumer<Finding, Milestone> reached;
  private final NavigableMap<ClaimId, Open> open = new TreeMap<>();

  Endorsements(
      CertifiedHistory history,
      CountedClaims counted,
      OwnFindings own,
      BooleanSupplier mayVouch,
      BiConsumer<Finding, Milestone> reached) {
    this.reached = reached;
    this.mayVouch = mayVouch;
    this.counted = counted;
    this.history = history;
    this.own = own;
  }

  void consider(Claim claim, long nowMillis) {
    var fresh = new Open(claim);
    if (open.putIfAbsent(claim.id(), fresh) == null) {
      fresh.findings.forEach(finding -> reached.accept(finding, Milestone.CLAIMED));
      read(fresh, nowMillis);
    }
  }

  void tick(long nowMillis) {
    open.values()
        .removeIf(each ->
            history.coversAllOf(each.claim)
                || (isLate(each, nowMillis) && hasSpread(each, nowMillis)));
    open.values().forEach(each -> settle(each, nowMillis));
    open.values().forEach(each -> read(each, nowMillis));
  }

  /** Newest first. */
  List<ClaimRef> outstanding() {
    return open.descendingMap().values().stream()
        .filter(each ->
            !each.unsettled.isEmpty() && each.claim.isWorthKeepingFor(each.news - each.padding))
        .map(each -> new ClaimRef(each.claim.id(), each.said))
        .toList();
  }

  /** The parents that these vouch for are no longer held. */
  void clear() {
    open.clear();
  }

  /** A claim that another has overtaken may never be certified, and would fill every heartbeat. */
  private void settle(Open each, long nowMillis) {
    long turnMillis = each.claim.turnMillis();
    if (!hasSpread(each, nowMillis)) {
      return;
    }
    for (int i = each.unsettled.nextSetBit(0);
        i >= 0 && own.isCertified(each.findings.get(i), turnMillis);
        i = each.unsettled.nextSetBit(i)) {
      each.unsettled.clear(i);
    }
  }

  private static boolean isLate(Open each, long nowMillis) {
    return nowMillis - each.claim.turnMillis() > Timing.PROMISE_MILLIS;
  }

  /** What only one heartbeat has said may have reached only the liars. */
  private static boolean hasSpread(Open each, long nowMillis) {
    return nowMillis - each.saidMillis > Timing.SPREAD_MILLIS;
  }

  private boolean evensOut(Finding finding, Claim claim) {
    return finding.equals(Finding.Progress.NONE)
        && claim.parents().stream().anyMatch(ref -> counted.needsAChild(ref, claim.turnMillis()));
  }

  /** A higher floor would drop blocks, and a parent below the real one is kept by nobody. */
  private boolean hasRightFloor(Claim claim) {
    return claim.floorMillis() <= history.dueFloorMillis()
        && claim.floorMillis() >= history.floorMillis();
  }

  private void read(Open each, long nowMillis) {
    long turnMillis = each.claim.turnMillis();
    // A turn that has yet to come is left alone, since its certificate would move the time.
    if (each.undecided.isEmpty()
        || !mayVouch.getAsBoolean()
        || !own.mayEndorse(each.findings)
        || turnMillis > nowMillis
        || isLate(each, nowMillis)
        || !counted.acceptsParentsOf(each.claim)
        || !hasRightFloor(each.claim)) {
      return;
    }
    int refusals = 0;
    int newsBefore = each.news;
    for (int left = each.undecided.cardinality();
        left > 0 && refusals < REFUSALS_PER_TICK;
        left--) {
      int next = each.undecided.nextSetBit(each.cursor);
      int index = next < 0 ? each.undecided.nextSetBit(0) : next;
      each.cursor = index + 1;
      Finding finding = each.findings.get(index);
      boolean evensOut = index == 0 && evensOut(finding, each.claim);
      if (own.isHopeless(finding, turnMillis)) {
        each.undecided.clear(index);
      } else if (!evensOut && own.isCertified(finding, turnMillis)) {
        // Claims repeat those in flight. To leave these out would make every mask ragged, and long.
        each.endorse(index);
      } else if (evensOut || own.bearsOut(finding, turnMillis)) {
        each.endorse(index);
        each.news++;
        each.padding += own.isPadding(finding) ? 1 : 0;
        reached.accept(finding, Milestone.ENDORSED);
        each.unsettled.set(index);
      } else if (finding instanceof Finding.Quorum) {
        refusals++;
      } else if (!(finding instanceof Finding.Debt)) {
        // Nothing waits for the other kinds, and a later turn claims them again.
        each.undecided.clear(index);
      }
    }
    if (each.news > newsBefore) {
      each.said = (BitSet) each.endorsed.clone();
      each.saidMillis = nowMillis;
    }
  }
}
