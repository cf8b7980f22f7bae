package repmesh.node.enforce;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.testing.KnownBug;

final class WeigherTest {
  private static final Prefix ATTACKER = Prefix.parse("99.0.0.0/24");

  private final Selection selection = new Selection(100, List.of());
  private double attackersSupport = 0.22;
  private final Weigher weigher =
      new Weigher(
          selection,
          new Weigher.Scales(Runnable::run, it -> it.equals(ATTACKER) ? attackersSupport : 0.23),
          Runnable::run);
  private long nowMillis;

  @Test
  void aBlockThatHasGainedSupportDoesNotWaitBehindABurst() {
    block(ATTACKER);
    takeTurns(1);
    attackersSupport = 0.61;
    burst();
    for (int turn = 0; turn < 5; turn++) {
      takeTurns(1);
      assertThat(selection.pieces()).hasSize(100).contains(ATTACKER);
    }
  }

  @Test
  @KnownBug("capped-block-waits")
  void norDoesOneThatWasLeftOutBeforeItGained() {
    block(ATTACKER);
    burst();
    takeTurns(3);
    attackersSupport = 0.61;
    takeTurns(10);
    assertThat(selection.pieces()).contains(ATTACKER);
  }

  @Test
  void oneThatHasNotMakesRoom() {
    block(ATTACKER);
    takeTurns(1);
    burst();
    takeTurns(2);
    assertThat(selection.pieces()).hasSize(100).doesNotContain(ATTACKER);
  }

  private void burst() {
    for (int i = 0; i < 10_000; i++) {
      block(Prefix.v4((11 << 24) + (i << 8), 24));
    }
  }

  private void block(Prefix prefix) {
    selection.decide(prefix, State.BLOCK);
    weigher.decided(prefix, State.BLOCK);
  }

  private void takeTurns(int count) {
    for (int i = 0; i < count; i++) {
      nowMillis += 1_000;
      weigher.poll(nowMillis);
    }
  }
}
