package repmesh.node.http;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * What clients may take up. Time is counted in ticks of the server's sweep, so that a process that
 * was paused does not blame its clients when it wakes.
 *
 * @param pipelined requests of one connection that may await an answer before reading stops
 * @param requestBytes memory for all requests that are being read or are with the core
 * @param answerBytes memory for all long lists that are being sent
 * @param slowTicks how long a client may take to send a request, or to take any of an answer
 * @param idleTicks how long a connection that has shown the token may stay unused
 */
public record Limits(
    int connections,
    int pipelined,
    int bodyBytes,
    long requestBytes,
    long answerBytes,
    long tickMillis,
    int slowTicks,
    int idleTicks) {
  public static final Limits DEFAULT =
      new Limits(8_192, 4_096, 2 << 20, 32 << 20, 96 << 20, 2_000, 15, 1_800);

  /**
   * These limits, with no more connections than a quarter of the files that the process may open.
   */
  public Limits withinOpenFileLimit() {
    long files =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : -1;
    // The links and the disk need the rest.
    int most = files < 0 ? connections : (int) Math.min(connections, files / 4);
    return new Limits(
        most, pipelined, bodyBytes, requestBytes, answerBytes, tickMillis, slowTicks, idleTicks);
  }

  /**
   * How many connections may be on loopback without a token, and how many may have only a read
   * token. The rest of the room is for those that report.
   */
  int lesserConnections() {
    return Math.max(4, connections / 8);
  }

  /** Memory for the requests of read tokens, which take none of {@link #requestBytes}. */
  long readerBytes() {
    return requestBytes / 4;
  }
}
