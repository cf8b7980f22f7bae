package repmesh.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import repmesh.core.roster.Rules;

class HeldVerdictsTest {
  private static final Duration HOUR = Duration.ofHours(1);
  private static final Rules WEEK = new Rules(0.21, 600_000, Duration.ofDays(7).toMillis());

  @Test
  void theVerdictsOfTheOldestHeldBlockStay() {
    LongStream left = LongStream.of(Duration.ofDays(6).toMillis(), Duration.ofDays(4).toMillis());

    assertThat(HeldVerdicts.orOlder(HOUR, left, WEEK))
        .isBetween(Duration.ofDays(3).plusMinutes(10), Duration.ofDays(3).plusMinutes(11));
  }

  @Test
  void withoutBlocksTheOperatorsAgeStands() {
    assertThat(HeldVerdicts.orOlder(HOUR, LongStream.empty(), WEEK)).isEqualTo(HOUR);
  }
}
