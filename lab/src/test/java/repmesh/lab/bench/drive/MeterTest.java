package repmesh.lab.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import repmesh.lab.bench.drive.Meter.Totals;
import repmesh.lab.bench.recording.Recording.Usage;
import repmesh.lab.cluster.Member;

class MeterTest {
  @Test
  void theWorstMinuteIsReportedAndNotTheMean() {
    List<Totals> history =
        LongStream.rangeClosed(0, 60)
            .map(step -> step * 5_000)
            .mapToObj(at -> Totals.ofCpu(at, Math.clamp(at - 100_000, 0, 30_000)))
            .toList();

    assertThat(Meter.worstPerMilli(history, Totals::cpuMillis)).isEqualTo(0.5);
    assertThat(Meter.worstPerMilli(history.subList(18, 23), Totals::cpuMillis)).isEqualTo(0.5);
  }

  @Test
  void trafficIsReadFromTheKernelByDirection() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var server = new ServerSocket(0, 1, loopback);
        var client = new Socket(loopback, server.getLocalPort());
        Socket accepted = server.accept()) {
      URI api = URI.create("http://127.0.0.1:" + server.getLocalPort());
      var self =
          new Member("a", "s", "id", ProcessHandle.current().pid(), api, "", "", Path.of(""));
      var meter = new Meter(() -> List.of(self));
      meter.sample(0);
      for (int piece = 0; piece < 50; piece++) {
        client.getOutputStream().write(new byte[25_000]);
        accepted.getInputStream().skipNBytes(25_000);
      }
      meter.sample(1_000);

      Usage usage = meter.usage().getFirst();

      // This process holds both ends, and the receiving one stands for the API.
      assertThat(usage.mbitIn()).isCloseTo(10, withinPercentage(10));
      assertThat(usage.peerMbitOut()).isCloseTo(10, withinPercentage(10));
      assertThat(usage.peerMbitIn()).isLessThan(1);
      assertThat(usage.segmentsPerSecond()).isBetween(50.0, 500.0);
      assertThat(usage.rssMib()).isGreaterThan(10);
    }
  }

  /** In the build's folder, since a temporary one may be in memory, which the kernel leaves out. */
  @Test
  void bytesWrittenToDiskAreReadFromTheKernel() throws IOException {
    URI api = URI.create("http://127.0.0.1:1");
    var self = new Member("a", "s", "id", ProcessHandle.current().pid(), api, "", "", Path.of(""));
    var meter = new Meter(() -> List.of(self));
    Path file = Files.createTempFile(Path.of("target"), "written", null);

    meter.sample(0);
    Files.write(file, new byte[8_000_000]);
    meter.sample(2_000);
    Files.delete(file);

    assertThat(meter.usage().getFirst().diskWriteMbPerSecond()).isBetween(4.0, 6.0);
  }
}
