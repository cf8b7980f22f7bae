package repmesh.core.certification;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import repmesh.core.evidence.Weights;
import repmesh.core.host.Timing;

/**
 * True findings on their way into the history. Liars can tip any count at one node alone, so each
 * step takes f seats fewer than the one before, and stays open for longer:
 *
 * <pre>
 * W seats have counted it      a certificate
 * W - f have                   a maker lists it as a parent
 * 20% of the weight has        a seat endorses a claim with that parent
 * </pre>
 *
 * So the next honest claim covers every finding that liars could ever complete a certificate for.
 */
final class CountedClaims {
  /** The last endorsement has been repeated and has spread by then. */
  private static final long COUNTED_MILLIS = Timing.PROMISE_MILLIS + 2 * Timing.SPREAD_MILLIS;

  /** So has the last count, and an honest seat has had a turn. */
  static final long LISTED_MILLIS = COUNTED_MILLIS + 3 * Timing.SPREAD_MILLIS;

  private record Said(BitSet mask, long sinceMillis) {}

  private final Ballots ballots;
  private final CertifiedHistory history;
  private final Supplier<Weights> weights;
  private final Map<ClaimId, Said> said = new TreeMap<>();
  private Map<ClaimId, BitSet> counted = new TreeMap<>();

  /** Since when some nodes may have held findings of the claim that others lack. */
  private Map<ClaimId, Long> unevenSince = new TreeMap<>();

  CountedClaims(Ballots ballots, CertifiedHistory history, Supplier<Weights> weights) {
    this.ballots = ballots;
    this.history = history;
    this.weights = weights;
  }

  /**
   * @param mayCount false while sealed: a seat that has signed a closing must not complete a
   *     certificate which that lacks
   */
  void tick(long nowMillis, boolean mayCount) {
    var stillCounted = new TreeMap<ClaimId, BitSet>();
    var stillUneven = new TreeMap<ClaimId, Long>();
    ballots
        .raisedSince(nowMillis - LISTED_MILLIS)
        .filter(ballot -> !history.coversAllOf(ballot.claim()))
        .forEach(ballot -> {
          ClaimId id = ballot.claim().id();
          long ageMillis = nowMillis - id.turnMillis();
          BitSet mask = ballots.with(Backing.TRUE, ballot);
          if (ageMillis > COUNTED_MILLIS || !mayCount) {
            mask.and(counted.getOrDefault(id, new BitSet()));
          }
          if (!mask.isEmpty() && ageMillis <= COUNTED_MILLIS + Timing.SPREAD_MILLIS) {
            stillCounted.put(id, mask);
          }
          if (needsAChild(listedIn(ballot), nowMillis)) {
            stillUneven.put(id, unevenSince.getOrDefault(id, nowMillis));
          }
        });
    counted = stillCounted;
    said.keySet().retainAll(counted.keySet());
    unevenSince = stillUneven;
  }

  /** What this seat has seen to be true in time, oldest first. A long mask soon makes room. */
  List<ClaimRef> toSay(long nowMillis) {
    return refsOf(counted).stream()
        .filter(ref -> {
          Said last = said.get(ref.id());
          return last == null
              || nowMillis - last.sinceMillis <= Timing.SPREAD_MILLIS
              || !ref.isWithin(last.mask)
              || ref.isBrief();
        })
        .toList();
  }

  /** A vote has had room for those. */
  void said(List<ClaimRef> refs, long nowMillis) {
    refs.forEach(ref ->
        said.merge(
            ref.id(),
            new Said(ref.mask(), nowMillis),
            (last, next) -> ref.isWithin(last.mask) ? last : next));
  }

  /** The tips, and what W - f seats have counted, oldest first. */
  List<ClaimRef> parentsFor(long turnMillis) {
    var parents = new TreeMap<ClaimId, BitSet>();
    history.tips().stream()
        .filter(tip -> tip.id().turnMillis() < turnMillis)
        .forEach(tip -> parents.put(tip.id(), tip.mask()));
    var implied = new ArrayList<ClaimRef>();
    ballots
        .raisedSince(turnMillis - LISTED_MILLIS)
        .forEach(ballot -> {
          ClaimRef listed = listedIn(ballot);
          if (listed.id().turnMillis() < turnMillis
              && !listed.mask().isEmpty()
              && !history.holds(listed)
              && hasAncestorsOf(ballot.claim())) {
            parents.computeIfAbsent(listed.id(), _ -> new BitSet()).or(listed.mask());
            implied.addAll(ballot.claim().parents());
          }
        });
    for (ClaimRef ref : implied) {
      parents.computeIfPresent(
          ref.id(), (id, mask) -> new ClaimRef(id, mask).isWithin(ref.mask()) ? null : mask);
    }
    return refsOf(parents);
  }

  /** Whether a certificate for the claim would bring only true findings with it. */
  boolean acceptsParentsOf(Claim claim) {
    return claim.parents().stream().allMatch(this::isTrue) && hasAncestorsOf(claim);
  }

  /** Since when a claim has waited for a child to even it out, or {@link Long#MAX_VALUE}. */
  long unevenSinceMillis() {
    return unevenSince.values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
  }

  /** Whether those findings of a young claim may be certified at some nodes only. */
  boolean needsAChild(ClaimRef ref, long turnMillis) {
    Ballot ballot = ballots.get(ref.id());
    return ballot != null
        && turnMillis - ref.id().turnMillis() <= LISTED_MILLIS
        && !history.covers(ref)
        && !ref.isWithin(ballots.with(Backing.SPREAD, ballot));
  }

  private ClaimRef listedIn(Ballot ballot) {
    return new ClaimRef(ballot.claim().id(), ballots.with(Backing.LISTED, ballot));
  }

  private boolean isTrue(ClaimRef ref) {
    Ballot ballot = ballots.get(ref.id());
    if (history.holds(ref) || ballot == null) {
      return history.holds(ref);
    }
    BitSet doubted = history.lackingOf(ref);
    doubted.andNot(ballots.with(Backing.TRUE, ballot));
    return doubted.isEmpty() || ballot.isCountedByAFifth(doubted, weights.get());
  }

  /** Or the claim could be certified, and yet enter no history. */
  private boolean hasAncestorsOf(Claim claim) {
    var wanted = new TreeSet<>(List.of(claim.id()));
    for (ClaimId id; (id = wanted.pollLast()) != null; ) {
      Claim found = id.equals(claim.id()) ? claim : ballots.find(id);
      if (found == null) {
        return false;
      }
      found.parents().stream()
          .filter(parent -> !history.holds(parent))
          .forEach(parent -> wanted.add(parent.id()));
    }
    return true;
  }

  private static List<ClaimRef> refsOf(Map<ClaimId, BitSet> masks) {
    return masks.entrySet().stream()
        .map(each -> new ClaimRef(each.getKey(), each.getValue()))
        .toList();
  }
}
