package repmesh.core.certification;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;

/**
 * The true quorums on which a term's votes were open at its end. Delayed votes may have certified
 * one at some node, though the closing lacks it, so the next term votes on it again.
 *
 * <p>A quorum is true if W - f of the term's seats have vouched for it, or if this node had found
 * it in its own evidence. Fewer votes would not do, since f of them may be liars'.
 */
final class LeftOpenClaims {
  private record Found(Finding.Quorum quorum, long turnMillis) {}

  private final Ballots ballots;
  private final CertifiedHistory history;
  private final OwnFindings own;
  private final List<Found> found = new ArrayList<>();
  private final Map<ClaimId, Claim> claims = new TreeMap<>();

  /** A vote for a claim is also one for its ancestors. */
  private final TreeMap<ClaimId, BitSet> vouched = new TreeMap<>();

  LeftOpenClaims(Ballots ballots, CertifiedHistory history, OwnFindings own) {
    this.ballots = ballots;
    this.history = history;
    this.own = own;
  }

  /** Comes as the term ends, while the weights and the counts of votes are still its own. */
  void collect() {
    ballots.forEachAsLastCounted((claim, mask) -> {
      claims.put(claim.id(), claim);
      vouched.put(claim.id(), mask);
      for (Finding finding : claim.findings()) {
        if (finding instanceof Finding.Quorum it && own.hasFound(it, claim.turnMillis())) {
          found.add(new Found(it, claim.turnMillis()));
        }
      }
    });
  }

  /** Gives each quorum with the turn of its claim, once the history is the closing's. */
  void drain(ObjLongConsumer<Finding.Quorum> taker) {
    found.forEach(it -> taker.accept(it.quorum, it.turnMillis));
    for (Map.Entry<ClaimId, BitSet> next; (next = vouched.pollLastEntry()) != null; ) {
      var ref = new ClaimRef(next.getKey(), next.getValue());
      Claim claim = claims.getOrDefault(ref.id(), ballots.find(ref.id()));
      if (claim != null && !ref.mask().isEmpty() && !history.holds(ref)) {
        List<Finding> findings = claim.findings();
        for (int index : ref.mask().get(0, findings.size()).stream().toArray()) {
          if (findings.get(index) instanceof Finding.Quorum quorum) {
            taker.accept(quorum, claim.turnMillis());
          }
        }
        claim
            .parents()
            .forEach(it -> vouched.computeIfAbsent(it.id(), _ -> new BitSet()).or(it.mask()));
      }
    }
    clear();
  }

  void clear() {
    found.clear();
    claims.clear();
    vouched.clear();
  }
}
