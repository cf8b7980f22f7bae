package repmesh.sensor.detect;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Random;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Prefix;

class RecentTest {
  private static final class Uses extends Recent.Reusable {
    int count;

    @Override
    void reset() {
      count = 0;
    }
  }

  @Test
  void aFullTableForgetsAsTwoPlainQueuesDo() {
    var table = new Recent<Prefix, Uses>(8, Uses::new, () -> {});
    var newcomers = new LinkedHashMap<Prefix, Integer>();
    var regulars = new LinkedHashMap<Prefix, Integer>();
    var random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      Prefix key = Prefix.v4(random.nextInt(14), 32);
      int before = regulars.getOrDefault(key, newcomers.getOrDefault(key, 0));
      newcomers.remove(key);
      var queue = before == 0 ? newcomers : regulars;
      queue.putLast(key, before + 1);
      if (newcomers.size() + regulars.size() > 8) {
        (newcomers.size() > 4 ? newcomers : regulars).pollFirstEntry();
      }
      assertThat(table.find(key) != null).isEqualTo(before > 0);
      assertThat(table.use(key, 0).count++).isEqualTo(before);
    }
  }

  @Test
  void aKeyThatWasLastSeenIsCountedUntilAnHourHasPassed() {
    var seen = new LastSeen();
    long key = 0x1234_5678_9abc_def0L;
    for (int i = 1; i <= 300; i++) {
      seen.add(key, 1_000_000);
      assertThat(seen.count(key, 1_000_000)).isEqualTo(Math.min(i, 255));
    }
    assertThat(seen.has(key ^ Long.MIN_VALUE, 1_000_000)).isFalse();
    assertThat(seen.has(key, 4_600_000)).isTrue();
    assertThat(seen.has(key, 4_601_000)).isFalse();
  }
}
