package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QuorumTimesTest {
  @Test
  void aTieBlocks() {
    var attack = new QuorumTimes.Attack(1_000, 9_000, 1_000);
    var tied = QuorumTimes.NONE.with(attack, Origin.UNSTATED).withClear(1_000);
    var clearedLater = tied.withClear(1_001);

    assertThat(tied.blocks(2_000)).isTrue();
    assertThat(tied.isLifted()).isFalse();
    assertThat(clearedLater.blocks(2_000)).isFalse();
    assertThat(clearedLater.isLifted()).isTrue();
  }
}
