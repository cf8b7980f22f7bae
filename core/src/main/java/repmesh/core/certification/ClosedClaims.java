package repmesh.core.certification;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Claims whose ballots closed without a certificate, and that open ones build on. If only liars
 * kept these, they could let one node at a time complete a certified claim's ancestors.
 */
final class ClosedClaims {
  /** Claims pile up for as long as fewer than W seats count them. */
  private static final long MOST_BYTES = 64 << 20;

  /** What a claim counts for at least, since their chains are walked often. */
  private static final int LEAST_BYTES = 32 << 10;

  private final NavigableMap<ClaimId, Claim> claims = new TreeMap<>();

  @Nullable Claim find(ClaimId id) {
    return claims.get(id);
  }

  /** Beyond the bound the oldest go, and then nobody lists or endorses what builds on them. */
  void keepAncestors(List<Claim> closing, Stream<Claim> open, CertifiedHistory history) {
    closing.forEach(claim -> claims.put(claim.id(), claim));
    claims.keySet().removeIf(id -> history.find(id) != null);
    if (claims.isEmpty()) {
      return;
    }
    var needed = new TreeSet<ClaimId>();
    open.forEach(claim -> claim.parents().forEach(parent -> needed.add(parent.id())));
    long bytes = 0;
    for (Claim claim : List.copyOf(claims.descendingMap().values())) {
      if (needed.contains(claim.id()) && bytes < MOST_BYTES) {
        bytes += Math.max(claim.bytes().length, LEAST_BYTES);
        claim.parents().forEach(parent -> needed.add(parent.id()));
      } else {
        claims.remove(claim.id());
      }
    }
  }
}
