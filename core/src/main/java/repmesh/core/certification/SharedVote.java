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

  /** Those of {@link Vote#vouchedFor}. */
  private final List<SharedRef> refs;

  private Casts casts = new Casts(List.of(), List.of());
  private long castVersion = -1;
  private boolean isHeld;
  private long heldVersion = -1;

  SharedVote(Vote vote, List<SharedRef> refs) {
    this.vote = vote;
    this.refs = refs;
  }

  /** One that shares nothing. */
  static SharedVote of(Vote vote) {
    return new SharedVote(vote, vote.vouchedFor().stream().map(SharedRef::new).toList());
  }

  List<SharedRef> refs() {
    return refs;
  }

  List<SharedRef> endorsed() {
    return refs.subList(vote.named().size(), vote.named().size() + vote.endorsed().size());
  }

  SeatSupport supportFor(Claim claim) {
    long[] named = SeatSupport.EMPTY;
    long[] endorsed = named;
    long[] counted = named;
    // Before there were counts, W - f endorsements made a certificate, as W - f names still do.
    int names = vote.namedAtMillis() == Vote.BEFORE_COUNTS ? refs.size() : vote.named().size();
    int firstCount = vote.named().size() + vote.endorsed().size();
    for (int i = 0; i < refs.size(); i++) {
      if (!refs.get(i).ref().id().equals(claim.id())) {
        continue;
      }
      long[] words = refs.get(i).wordsIn(claim);
      if (i < names) {
        named = SeatSupport.or(named, words);
      } else if (i < firstCount) {
        endorsed = SeatSupport.or(endorsed, words);
      } else {
        counted = SeatSupport.or(counted, words);
      }
    }
    return SeatSupport.of(named, endorsed, counted, claim.findingCount());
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
  Casts casts(long version, Function<SharedVote, Casts> lookUp) {
    if (castVersion != version) {
      castVersion = version;
      casts = lookUp.apply(this);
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
      isHeld = true;
      for (int i = 0; isHeld && i < vote.named().size(); i++) {
        isHeld = refs.get(i).isHeldBy(history);
      }
    }
    return isHeld;
  }
}
