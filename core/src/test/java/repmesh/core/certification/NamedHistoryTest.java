package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.host.Timing.NEVER;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.roster.Rules;

/** A vote has room for two long masks, and not for three. */
class NamedHistoryTest {
  private final CertifiedHistory history = new CertifiedHistory(Rules.DEFAULT, (_, _) -> {});
  private final NamedHistory named = new NamedHistory(history);
  private long turnMillis = 100;

  @Test
  void aVoteWithoutRoomStatesOnlyTheTimeAndWatermarkOfWhatItNames() {
    ClaimRef first = certify(1, List.of());
    voteAt(1_000);
    crowd();
    assertThat(voteAt(2_000)).isEqualTo(asOf(1_000, first));

    ClaimRef join = certify(1, history.tips());
    crowd();

    assertThat(voteAt(3_000)).isEqualTo(asOf(2_000, join));
    assertThat(voteAt(12_001))
        .extracting(Vote::namedAtMillis, Vote::watermarkMillis)
        .containsOnly(NEVER);
  }

  private static Vote asOf(long millis, ClaimRef tip) {
    return new Vote(millis - 1, List.of(tip), List.of(), List.of(), millis, false);
  }

  private Vote voteAt(long millis) {
    named.tick(Vote.MAX_BYTES, millis - 1, millis);
    return named.vote(Vote.MAX_BYTES, millis - 1, millis);
  }

  private void crowd() {
    for (int tip = 0; tip < 3; tip++) {
      certify(Claim.MAX_FINDINGS, List.of());
    }
  }

  /** Its first finding and its last. */
  private ClaimRef certify(int findings, List<ClaimRef> parents) {
    Claim claim =
        Claim.of(
            0, turnMillis++, NEVER, parents, Collections.nCopies(findings, Finding.Progress.NONE));
    var mask = new BitSet();
    mask.set(0);
    mask.set(findings - 1);
    history.add(claim, mask);
    return new ClaimRef(claim.id(), mask);
  }
}
