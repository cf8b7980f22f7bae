package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LatenessTest {
  private final Lateness lateness = new Lateness();

  @Test
  void aNodeThatIsBehindWaitsForWhatIsOnItsWayButNotForASilentLog() {
    IntStream.range(0, 5_000).forEach(_ -> lateness.pushed(1_000));
    assertThat(lateness.explains(2_000)).isTrue();
    assertThat(lateness.explains(6_000)).isFalse();

    IntStream.range(0, 1_000).forEach(_ -> lateness.pushed(100));
    assertThat(lateness.explains(2_000)).isFalse();
  }

  @Test
  void backdatingTwoPagesInThreeExcusesNothing() {
    IntStream.range(0, 100_000).forEach(page -> lateness.pushed(page % 3 == 0 ? 100 : 60_000));
    assertThat(lateness.explains(0)).isFalse();
  }
}
