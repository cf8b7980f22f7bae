package repmesh.sensor.listen;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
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

  /** It looks this often at an idle socket, so that a longer gap shows a pause. */
  private static final long LOOK_MILLIS = 500;

  private static final long PAUSE_MILLIS = 4 * LOOK_MILLIS;

  private final DatagramChannel channel;
  private final Selector selector;
  private final LongSupplier clock;
  private final Allowlist exporters;

  /** Bounded by {@link #room}. */
  private final BlockingQueue<Datagram> queue = new LinkedBlockingQueue<>();

  private final Semaphore room = new Semaphore(QUEUE_BYTES);
  private final AtomicLong unlisted = new AtomicLong();
  private final AtomicLong overflowed = new AtomicLong();
  private volatile @Nullable Prefix lastUnlisted;
  private volatile @Nullable IOException failure;

  private Receiver(DatagramChannel channel, Allowlist exporters, LongSupplier clock)
      throws IOException {
    this.channel = channel;
    this.exporters = exporters;
    this.clock = clock;
    selector = Selector.open();
    channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
  }

  public static Receiver open(InetSocketAddress address, Allowlist exporters) throws IOException {
    return open(address, exporters, System::currentTimeMillis);
  }

  static Receiver open(InetSocketAddress address, Allowlist exporters, LongSupplier clock)
      throws IOException {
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
    var receiver = new Receiver(channel, exporters, clock);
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
    selector.close();
    channel.close();
  }

  private void receive() {
    ByteBuffer buffer = ByteBuffer.allocateDirect(MAX_DATAGRAM_BYTES);
    var came = new ArrayList<Datagram>();
    try {
      for (long lookedMillis = clock.getAsLong(); ; came.clear()) {
        take(next(buffer.clear()), buffer, came);
        long nowMillis = clock.getAsLong();
        if (nowMillis - lookedMillis > PAUSE_MILLIS) {
          takeAllThatWait(buffer, came, nowMillis + LOOK_MILLIS);
          queue.addAll(Backlog.spread(came, lookedMillis, nowMillis));
        } else {
          queue.addAll(came);
        }
        lookedMillis = nowMillis;
      }
    } catch (IOException e) {
      failure = e;
    } catch (ClosedSelectorException e) {
      failure = new IOException("it was closed", e);
    }
  }

  private void takeAllThatWait(ByteBuffer buffer, List<Datagram> came, long untilMillis)
      throws IOException {
    SocketAddress from;
    while (clock.getAsLong() < untilMillis && (from = channel.receive(buffer.clear())) != null) {
      take(from, buffer, came);
    }
  }

  private void take(@Nullable SocketAddress address, ByteBuffer buffer, List<Datagram> came) {
    if (!(address instanceof InetSocketAddress from)) {
      return;
    }
    Prefix sender = AddressParser.of(from.getAddress());
    if (!exporters.covers(sender)) {
      lastUnlisted = sender;
      unlisted.incrementAndGet();
    } else if (room.tryAcquire(cost(buffer.flip()))) {
      ByteBuffer copy = ByteBuffer.allocate(buffer.limit()).put(buffer).flip();
      came.add(new Datagram(sender, from.getPort(), copy, clock.getAsLong()));
    } else {
      overflowed.incrementAndGet();
    }
  }

  /**
   * While datagrams keep coming, it lets some gather: a wake-up for each costs more than it does.
   */
  private @Nullable SocketAddress next(ByteBuffer buffer) throws IOException {
    SocketAddress from = channel.receive(buffer);
    if (from == null) {
      LockSupport.parkNanos(GATHERING_NANOS);
      from = channel.receive(buffer);
    }
    if (from == null) {
      selector.select(_ -> {}, LOOK_MILLIS);
      from = channel.receive(buffer);
    }
    return from;
  }

  private static int cost(ByteBuffer bytes) {
    return bytes.limit() + OVERHEAD_BYTES;
  }
}
