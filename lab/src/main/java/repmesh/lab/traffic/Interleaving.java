package repmesh.lab.traffic;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A trace's events, generated on several cores: a moment at a time, for a share of the sensors. */
public final class Interleaving implements Iterator<Event> {
  /** So short that the events of a step are still in the cache when they are read. */
  private static final int STEP_MILLIS = 100;

  /** Each share plans all the stories again, so more would gain little. */
  private static final int MOST_SHARES = 4;

  private static final class Share {
    final Iterator<Event> events;
    @Nullable Event ahead;

    Share(Iterator<Event> events) {
      this.events = events;
    }

    List<Event> before(long millis) {
      var taken = new ArrayList<Event>();
      for (; ahead != null || events.hasNext(); ahead = null) {
        ahead = ahead != null ? ahead : events.next();
        if (ahead.atMillis() >= millis) {
          break;
        }
        taken.add(ahead);
      }
      return taken;
    }
  }

  private final List<Share> shares;
  private final long lengthMillis;
  private Iterator<Event> current = Collections.emptyIterator();
  private long untilMillis;

  /** The step after the current one, which is generated while that is read. */
  private CompletableFuture<List<Event>> next;

  public Interleaving(Trace trace, IntPredicate chosen) {
    int count = Math.min(MOST_SHARES, Runtime.getRuntime().availableProcessors());
    shares =
        IntStream.range(0, count)
            .mapToObj(i -> new Share(trace.events(chosen.and(sensor -> sensor % count == i))))
            .toList();
    lengthMillis = trace.lengthMillis();
    next = generateNext();
  }

  @Override
  public boolean hasNext() {
    while (!current.hasNext() && untilMillis < lengthMillis) {
      untilMillis += STEP_MILLIS;
      List<Event> step = next.join();
      next = generateNext();
      // Sorting here brings the events into this core's cache, many at a time.
      current = TimeOrder.sort(step, untilMillis - STEP_MILLIS, STEP_MILLIS).iterator();
    }
    return current.hasNext();
  }

  @Override
  public Event next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return current.next();
  }

  private CompletableFuture<List<Event>> generateNext() {
    long millis = untilMillis + STEP_MILLIS;
    return untilMillis < lengthMillis
        ? CompletableFuture.supplyAsync(() -> before(millis))
        : CompletableFuture.completedFuture(List.of());
  }

  private List<Event> before(long millis) {
    var events = new ArrayList<Event>();
    shares.parallelStream().map(share -> share.before(millis)).toList().forEach(events::addAll);
    return events;
  }
}
