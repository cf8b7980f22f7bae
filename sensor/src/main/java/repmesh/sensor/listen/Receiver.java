package repmesh.sensor.listen;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.AddressParser;

/**
 * Empties a UDP socket on a thread of its own, since routers send in bursts and the kernel's buffer
 * is small. It keeps only what listed exporters send.
 */
public final class Receiver implements Closeable {
  private static final int QUEUE_BYTES = 16 << 20;
  private static final int OVERHEAD_BYTES = 160;
  private static final int MAX_DATAGRAM_BYTES = 1 << 16;
  private static final int MAX_BATCH = 256;
  private static final long GATHERING_NANOS = 500_000;

  private final DatagramChannel channel;
  private final Allowlist exporters;

  /** Bounded by {@link #room}. */
  private final BlockingQueue<Datagram> queue = new LinkedBlockingQueue<>();

  private final Semaphore room = new Semaphore(QUEUE_BYTES);
  private final AtomicLong unlisted = new AtomicLong();
  private final AtomicLong overflowed = new AtomicLong();
  private volatile @Nullable Prefix lastUnlisted;
  private volatile @Nullable IOException failure;

  private Receiver(DatagramChannel channel, Allowlist exporters) {
    this.channel = channel;
    this.exporters = exporters;
  }

  public static Receiver open(InetSocketAddress address, Allowlist exporters) throws IOException {
    DatagramChannel channel = DatagramChannel.open();
    try {
      channel.setOption(StandardSocketOptions.SO_RCVBUF, QUEUE_BYTES).bind(address);
    } catch (IOException e) {
      channel.close();
      throw new IOException(
          "cannot listen on %s, port %d: %s"
              .formatted(address.getHostString(), address.getPort(), e.getMessage()),
          e);
    }
    var receiver = new Receiver(channel, exporters);
    Thread.ofPlatform().name("sensor-receiver").daemon().start(receiver::receive);
    return receiver;
  }

  public InetSocketAddress address() throws IOException {
    return (InetSocketAddress) channel.getLocalAddress();
  }

  /** Empty if nothing comes in that time. */
  List<Datagram> poll(Duration patience) throws IOException, InterruptedException {
    var batch = new ArrayList<Datagram>();
    Datagram first = queue.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
    if (first != null) {
      batch.add(first);
      queue.drainTo(batch, MAX_BATCH);
      room.release(batch.stream().mapToInt(next -> cost(next.bytes())).sum());
    } else if (failure != null) {
      throw new IOException("cannot receive flows: " + failure.getMessage(), failure);
    }
    return batch;
  }

  long unlisted() {
    return unlisted.get();
  }

  @Nullable Prefix lastUnlisted() {
    return lastUnlisted;
  }

  long overflowed() {
    return overflowed.get();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void receive() {
    ByteBuffer buffer = ByteBuffer.allocateDirect(MAX_DATAGRAM_BYTES);
    try {
      while (true) {
        var from = (InetSocketAddress) next(buffer.clear());
        Prefix sender = AddressParser.of(from.getAddress());
        if (!exporters.covers(sender)) {
          lastUnlisted = sender;
          unlisted.incrementAndGet();
        } else if (room.tryAcquire(cost(buffer.flip()))) {
          ByteBuffer copy = ByteBuffer.allocate(buffer.limit()).put(buffer).flip();
          queue.add(new Datagram(sender, from.getPort(), copy, System.currentTimeMillis()));
        } else {
          overflowed.incrementAndGet();
        }
      }
    } catch (IOException e) {
      failure = e;
    }
  }

  /**
   * While datagrams keep coming, it lets some gather: a wake-up for each costs more than it does.
   */
  private SocketAddress next(ByteBuffer buffer) throws IOException {
    SocketAddress from = channel.receive(buffer);
    if (from == null) {
      LockSupport.parkNanos(GATHERING_NANOS);
      from = channel.receive(buffer);
    }
    if (from == null) {
      channel.configureBlocking(true);
      from = channel.receive(buffer);
    }
    channel.configureBlocking(false);
    return from;
  }

  private static int cost(ByteBuffer bytes) {
    return bytes.limit() + OVERHEAD_BYTES;
  }
}
