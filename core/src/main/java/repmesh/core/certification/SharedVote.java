package repmesh.core.certification;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The lists of a vote, which many seats state alike, and what they come to for each claim. */
final class SharedVote {
  private final Vote vote;
  private final List<ClaimRef> refs;
  private final @Nullable SeatSupport[] supports;

  SharedVote(Vote vote) {
    this.vote = vote;
    refs = List.copyOf(vote.vouchedFor());
    supports = new SeatSupport[refs.size()];
  }

  Vote with(long watermarkMillis) {
    return new Vote(
        watermarkMillis,
        vote.named(),
        vote.endorsed(),
        vote.counted(),
        vote.namedAtMillis(),
        vote.hasForgotten());
  }

  /** As {@link Vote#vouchedFor}. */
  List<ClaimRef> refs() {
    return refs;
  }

  /** All that the vote says of the claim which that ref names. */
  SeatSupport supportAt(int index, Claim claim) {
    SeatSupport support = supports[index];
    if (support == null) {
      support = SeatSupport.of(vote, claim);
      supports[index] = support;
    }
    return support;
  }
}
