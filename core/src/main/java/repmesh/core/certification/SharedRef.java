package repmesh.core.certification;

import java.util.BitSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a vote's lists, and what it comes to at this node. Seats whose votes differ still
 * state most entries alike, so each is looked up once for all of them.
 */
final class SharedRef {
  private final ClaimRef ref;
  private long @Nullable [] words;
  private long heldVersion = -1;
  private boolean isHeld;
  private boolean isTip;
  private boolean wasTaken;
  private long ballotVersion = -1;
  private @Nullable Ballot ballot;

  SharedRef(ClaimRef ref) {
    this.ref = ref;
  }

  ClaimRef ref() {
    return ref;
  }

  boolean isHeldBy(CertifiedHistory history) {
    if (heldVersion != history.version()) {
      heldVersion = history.version();
      isHeld = history.holds(ref);
      isTip = history.isTip(ref.id());
    }
    return isHeld;
  }

  /** A tip goes on gathering votes, since a new roster will need other signers. */
  boolean isWantedBy(CertifiedHistory history) {
    return !isHeldBy(history) || isTip;
  }

  @Nullable Ballot ballotIn(Map<ClaimId, Ballot> open, long version) {
    if (ballotVersion != version) {
      ballotVersion = version;
      ballot = open.get(ref.id());
    }
    return ballot;
  }

  boolean hasBeenIn(Map<ClaimId, ClaimMessage.SignedClaim> taken) {
    wasTaken = wasTaken || taken.containsKey(ref.id());
    return wasTaken;
  }

  /** The mask as far as its own claim has findings. It is never changed. */
  long[] wordsIn(Claim claim) {
    if (words == null) {
      BitSet mask = ref.mask();
      words =
          (mask.length() > claim.findingCount() ? mask.get(0, claim.findingCount()) : mask)
              .toLongArray();
    }
    return words;
  }
}
