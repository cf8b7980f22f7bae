package repmesh.core.certification;

import java.util.List;
import java.util.function.Function;

/** The lists of a vote, which many seats state alike, and what they come to at this node. */
final class SharedVote {
  record Cast(Ballot ballot, SeatSupport support) {}

  /**
   * @param casts one for each ballot that the vote can add to
   * @param lacked the claims of which it is for something that is not held, and that have none
   */
  record Casts(List<Cast> casts, List<ClaimId> lacked) {}

  private final Vote vote;

  private Casts casts = new Casts(List.of(), List.of());
  private long castVersion = -1;
  private boolean isHeld;
  private long heldVersion = -1;

  SharedVote(Vote vote) {
    this.vote = vote;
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

  /** Looks its claims up once for each version of the ballots. */
  Casts casts(long version, Function<Vote, Casts> lookUp) {
    if (castVersion != version) {
      castVersion = version;
      casts = lookUp.apply(vote);
    }
    return casts;
  }

  boolean isFor(ClaimId id) {
    return vote.maskFor(id) != null;
  }

  /** Whether the history holds all that it names. */
  boolean isHeldBy(CertifiedHistory history) {
    if (heldVersion != history.version()) {
      heldVersion = history.version();
      isHeld = history.holdsAll(vote.named());
    }
    return isHeld;
  }
}
