package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClaimSizeTest {
  private final ClaimSize size = new ClaimSize();

  @Test
  void aLateClaimLowersItAndItGrowsBackByDegrees() {
    size.heard(8_000, 4_000, 50_000);
    size.heard(1_000, 0, 50_000);

    assertThat(size.mostFindings(50_000)).isEqualTo(1_000);
    assertThat(size.mostFindings(53_000)).isEqualTo(2_000);
    assertThat(size.mostFindings(60_000)).isEqualTo(Claim.MAX_FINDINGS);
  }

  @Test
  void liarsCannotLowerItWhileHonestClaimsComeInTime() {
    for (long millis = 50_000; millis < 70_000; millis += 1_000) {
      size.heard(ClaimSize.LEAST_FINDINGS, 5, millis);
      size.heard(ClaimSize.LEAST_FINDINGS, 9_000, millis + 500);

      assertThat(size.mostFindings(millis + 500)).isEqualTo(Claim.MAX_FINDINGS);
    }
  }

  @Test
  void cutsKeepTheFirstFindingAndReachEveryOther() {
    List<Finding> found = IntStream.range(0, 40).<Finding>mapToObj(Finding.Progress::new).toList();
    var random = new SplittableRandom(1);
    var seen = new HashSet<Finding>();
    for (int i = 0; i < 100; i++) {
      List<Finding> cut = ClaimSize.cut(found, 10, random);
      assertThat(cut).hasSize(10).startsWith(found.getFirst());
      assertThat(found).containsSubsequence(cut);
      seen.addAll(cut);
    }

    assertThat(seen).hasSameSizeAs(found);
  }
}
