package repmesh.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class ClockProbeTest {
  @Test
  void theKeepersStartIsFoundToWithinTheStatedError() throws IOException {
    long startNanos = System.nanoTime() + 7_000_000_000L;
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var keeper = new ClockServer(address, startNanos)) {
      ClockProbe probe = ClockProbe.best(keeper.address()).orElseThrow();

      assertThat(Math.abs(probe.startNanos() - startNanos)).isLessThanOrEqualTo(probe.errorNanos());
    }
  }
}
