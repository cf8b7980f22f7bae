package repmesh.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.JsonNodeFactory;

/** Connections that are closed, by a clock that the test moves. */
@Timeout(60)
final class SyslogSenderTest {
  private final ServerSocket far = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final SyslogSender sender;
  private long nowNanos;

  /** By the sender's port. The far end waits for these, however slowly the kernel delivers them. */
  private final Map<Integer, Integer> unreadBytes = new HashMap<>();

  private final class CountingSocket extends Socket {
    @Override
    public OutputStream getOutputStream() throws IOException {
      return new FilterOutputStream(super.getOutputStream()) {
        @Override
        public void write(byte[] bytes, int from, int length) throws IOException {
          out.write(bytes, from, length);
          unreadBytes.merge(getLocalPort(), length, Integer::sum);
        }
      };
    }

    @Override
    public void connect(SocketAddress address, int timeoutMillis) throws IOException {
      super.connect(address, timeoutMillis);
      unreadBytes.remove(getLocalPort());
    }
  }

  SyslogSenderTest() throws IOException {
    far.setSoTimeout(30_000);
    sender =
        new SyslogSender(
            URI.create("tcp://127.0.0.1:" + far.getLocalPort()),
            () -> nowNanos,
            CountingSocket::new);
    send("allow", 1);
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
  @ValueSource(ints = {3, 8, 20, 127})
  void anIdleTimeoutCausesNoResetAndItsRepeatsEnd(int seconds) throws IOException {
    for (int connections = 0; connections < 3; connections++) {
      assertThat(serve(seconds, true)).contains("allow");
    }
    send("next", 1);
    assertThat(serve(seconds, true)).contains("next").doesNotContain("allow");
    assertThat(sender.failures()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"6,15", "6,19", "1,7", "20,55", "60,127"})
  void aProxyThatGivesUpLaterThanBeforeLosesNoLine(int first, int later) throws IOException {
    serve(first, false);
    serve(first, false);
    serve(later, false);
    assertThat(serve(later, false)).contains("allow");
  }

  @Test
  void aCollectorThatLimitsTheAgeOfConnectionsGetsRepeatsEverMoreRarely() throws IOException {
    var repeatedAtSeconds = new ArrayList<Long>();
    int mended = 0;
    while (seconds() < 2 * 3_600) {
      long seconds = seconds();
      if (sender.failures() > mended) {
        mended = sender.failures();
        send("reset", 1);
      }
      if (!serve(60, false).isEmpty()) {
        repeatedAtSeconds.add(seconds);
      }
    }
    assertThat(sender.failures()).isBetween(5, 7);
    assertThat(repeatedAtSeconds).filteredOn(at -> at > 3_000).hasSizeBetween(1, 2);
  }

  @Test
  void aCollectorThatReturnsDuringAPauseNeedNotWaitForItsEnd() throws IOException {
    for (int connections = 0; connections < 4; connections++) {
      serve(6, false);
    }
    assertThat(serve(6, false)).isEmpty();
    int failures = sender.failures();
    assertThat(serve(20, false)).contains("allow");
    assertThat(sender.failures()).isGreaterThan(failures);
  }

  @Test
  void linesThatAreTooManyToKeepBringAResetIfTheirConnectionProvedNothing() throws IOException {
    try (Socket proxy = far.accept()) {
      var reader = Thread.ofVirtual().start(() -> drain(proxy));
      send("block", 50_000);
      sender.check();
      assertThat(sender.failures()).isZero();
      Thread.ofVirtual().start(this::drainNext);
      proxy.shutdownOutput();
      while (reader.isAlive()) {
        sender.check();
      }
    }
    assertThat(sender.failures()).isPositive();
  }

  @Test
  void aCollectorThatResetsIdleConnectionsIsLeftNoneToReset() throws IOException {
    for (int resets = 1; resets <= 2; resets++) {
      try (Socket idle = far.accept()) {
        pass(8);
        idle.setSoLinger(true, 0);
      }
      while (sender.failures() < resets) {
        checkAsTheFeedDoes();
      }
      sender.check();
    }
    try (Socket link = far.accept()) {
      pass(200);
      // It ends only if the sender has closed.
      assertThat(link.getInputStream().readAllBytes()).asString(UTF_8).contains("allow");
    }
    send("next", 1);
    assertThat(serve(3, true)).contains("next").doesNotContain("allow");
    assertThat(sender.failures()).isEqualTo(2);
  }

  private void pass(int seconds) throws IOException {
    for (int i = 0; i < seconds; i++) {
      nowNanos += TimeUnit.SECONDS.toNanos(1);
      sender.check();
    }
  }

  private long seconds() {
    return TimeUnit.NANOSECONDS.toSeconds(nowNanos);
  }

  private void send(String event, int lines) throws IOException {
    sender.send(
        "a",
        Collections.nCopies(
            lines, JsonNodeFactory.instance.objectNode().put("event", event).put("time", "-")));
  }

  /** Closes the next connection so long after its start, or after its last line. */
  private String serve(int seconds, boolean sinceLastLine) throws IOException {
    var got = new StringBuilder();
    try (Socket link = far.accept()) {
      for (int left = seconds; left > 0; left--) {
        int ready = Objects.requireNonNullElse(unreadBytes.remove(link.getPort()), 0);
        got.append(new String(link.getInputStream().readNBytes(ready), UTF_8));
        left = sinceLastLine && ready > 0 ? seconds : left;
        pass(1);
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

  private void drainNext() {
    try (Socket link = far.accept()) {
      drain(link);
    } catch (IOException _) {
      // The test is over.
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
