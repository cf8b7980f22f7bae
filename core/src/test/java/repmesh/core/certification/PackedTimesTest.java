package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import repmesh.core.certification.QuorumTimes.Attack;

class PackedTimesTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anyTimesComeBackAsTheyWere() {
    for (int i = 0; i < 100_000; i++) {
      var times =
          new QuorumTimes(attack(), attack(), attack(), time(), time(), time(), time(), time());

      assertThat(PackedTimes.unpack(PackedTimes.pack(times))).isEqualTo(times);
    }
  }

  /** With the header of its array, that is the 32 bytes that the heap's budget counts on. */
  @Test
  void aNewBlockTakesTwentyBytesAtMost() {
    var attack = new Attack(NOW_MILLIS, NOW_MILLIS + 4_200_000, NOW_MILLIS + 500_000);

    var times = new QuorumTimes(attack, attack, attack, NOW_MILLIS + 499_000, 0, 0, 0, 0);

    assertThat(PackedTimes.pack(times)).hasSizeLessThanOrEqualTo(20);
  }

  private Attack attack() {
    return new Attack(time(), time(), time());
  }

  private long time() {
    return switch (random.nextInt(6)) {
      case 0 -> 0;
      case 1 -> NOW_MILLIS;
      case 2 -> random.nextLong();
      case 3 -> random.nextBoolean() ? Long.MAX_VALUE : Long.MIN_VALUE;
      default -> NOW_MILLIS + random.nextInt(-100_000, 100_000);
    };
  }
}
