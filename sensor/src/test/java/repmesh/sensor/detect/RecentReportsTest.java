package repmesh.sensor.detect;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.detect.Detection.Strength;

class RecentReportsTest {
  private static final long NOW = 1_800_000_000_000L;

  @Test
  void aSecondRouterThatExportsLateRepeatsNoVerdict() {
    var told = new RecentReports(10, new EndedBlocks(), () -> {});
    for (int i = 0; i < 6; i++) {
      long atMillis = NOW - i % 2 * 400_000L;
      var finding = Detection.attack(Prefix.v4(0, 24), Category.SCAN, 70, Strength.ALARM, atMillis);
      assertThat(told.tell(finding)).isEqualTo(i == 0);
    }
  }

  @Test
  void anAttackThatGoesOnIsToldOnceMoreWhenTheNodeHasANewKey() {
    var told = new RecentReports(10, new EndedBlocks(), () -> {});
    told.reportAs("old", NOW);
    assertThat(told.tell(scanAt(NOW))).isTrue();
    told.reportAs("", NOW + 1_000);
    told.reportAs("old", NOW + 1_000);
    assertThat(told.tell(scanAt(NOW + 2_000))).isFalse();

    told.reportAs("new", NOW + 3_000);

    assertThat(told.tell(scanAt(NOW + 2_500))).as("a late record").isFalse();
    assertThat(told.tell(scanAt(NOW + 4_000))).isTrue();
    assertThat(told.tell(scanAt(NOW + 5_000))).isFalse();
  }

  @Test
  void alsoIfTheKeyChangedWhileTheSensorWasDown() {
    var first = new RecentReports(10, new EndedBlocks(), () -> {});
    first.reportAs("old", NOW);
    first.tell(scanAt(NOW));
    var second = new RecentReports(10, new EndedBlocks(), () -> {});
    second.recall(first.times(NOW));

    second.reportAs("new", NOW + 3_000);
    second.assume(scanAt(NOW));

    assertThat(second.tell(scanAt(NOW + 4_000))).isTrue();
  }

  private static Detection scanAt(long atMillis) {
    return Detection.attack(Prefix.v4(0, 24), Category.SCAN, 70, Strength.ALARM, atMillis);
  }

  @Test
  void whatEarlierRunsSaidAndWhatThisOneSaysShareOneBound() {
    var last = new RecentReports(100_000, new EndedBlocks(), () -> {});
    for (int run = 0; run < 3; run++) {
      var next = new RecentReports(100_000, new EndedBlocks(), () -> {});
      next.recall(last.times(NOW));
      for (int i = 0; i < 80_000; i++) {
        Prefix prefix = Prefix.v4((run * 80_000 + i) << 8, 24);
        next.tell(Detection.attack(prefix, Category.SCAN, 70, Strength.ALARM, NOW));
      }
      last = next;
    }
    assertThat(last.times(NOW).count()).isEqualTo(100_000);
  }
}
