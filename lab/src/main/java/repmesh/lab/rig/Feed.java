package repmesh.lab.rig;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Consumer;
import repmesh.lab.traffic.Event;

/** Generates a trace a little ahead on a thread of its own, since that comes in lumps. */
final class Feed implements AutoCloseable {
  private static final int LUMP_EVENTS = 1_000;
  private static final int LUMPS_AHEAD = 400;

  private final BlockingQueue<ArrayDeque<Event>> ready = new ArrayBlockingQueue<>(LUMPS_AHEAD);
  private final Thread thread;
  private ArrayDeque<Event> current = new ArrayDeque<>();

  /** {@code tap} sees every event, ahead of its time. */
  Feed(Iterator<Event> events, Consumer<Event> tap, Pulse pulse) {
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("rig-feed")
            .start(() -> pulse.guard(() -> fill(events, tap)));
  }

  boolean isPrimed() {
    return ready.remainingCapacity() == 0 || !thread.isAlive();
  }

  /** Hands over the events that are due and ready, and returns how late the first of them was. */
  long takeUntil(long nowMillis, Consumer<Event> taker) {
    long lateMillis = 0;
    while (true) {
      if (current.isEmpty()) {
        ArrayDeque<Event> next = ready.poll();
        if (next == null) {
          return lateMillis;
        }
        current = next;
      }
      if (current.getFirst().atMillis() > nowMillis) {
        return lateMillis;
      }
      lateMillis = Math.max(lateMillis, nowMillis - current.getFirst().atMillis());
      taker.accept(current.removeFirst());
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void fill(Iterator<Event> events, Consumer<Event> tap) {
    try {
      while (events.hasNext()) {
        var lump = new ArrayDeque<Event>(LUMP_EVENTS);
        while (lump.size() < LUMP_EVENTS && events.hasNext()) {
          lump.add(events.next());
          tap.accept(lump.getLast());
        }
        ready.put(lump);
      }
    } catch (InterruptedException _) {
      // The run is over.
    }
  }
}
