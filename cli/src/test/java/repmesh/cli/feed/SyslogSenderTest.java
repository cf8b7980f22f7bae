package repmesh.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.JsonNodeFactory;

/** Connections that are closed in good order, by a clock that the test moves. */
@Timeout(60)
final class SyslogSenderTest {
  private final ServerSocket far = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final SyslogSender sender;
  private long nowNanos;

  SyslogSenderTest() throws IOException {
    far.setSoTimeout(30_000);
    sender = new SyslogSender(URI.create("tcp://127.0.0.1:" + far.getLocalPort()), () -> nowNanos);
    sender.send(
        "a", List.of(JsonNodeFactory.instance.objectNode().put("event", "allow").put("time", "-")));
  }

  @AfterEach
  void close() throws IOException {
    sender.close();
    far.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 20, 127})
  void aProxyThatDialsInVainLosesNoLineAndCausesAReset(int seconds) throws IOException {
    for (int connections = 0; connections < 4; connections++) {
      assertThat(serve(seconds, false)).contains("allow");
    }
    assertThat(sender.failures()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 20, 127})
  void anIdleTimeoutCausesNoResetAndItsRepeatsEnd(int seconds) throws IOException {
    for (int connections = 0; connections < 3; connections++) {
      assertThat(serve(seconds, true)).contains("allow");
    }
    sender.send(
        "a", List.of(JsonNodeFactory.instance.objectNode().put("event", "next").put("time", "-")));
    assertThat(serve(seconds, true)).contains("next").doesNotContain("allow");
    assertThat(sender.failures()).isZero();
  }

  /** Closes the next connection so long after its start, or after its last line. */
  private String serve(int seconds, boolean sinceLastLine) throws IOException {
    var got = new StringBuilder();
    try (Socket link = far.accept()) {
      for (int left = seconds; left > 0; left--) {
        int ready = link.getInputStream().available();
        got.append(new String(link.getInputStream().readNBytes(ready), UTF_8));
        left = sinceLastLine && ready > 0 ? seconds : left;
        nowNanos += TimeUnit.SECONDS.toNanos(1);
        sender.check();
      }
      link.shutdownOutput();
      // The sender closes its end once it has noticed.
      var rest = Thread.ofVirtual().start(() -> drain(link));
      while (rest.isAlive()) {
        checkAsTheFeedDoes();
      }
    }
    checkAsTheFeedDoes();
    return got.toString();
  }

  private void checkAsTheFeedDoes() {
    try {
      sender.check();
    } catch (IOException _) {
      // It counts among the failures.
    }
  }

  private static void drain(Socket link) {
    try {
      var _ = link.getInputStream().readAllBytes();
    } catch (IOException _) {
      // Closed all the same.
    }
  }
}
