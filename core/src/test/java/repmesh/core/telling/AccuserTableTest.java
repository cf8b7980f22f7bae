package repmesh.core.telling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import repmesh.core.table.Salt;

class AccuserTableTest {
  private static final int MEMBERS = 75;
  private static final int FINGERPRINTS = 500;
  private static final long SPAN_MILLIS = 64_000;
  private static final long TICK_MILLIS = 1_000;

  private final AccuserTable table = new AccuserTable(MEMBERS, SPAN_MILLIS, 1, new Salt(1));

  @Test
  void itNamesEveryLiveAccuserAndNoneForMoreThanATickLonger() {
    var random = new SplittableRandom(1);
    long[][] untilMillis = new long[FINGERPRINTS][MEMBERS];
    long now = 0;
    for (int step = 0; step < 200_000; step++) {
      now += random.nextInt(5_000) == 0 ? random.nextInt(300_000) : random.nextInt(20);
      int fingerprint = random.nextInt(FINGERPRINTS);
      int member = random.nextInt(MEMBERS);
      long age = random.nextBoolean() ? 0 : random.nextLong(2 * SPAN_MILLIS);
      table.add(member, fingerprint, age, now);
      untilMillis[fingerprint][member] =
          Math.max(untilMillis[fingerprint][member], now - age + SPAN_MILLIS);

      int asked = random.nextInt(FINGERPRINTS);
      BitSet accusers = table.accusers(asked, now);
      for (int one = 0; one < MEMBERS; one++) {
        long left = untilMillis[asked][one] - now;
        if (accusers.get(one) ? left <= -TICK_MILLIS : left > 0) {
          throw new AssertionError("member %d with %d ms left at %d".formatted(one, left, now));
        }
      }
    }
  }

  @Test
  void whatHasExpiredStopsTakingRoom() {
    for (int fingerprint = 0; fingerprint < 1_000; fingerprint++) {
      table.add(3, fingerprint, 0, 0);
    }
    assertThat(table.entriesOf(3)).isBetween(990, 1_000);

    for (long now = 0; now <= 2 * SPAN_MILLIS; now += TICK_MILLIS) {
      table.accusers(0, now);
    }

    assertThat(table.entriesOf(3)).isZero();
  }
}
