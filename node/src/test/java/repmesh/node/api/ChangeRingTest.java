package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Random;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;

final class ChangeRingTest {
  @Test
  void holdsJustWhatTheEndOfAPlainListHolds() {
    int capacity = 2_500;
    var random = new Random(1);
    var ring = new ChangeRing(capacity);
    var plain = new ArrayList<Change>();
    for (int round = 0; round < 20; round++) {
      for (int i = random.nextInt(1_500); i > 0; i--) {
        plain.add(
            new Change(
                prefix(random, round),
                state(random),
                state(random),
                random.nextBoolean(),
                random.nextBoolean(),
                random.nextLong()));
        ring.add(plain.getLast());
      }
      int oldest = Math.max(0, plain.size() - capacity);
      for (int number = oldest; number < plain.size(); number++) {
        assertThat(ring.get(number)).isEqualTo(plain.get(number));
      }
      assertThat(ring.reaches(oldest) && ring.reaches(plain.size())).isTrue();
      assertThat(ring.reaches(oldest - 1L) || ring.reaches(plain.size() + 1L)).isFalse();
    }
  }

  private static Prefix prefix(Random random, int round) {
    return switch (random.nextInt(1 + round % 3)) {
      case 0 -> Prefix.v4(random.nextInt(), 32);
      case 1 -> new Prefix(true, random.nextLong() << 16, 0, 48);
      default -> new Prefix(true, random.nextLong(), random.nextLong(), 128);
    };
  }

  private static State state(Random random) {
    return State.values()[random.nextInt(State.values().length)];
  }
}
