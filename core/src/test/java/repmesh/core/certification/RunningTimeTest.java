package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunningTimeTest {
  private static final long MINUTE = 60_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void itLeavesOutagesOutInWhateverOrderTheCertificatesCome(int seed) {
    var minutes = new ArrayList<>(List.of(20, 21, 22, 23, 40, 41, 60, 61, 62));
    Collections.shuffle(minutes, new Random(seed));
    var time = new RunningTime();
    minutes.forEach(minute -> time.certified(minute * MINUTE));

    assertThat(List.of(1, 3, 4, 5, 10))
        .map(running -> time.before(63 * MINUTE, running * MINUTE) / MINUTE)
        .containsExactly(62L, 60L, 40L, 22L, 17L);
    assertThat(time.before(90 * MINUTE, MINUTE)).isEqualTo(61 * MINUTE);
  }
}
