package repmesh.lab.bench;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;

/**
 * Tells the drivers of other hosts, over UDP, how long it is since the start by this one's clock.
 */
final class ClockServer implements AutoCloseable {
  /** The asker's own reading, sent back, and then the keeper's. */
  static final int PACKET_BYTES = 16;

  private final DatagramSocket socket;
  private final long startNanos;

  ClockServer(InetSocketAddress address, long startNanos) throws IOException {
    try {
      socket = new DatagramSocket(address);
    } catch (IOException e) {
      throw new IOException("cannot keep time on " + address + "; try another --clock-port", e);
    }
    this.startNanos = startNanos;
    Thread.ofPlatform().daemon().name("timekeeper").start(this::answer);
  }

  /** What {@link System#nanoTime} will read at a time of this machine's wall clock. */
  static long nanosAt(Instant instant) {
    return Duration.between(Instant.now(), instant).toNanos() + System.nanoTime();
  }

  InetSocketAddress address() {
    return new InetSocketAddress(socket.getLocalAddress(), socket.getLocalPort());
  }

  @Override
  public void close() {
    socket.close();
  }

  private void answer() {
    var packet = new DatagramPacket(new byte[PACKET_BYTES], PACKET_BYTES);
    while (!socket.isClosed()) {
      try {
        packet.setLength(PACKET_BYTES);
        socket.receive(packet);
        ByteBuffer.wrap(packet.getData()).putLong(Long.BYTES, System.nanoTime() - startNanos);
        socket.send(packet);
      } catch (IOException _) {
        // One lost probe among many, or the end.
      }
    }
  }
}
