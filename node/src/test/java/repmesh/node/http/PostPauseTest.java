package repmesh.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.node.net.CpuWait;

class PostPauseTest {
  private final CpuWait cpuWait = new CpuWait();

  /** Before any wait for a CPU has been read. */
  private final long startNanos = System.nanoTime() - MILLISECONDS.toNanos(60_000);

  private final PostPause pause = new PostPause(cpuWait, startNanos);

  @Test
  void postsAreReadSeldomAndOnceJustBeforeTheirPage() {
    long pageNanos = startNanos + MILLISECONDS.toNanos(350);
    pause.expectPageAt(pageNanos);
    long nowNanos = startNanos;
    for (int read = 0; read < 4; read++) {
      assertThat(pause.nanos(nowNanos)).isLessThanOrEqualTo(PostPause.LONGEST_NANOS);
      nowNanos += pause.nanos(nowNanos);
    }

    assertThat(nowNanos).isEqualTo(pageNanos - PostPause.LEAD_NANOS);
    assertThat(pause.nanos(nowNanos)).isEqualTo(PostPause.USUAL_NANOS);
  }

  @Test
  void aPageThatIsDueAlreadyMakesThePauseNoLonger() {
    assertThat(pause.nanos(startNanos + 1)).isEqualTo(PostPause.USUAL_NANOS);
  }
}
