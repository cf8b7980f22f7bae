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
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends lines as in RFC 5424. Over TCP, a line break ends each. Syslog has no acknowledgements, and
 * a failure shows only after the lines that it cost, so the recent ones are kept and sent again.
 *
 * <p>A proxy with nobody behind it takes lines and closes in good order, just as a collector that
 * limits a connection's age or silence. So only a connection that outlasts any dialling proves that
 * its lines arrived. Until one has, the lines are owed, or a reset if they cannot be kept. How the
 * connections end decides only when they are sent again, and never whether.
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

  private static final Duration LEAST_BUSY = Duration.ofMillis(500);

  /** From this round on, a connection is kept busy, since the others may have been too silent. */
  private static final int BUSY_ROUND = 2;

  /** From this round on, each brings a reset and is followed by a pause, which doubles. */
  private static final int FAILED_ROUND = 3;

  private static final Duration FIRST_PAUSE = Duration.ofMinutes(2);
  private static final Duration LONGEST_PAUSE = Duration.ofHours(1);

  /** More than the socket buffers of both ends hold. */
  private static final int MOST_KEPT = 50_000;

  private record Sent(String message, long atNanos, boolean isRepeat) {}

  private final URI target;
  private final boolean isTcp;
  private final Deque<Sent> recent = new ArrayDeque<>();
  private int failures;

  /** Of idle connections. One may be a crash of the collector. */
  private int resets;

  /** Whether a connection has ended, and the lines have not been sent again since. */
  private boolean owesRepeats;

  /** Whether lines have been forgotten that were not proved. */
  private boolean owesReset;

  // Since the last proof.
  private int rounds;
  private long pauseNanos;
  private long longestNanos;

  private long repeatedAtNanos;

  /** For how long the last connection had been silent when it ended. */
  private long silenceNanos;

  private final LongSupplier clockNanos;
  private final Supplier<Socket> sockets;
  private long connectedAtNanos;
  private long openAtNanos;
  private long wroteAtNanos;
  private @Nullable Socket stream;
  private @Nullable DatagramSocket datagrams;

  SyslogSender(URI target) {
    this(target, System::nanoTime, Socket::new);
  }

  SyslogSender(URI target, LongSupplier clockNanos, Supplier<Socket> sockets) {
    this.sockets = sockets;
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
      if (hasHungUp() || isLeftIdle()) {
        if (isProved()) {
          recent.removeIf(Sent::isRepeat);
        }
        endConnection();
      }
      openAtNanos = clockNanos.getAsLong();
      if (owesRepeats && (!isPausing() || hasOutlastedTheOthers())) {
        repeat();
      } else if (owesRepeats) {
        write(List.of()); // An empty connection shows when the far end changes, and costs no line.
      } else if (isOnTrial()
          && !recent.isEmpty()
          && openAtNanos - wroteAtNanos > Math.max(silenceNanos / 2, LEAST_BUSY.toNanos())) {
        write(List.of(recent.getLast()));
      }
    } catch (IOException e) {
      throw failed(e);
    }
    long sureNanos = clockNanos.getAsLong() - (isTcp ? TCP_DOUBT : UDP_DOUBT).toNanos();
    while (!recent.isEmpty()
        && (recent.size() > MOST_KEPT || recent.element().atNanos - sureNanos < 0)) {
      recent.remove();
      owesReset |= isTcp;
    }
    if (isProved()) {
      owesReset = false;
      rounds = 0;
      pauseNanos = 0;
      longestNanos = 0;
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

  /** As of the last check that found the connection open. */
  private long ageNanos() {
    return stream == null ? 0 : Math.max(0, openAtNanos - connectedAtNanos);
  }

  private boolean isProved() {
    return !owesRepeats && ageNanos() > LONGEST_DIALLING.toNanos();
  }

  private boolean isOnTrial() {
    return stream != null && rounds >= BUSY_ROUND && !isProved();
  }

  private boolean isPausing() {
    return owesRepeats && clockNanos.getAsLong() - repeatedAtNanos < pauseNanos;
  }

  private boolean hasOutlastedTheOthers() {
    return ageNanos() > Math.min(2 * longestNanos + SLACK.toNanos(), LONGEST_DIALLING.toNanos());
  }

  /** Some collectors reset idle connections, and each reset would bring all lines again. */
  private boolean isLeftIdle() {
    return resets > 1
        && stream != null
        && !isOnTrial()
        && openAtNanos - wroteAtNanos > LEAST_IDLE.toNanos();
  }

  private void endConnection() throws IOException {
    if (stream != null) {
      longestNanos = Math.max(longestNanos, isProved() ? 0 : ageNanos());
      silenceNanos = openAtNanos - wroteAtNanos;
    }
    owesRepeats |= owesReset || !recent.isEmpty();
    close();
  }

  private void repeat() throws IOException {
    long nowNanos = clockNanos.getAsLong();
    List<Sent> again = recent.stream().map(sent -> new Sent(sent.message, nowNanos, true)).toList();
    write(again);
    recent.clear();
    recent.addAll(again);
    repeatedAtNanos = nowNanos;
    rounds += isTcp ? 1 : 0;
    if (rounds >= FAILED_ROUND) {
      pauseNanos = Math.clamp(2 * pauseNanos, FIRST_PAUSE.toNanos(), LONGEST_PAUSE.toNanos());
    }
    failures += owesReset || rounds >= FAILED_ROUND ? 1 : 0;
    owesRepeats = false;
    owesReset = false;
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
    endConnection();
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
      wroteAtNanos = messages.isEmpty() ? wroteAtNanos : clockNanos.getAsLong();
      return;
    }
    for (Sent sent : messages) {
      byte[] bytes = sent.message.getBytes(UTF_8);
      datagramsTo(address).send(new DatagramPacket(bytes, bytes.length));
    }
  }

  private Socket streamTo(InetSocketAddress address) throws IOException {
    if (stream == null) {
      connectedAtNanos = clockNanos.getAsLong(); // One that fails has lasted no time.
      stream = sockets.get();
      stream.connect(address, DIALLING_MILLIS);
      stream.setSoTimeout(1);
      connectedAtNanos = clockNanos.getAsLong();
      wroteAtNanos = connectedAtNanos;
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

  /**
   * Whether the collector has closed in good order. Any other end is thrown, unless a reset is to
   * come anyway.
   */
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
      if (rounds >= FAILED_ROUND) {
        return true;
      }
      throw e;
    }
  }
}
