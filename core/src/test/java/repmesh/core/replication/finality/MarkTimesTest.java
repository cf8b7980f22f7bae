package repmesh.core.replication.finality;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MarkTimesTest {
  private long uptimeMillis;
  private long offset = 1_000_000;
  private final MarkTimes times =
      new MarkTimes(new MarkClock(() -> uptimeMillis + offset, () -> uptimeMillis), () -> 8);

  @Test
  void fewRunsBoundTheTimeOfEveryPage() {
    for (int page = 1; page <= 1_000; page++) {
      uptimeMillis = 700L * page;
      times.marked(page, page);
    }

    assertThat(times.toSave()).hasSize(8);
    for (int page = 1; page <= 1_000; page++) {
      MarkTimes.TimedRun run = times.of(page);
      assertThat(offset + 700L * page).isBetween(run.earliestMillis(), run.latestMillis());
      assertThat(run.latestMillis() - run.earliestMillis()).isLessThan(uptimeMillis / 4);
    }
  }

  @Test
  void stepsOfTheClockOnlyWidenThem() {
    times.marked(1, 1);
    offset += 5_000;
    assertThat(times.of(1)).isEqualTo(new MarkTimes.TimedRun(1, 1_000_000, 1_005_000));
    offset -= 2_000;
    assertThat(times.of(1)).isEqualTo(new MarkTimes.TimedRun(1, 998_000, 1_005_000));
  }

  @Test
  void aReceiptBeyondAGapDatesThePagesBeforeItButDoesNotVouchForThem() {
    times.marked(3, 3);
    uptimeMillis = 9_000;
    times.marked(1, 1);

    assertThat(times.of(1)).isEqualTo(new MarkTimes.TimedRun(3, 1_000_000, 1_009_000));
  }
}
