package repmesh.core.certification;

import java.util.List;
import java.util.function.Function;

/** The lists of a vote, which many seats state alike, and what they come to at this node. */
final class SharedVote {
  record Cast(Ballot ballot, SeatSupport support) {}

  /**
   * @param casts one for each ballot that the vote can add to
   * @param awaitsBallot whether it is also for something that is not held, and has none
   */
  record Casts(List<Cast> casts, boolean awaitsBallot) {}

  private final Vote vote;
  private final List<ClaimRef> refs;
  private Casts casts = new Casts(List.of(), false);
  private long castVersion = -1;
  private boolean isHeld;
  private long heldVersion = -1;

  SharedVote(Vote vote) {
    this.vote = vote;
    refs = List.copyOf(vote.vouchedFor());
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

  /** Looks its claims up once for each version of the ballots. */
  Casts casts(long version, Function<Vote, Casts> lookUp) {
    if (castVersion != version) {
      castVersion = version;
      casts = lookUp.apply(vote);
    }
    return casts;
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
