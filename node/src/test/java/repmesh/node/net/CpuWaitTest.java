package repmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuWaitTest {
  private static final long SECOND = 1_000_000_000;
  private static final long MILLI = 1_000_000;

  @TempDir Path folder;

  @Test
  void aThreadRestsOnlyWhileItWaitsForACpu() throws IOException {
    Path statistics = folder.resolve("schedstat");
    var wait = new CpuWait(statistics, 0);

    Files.writeString(statistics, "1 1000000 100\n");
    assertThat(wait.restNanos(SECOND)).isLessThan(MILLI);

    Files.writeString(statistics, "2 501000000 200\n");
    assertThat(wait.restNanos(2 * SECOND)).isEqualTo(CpuWait.MOST_REST_NANOS);

    Files.writeString(statistics, "3 502000000 300\n");
    assertThat(wait.restNanos(3 * SECOND)).isBetween(10 * MILLI, CpuWait.MOST_REST_NANOS - 1);
    assertThat(wait.restNanos(300 * SECOND)).isLessThan(MILLI);
  }

  @Test
  void aKernelWithoutTheFiguresCausesNoRest() {
    assertThat(new CpuWait(folder.resolve("none"), 0).restNanos(SECOND)).isZero();
  }
}
