package repmesh.lab.bench;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * This host's clock against the timekeeper's. The keeper read its clock at some time within the
 * round trip, so half of that bounds the error, however uneven the two ways are.
 *
 * @param startNanos what {@link System#nanoTime} reads here at the start of the trace
 */
record ClockProbe(long startNanos, long errorNanos) {
  private static final int PROBES = 20;
  private static final int PATIENCE_MILLIS = 100;

  /** The fastest of some round trips, or nothing if the keeper is silent. */
  static Optional<ClockProbe> best(InetSocketAddress keeper) {
    ClockProbe best = null;
    try (var socket = new DatagramSocket()) {
      socket.setSoTimeout(PATIENCE_MILLIS);
      for (int i = 0; i < PROBES; i++) {
        ClockProbe probe = probe(socket, keeper).orElse(null);
        if (probe != null && (best == null || probe.errorNanos < best.errorNanos)) {
          best = probe;
        }
      }
    } catch (IOException _) {
      return Optional.empty();
    }
    return Optional.ofNullable(best);
  }

  /** How far a clock that was set by another probe may by now be from the keeper's. */
  long errorOfNanos(ClockProbe earlier) {
    return Math.abs(startNanos - earlier.startNanos) + errorNanos;
  }

  /** An answer that comes after its turn is still good, since it carries its own sending time. */
  private static Optional<ClockProbe> probe(DatagramSocket socket, InetSocketAddress keeper) {
    var bytes = ByteBuffer.allocate(ClockServer.PACKET_BYTES).putLong(0, System.nanoTime());
    try {
      var packet = new DatagramPacket(bytes.array(), bytes.capacity(), keeper);
      socket.send(packet);
      socket.receive(packet);
    } catch (IOException | IllegalArgumentException _) {
      return Optional.empty();
    }
    long halfNanos = (System.nanoTime() - bytes.getLong(0)) / 2;
    return Optional.of(
        new ClockProbe(bytes.getLong(0) + halfNanos - bytes.getLong(Long.BYTES), halfNanos));
  }
}
