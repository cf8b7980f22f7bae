package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class WatchedReadsTest {
  private final WatchedReads reads =
      new WatchedReads(3_000, Runnable::run, this::handOver, this::uptimeMillis);
  private long uptimeMillis;
  private long handoverMillis;
  private int handovers;

  @Test
  void onFullCoresAThousandReadsLoseUnderASecondToTheScheduler() throws IOException {
    handoverMillis = 30;

    read(1_000, 0);

    assertThat(uptimeMillis).isLessThan(1_000);
  }

  /** Each takes a fifth of a millisecond, as when a node serves a refill. */
  @Test
  void manyQuickHandoversCountAsFewSlowOnesDo() throws IOException {
    for (int i = 0; i < 20_000; i++) {
      handoverMillis = i % 5 == 0 ? 1 : 0;
      read(1, 0);
    }

    assertThat(uptimeMillis).isLessThan(1_000);
  }

  @Test
  void theyAreWatchedAgainOnceTheCoresAreFree() throws IOException {
    handoverMillis = 30;
    read(1_000, 0);
    handoverMillis = 0;
    handovers = 0;
    uptimeMillis += 30_000;

    read(1_000, 0);

    assertThat(handovers).isEqualTo(1_000);
  }

  @Test
  void neitherOnePauseNorASlowDiskEndsTheWatch() throws IOException {
    handoverMillis = 60_000;
    read(1, 0);
    handoverMillis = 0;

    read(999, 200);

    assertThat(handovers).isEqualTo(1_000);
  }

  /** A read that is not handed over stops its caller if it hangs. */
  @Test
  void evenOnFullCoresAReadThatWaitsForTheDiskIsWatched() throws IOException {
    handoverMillis = 30;
    read(1_000, 0);
    handovers = 0;

    read(1, 60_000);

    assertThat(handovers).isOne();
  }

  /** What takes the disk no time is in memory. */
  private void read(int times, long diskMillis) throws IOException {
    for (int i = 0; i < times; i++) {
      reads.run(
          () -> diskMillis == 0 ? Optional.of(uptimeMillis) : Optional.empty(),
          _ -> Optional.of(uptimeMillis += diskMillis));
    }
  }

  private long uptimeMillis() {
    return uptimeMillis;
  }

  private void handOver(Runnable read) {
    handovers++;
    uptimeMillis += handoverMillis;
    read.run();
  }
}
