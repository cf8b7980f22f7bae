package repmesh.lab.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import repmesh.lab.traffic.Sensor;

class LayoutTest {
  @Test
  void sitesAreUnevenAndNoneIsEmpty() {
    Map<String, Long> sizes =
        Layout.uneven(3_000, 40).seats().stream().collect(groupingBy(Seat::site, counting()));
    assertThat(sizes).hasSize(40);
    assertThat(sizes.values().stream().mapToLong(size -> size).sum()).isEqualTo(3_000);
    assertThat(sizes.get("site-0")).isGreaterThan(5 * sizes.getOrDefault("site-39", 0L));
    assertThat(Layout.uneven(5, 5).seats().stream().map(Seat::site)).doesNotHaveDuplicates();
  }

  @Test
  void aSybilGetsNoSeatAndTheOthersKeepTheirNumbers() {
    List<Sensor> sensors =
        List.of(
            new Sensor(0, "site-0", "honest"),
            new Sensor(1, "site-0", "sybil"),
            new Sensor(2, "site-1", "smear"),
            new Sensor(3, "site-1", "honest"));
    assertThat(Layout.of(sensors).seats().stream().map(Seat::name))
        .containsExactly("sensor-0", "sensor-2", "sensor-3");
  }

  @Test
  void aNameCannotLeadOutOfTheFolder() {
    assertThatThrownBy(() -> new Seat("../etc", "site-0")).hasMessageContaining("cannot name");
  }
}
