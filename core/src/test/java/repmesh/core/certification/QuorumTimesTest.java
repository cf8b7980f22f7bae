package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.host.Timing.NEVER;

import org.junit.jupiter.api.Test;

class QuorumTimesTest {
  @Test
  void aTieBlocks() {
    var attack = new QuorumTimes.Attack(1_000, 9_000);
    var tied = new QuorumTimes(attack, attack, 1_000, NEVER, 1_000);
    var clearedLater = new QuorumTimes(attack, attack, 1_001, NEVER, 1_000);

    assertThat(tied.blocks(2_000)).isTrue();
    assertThat(tied.isLifted()).isFalse();
    assertThat(clearedLater.blocks(2_000)).isFalse();
    assertThat(clearedLater.isLifted()).isTrue();
  }
}
