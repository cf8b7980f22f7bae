package repmesh.lab.rig;

import java.util.Iterator;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.entry.Entry;
import repmesh.lab.traffic.Event;

/** Generates a trace a little ahead on a thread of its own, since that comes in lumps. */
final class TracePrefetch implements AutoCloseable {
  private static final int LUMP_EVENTS = 1_000;
  private static final int LUMPS_AHEAD = 400;

  /** Encoded, or the collector would copy millions of objects a second. */
  private final BlockingQueue<byte[]> ready = new ArrayBlockingQueue<>(LUMPS_AHEAD);

  private final Thread thread;
  private ByteReader current = new ByteReader(new byte[0]);

  /** Of the next event in the current lump, or else of its last. */
  private long atMillis;

  /** {@code tap} sees every event, ahead of its time. */
  TracePrefetch(Iterator<Event> events, Consumer<Event> tap, RigHealth pulse) {
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("rig-feed")
            .start(() -> pulse.guard(() -> fill(events, tap)));
  }

  boolean isPrimed() {
    return ready.remainingCapacity() == 0 || !thread.isAlive();
  }

  /**
   * Hands over the entries that are due and ready, with their sensors, and returns how late the
   * first of them was, or may be if it is not ready.
   */
  long takeUntil(long nowMillis, ObjIntConsumer<Entry> taker) {
    long lateMillis = 0;
    while (true) {
      if (current.remaining() == 0) {
        byte[] next = ready.poll();
        if (next == null) {
          return thread.isAlive() ? Math.max(lateMillis, nowMillis - atMillis) : lateMillis;
        }
        current = new ByteReader(next);
        atMillis = current.number();
      }
      if (atMillis > nowMillis) {
        return lateMillis;
      }
      lateMillis = Math.max(lateMillis, nowMillis - atMillis);
      taker.accept(Entry.read(current), current.integer());
      if (current.remaining() > 0) {
        atMillis = current.number();
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void fill(Iterator<Event> events, Consumer<Event> tap) {
    try {
      while (events.hasNext()) {
        var lump = new ByteWriter();
        for (int i = 0; i < LUMP_EVENTS && events.hasNext(); i++) {
          Event event = events.next();
          tap.accept(event);
          lump.number(event.atMillis());
          event.entry().write(lump);
          lump.number(event.sensor());
        }
        ready.put(lump.toBytes());
      }
    } catch (InterruptedException _) {
      // The run is over.
    }
  }
}
