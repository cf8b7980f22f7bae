package repmesh.lab.bench.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The kernel's counters for each TCP socket on this machine, through {@code ss}. */
public final class SocketCounters {
  /** IPv4 and TCP with timestamps. The counters leave headers out, and a wire does not. */
  private static final int HEADER_BYTES = 52;

  /**
   * What a socket has carried since it opened.
   *
   * @param name tells it from the other sockets of its process
   * @param remote the address and the port at the other end
   */
  record Socket(
      long pid,
      String name,
      int localPort,
      String remote,
      long bytesIn,
      long bytesOut,
      long segmentsOut) {}

  private SocketCounters() {}

  public static List<Socket> read() throws IOException {
    Process ss;
    try {
      ss = new ProcessBuilder("ss", "-tinpHO").redirectErrorStream(true).start();
    } catch (IOException e) {
      throw new IOException("cannot run ss, which counts each node's traffic; install iproute2", e);
    }
    String output = new String(ss.getInputStream().readAllBytes(), UTF_8);
    if (ss.onExit().join().exitValue() != 0) {
      throw new IOException("ss failed: " + output.lines().findFirst().orElse(""));
    }
    return output.lines().flatMap(line -> parse(line).stream()).toList();
  }

  /** State, two queues, the local and the remote address, and then named fields. */
  static Optional<Socket> parse(String line) {
    String[] columns = line.split("\\s+", 6);
    if (columns.length < 6 || !line.contains("pid=")) {
      return Optional.empty();
    }
    String fields = columns[5];
    return Optional.of(
        new Socket(
            field(fields, "pid="),
            columns[3] + " " + columns[4],
            Integer.parseInt(columns[3].substring(columns[3].lastIndexOf(':') + 1)),
            columns[4].replace("::ffff:", "").replace("[", "").replace("]", ""),
            field(fields, " bytes_received:") + HEADER_BYTES * field(fields, " segs_in:"),
            field(fields, " bytes_sent:") + HEADER_BYTES * field(fields, " segs_out:"),
            field(fields, " segs_out:")));
  }

  /** {@code ss} leaves out a field that is 0. */
  private static long field(String fields, String name) {
    int at = fields.indexOf(name);
    if (at < 0) {
      return 0;
    }
    long value = 0;
    for (at += name.length(); at < fields.length() && Character.isDigit(fields.charAt(at)); at++) {
      value = value * 10 + Character.digit(fields.charAt(at), 10);
    }
    return value;
  }
}
