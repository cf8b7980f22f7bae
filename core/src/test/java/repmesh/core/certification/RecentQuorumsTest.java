package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Prefix;

class RecentQuorumsTest {
  private static final Prefix FOUND = Prefix.v4(1 << 8, 24);

  private final RecentQuorums recent = new RecentQuorums();

  @Test
  void aQuorumBearsOutOnlyASpanThatHasAllOfIt() {
    recent.add(FOUND, 100, 200, 0);

    assertThat(recent.hasWithin(FOUND, 100, 200, 0)).isTrue();
    assertThat(recent.hasWithin(FOUND, 99, 201, 0)).isTrue();
    assertThat(recent.hasWithin(FOUND, 101, 200, 0)).isFalse();
    assertThat(recent.hasWithin(FOUND, 100, 199, 0)).isFalse();
  }

  @Test
  void itSaysNothingOfAnotherPrefixOrAfterAnOverdraftOrOtherWeights() {
    recent.add(FOUND, 100, 200, 0);

    assertThat(IntStream.range(2, 100_000))
        .noneMatch(other -> recent.hasWithin(Prefix.v4(other << 8, 24), 100, 200, 0));
    assertThat(recent.hasWithin(FOUND, 100, 200, 1)).isFalse();
    recent.clear();
    assertThat(recent.hasWithin(FOUND, 100, 200, 0)).isFalse();
  }
}
