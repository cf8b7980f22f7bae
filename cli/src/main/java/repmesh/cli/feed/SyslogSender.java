package repmesh.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.PortUnreachableException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends lines as in RFC 5424. Over TCP, a line break ends each. Syslog has no acknowledgements, and
 * a failure shows only after the lines that it cost, so the recent ones are kept and sent again.
 *
 * <p>A collector may close idle connections, and must not get the same lines for ever. A proxy with
 * nobody behind it closes in the same good order, once it has stopped dialling. Only a busy
 * connection tells them apart: the collector keeps it open, and the proxy does not.
 */
final class SyslogSender implements AutoCloseable {
  /** The facility local0, and the severity notice. */
  private static final int PRIORITY = 16 * 8 + 5;

  private static final int USUAL_PORT = 514;
  private static final int DIALLING_MILLIS = 5_000;

  /** Longer than Linux sends unacknowledged bytes again before it reports a failure. */
  private static final Duration TCP_DOUBT = Duration.ofMinutes(20);

  /** A closed port is reported within a round trip, or not at all. */
  private static final Duration UDP_DOUBT = Duration.ofSeconds(10);

  private static final Duration LEAST_IDLE = Duration.ofSeconds(5);

  /** No proxy dials for longer: Linux gives up after 127 s. */
  private static final Duration LONGEST_DIALLING = Duration.ofMinutes(3);

  /** A close is noticed only at the next check. */
  private static final Duration SLACK = Duration.ofSeconds(2);

  private static final int BUSY_MILLIS = 500;

  /** More than the socket buffers of both ends hold. */
  private static final int MOST_KEPT = 50_000;

  private record Sent(String message, long atNanos, boolean isRepeat) {}

  private final URI target;
  private final boolean isTcp;
  private final Deque<Sent> recent = new ArrayDeque<>();
  private int failures;

  /** Of idle connections. One may be a crash of the collector. */
  private int resets;

  /** The longest that a connection has lasted which may have lost repeats, or -1 if none has. */
  private long doubtedNanos = -1;

  private final LongSupplier clockNanos;
  private long connectedAtNanos;
  private long openAtNanos;
  private long wroteAtNanos;
  private @Nullable Socket stream;
  private @Nullable DatagramSocket datagrams;

  SyslogSender(URI target) {
    this(target, System::nanoTime);
  }

  SyslogSender(URI target, LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    this.target = target;
    this.isTcp = target.getScheme().equals("tcp");
  }

  static boolean isTarget(URI target) {
    return target.getHost() != null
        && target.getPort() <= 65_535
        && target.toString().matches("(udp|tcp)://[^/?#@]+");
  }

  /** After a failure, some of them may have been sent. */
  void send(String sender, List<ObjectNode> lines) throws IOException {
    check();
    String host = sender.replaceAll("[^!-~]", "_");
    List<Sent> messages =
        lines.stream()
            .map(line -> new Sent(format(host, line), clockNanos.getAsLong(), false))
            .toList();
    try {
      write(messages);
    } catch (IOException e) {
      throw failed(e);
    }
    recent.addAll(messages);
  }

  /** Throws if the collector is away. Once it is back, sends it what it may have missed. */
  void check() throws IOException {
    try {
      if (hasHungUp()) {
        judgeHangUp();
      }
      openAtNanos = clockNanos.getAsLong();
      if (stream == null && datagrams == null && !recent.isEmpty()) {
        List<Sent> again =
            recent.stream()
                .map(sent -> new Sent(sent.message, clockNanos.getAsLong(), true))
                .toList();
        write(again);
        recent.clear();
        recent.addAll(again);
        if (doubtedNanos >= 0 && doubtedNanos <= LEAST_IDLE.toNanos()) {
          keepBusy(again.getLast());
        }
      }
      boolean isOnTrial = stream != null && openAtNanos - connectedAtNanos <= trialNanos();
      if (isOnTrial && !recent.isEmpty() && openAtNanos - wroteAtNanos > doubtedNanos / 3) {
        write(List.of(recent.getLast()));
      }
      // Some collectors reset idle connections, and each reset would bring all lines again.
      if (resets > 1
          && !isOnTrial
          && stream != null
          && !stream.isOutputShutdown()
          && openAtNanos - wroteAtNanos > LEAST_IDLE.toNanos()) {
        stream.shutdownOutput();
      }
    } catch (IOException e) {
      throw failed(e);
    }
    long sureNanos = clockNanos.getAsLong() - (isTcp ? TCP_DOUBT : UDP_DOUBT).toNanos();
    while (!recent.isEmpty()
        && (recent.size() > MOST_KEPT || recent.element().atNanos - sureNanos < 0)) {
      recent.remove();
    }
  }

  /** After each, the collector may lack lines that are too old to be sent again. */
  int failures() {
    return failures;
  }

  @Override
  public void close() throws IOException {
    try (var _ = stream;
        var _ = datagrams) {
      stream = null;
      datagrams = null;
    }
  }

  /** For how long a connection is kept busy, to outlast those that were closed. */
  private long trialNanos() {
    return doubtedNanos < 0
        ? -1
        : Math.clamp(2 * doubtedNanos, LEAST_IDLE.toNanos(), LONGEST_DIALLING.toNanos());
  }

  /** Forgets the repeats if the connection has shown a collector. Throws if it has shown none. */
  private void judgeHangUp() throws IOException {
    boolean wasOurWish = Objects.requireNonNull(stream).isOutputShutdown();
    close();
    long lastedNanos = Math.max(0, openAtNanos - connectedAtNanos);
    boolean wasBusy = lastedNanos <= trialNanos();
    boolean wasIdleTimeout =
        doubtedNanos >= 0
            && !wasBusy
            && openAtNanos - wroteAtNanos <= doubtedNanos + SLACK.toNanos();
    if (wasOurWish || wasIdleTimeout || lastedNanos > LONGEST_DIALLING.toNanos()) {
      recent.removeIf(Sent::isRepeat);
      doubtedNanos = -1;
    } else if (recent.stream().anyMatch(Sent::isRepeat)) {
      doubtedNanos = Math.max(doubtedNanos, lastedNanos);
      if (wasBusy) {
        throw new IOException("it closes busy connections, as a proxy with no collector does");
      }
    }
  }

  /** For an idle timeout that may be shorter than the time between two checks. */
  private void keepBusy(Sent last) throws IOException {
    Socket open = Objects.requireNonNull(stream);
    open.setSoTimeout(BUSY_MILLIS);
    while (openAtNanos - connectedAtNanos <= trialNanos() && !hasHungUp()) {
      openAtNanos = clockNanos.getAsLong();
      write(List.of(last));
    }
    open.setSoTimeout(1);
  }

  private static String format(String host, ObjectNode line) {
    return "<"
        + PRIORITY
        + ">1 %s %s repmesh - %s - %s"
            .formatted(
                line.required("time").asString(), host, line.required("event").asString(), line);
  }

  private IOException failed(IOException cause) throws IOException {
    failures++;
    close();
    String why =
        cause instanceof PortUnreachableException ? "its port is closed" : cause.getMessage();
    return new IOException("cannot send to %s: %s".formatted(target, why), cause);
  }

  private void write(List<Sent> messages) throws IOException {
    var address =
        new InetSocketAddress(
            InetAddress.getAllByName(target.getHost())[0],
            target.getPort() < 0 ? USUAL_PORT : target.getPort());
    if (isTcp) {
      String text =
          messages.stream().map(sent -> sent.message + "\n").collect(Collectors.joining());
      streamTo(address).getOutputStream().write(text.getBytes(UTF_8));
      wroteAtNanos = clockNanos.getAsLong();
      return;
    }
    for (Sent sent : messages) {
      byte[] bytes = sent.message.getBytes(UTF_8);
      datagramsTo(address).send(new DatagramPacket(bytes, bytes.length));
    }
  }

  private Socket streamTo(InetSocketAddress address) throws IOException {
    if (stream == null || stream.isOutputShutdown()) {
      close();
      stream = new Socket();
      stream.connect(address, DIALLING_MILLIS);
      stream.setSoTimeout(1);
      connectedAtNanos = clockNanos.getAsLong();
    }
    return stream;
  }

  /** Only a connected socket hears of a closed port. */
  private DatagramSocket datagramsTo(InetSocketAddress address) throws IOException {
    if (datagrams == null || !address.equals(datagrams.getRemoteSocketAddress())) {
      close();
      datagrams = new DatagramSocket();
      datagrams.connect(address);
      datagrams.setSoTimeout(1);
    }
    return datagrams;
  }

  /** Whether the collector has closed in good order. Any other end is thrown. */
  private boolean hasHungUp() throws IOException {
    try {
      if (datagrams != null) {
        datagrams.receive(new DatagramPacket(new byte[1], 1));
      }
      return stream != null && stream.getInputStream().read() < 0;
    } catch (SocketTimeoutException _) {
      return false;
    } catch (IOException e) {
      resets++;
      throw e;
    }
  }
}
