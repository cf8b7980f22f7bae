package repmesh.core.trust;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import repmesh.core.log.Prefix;

/**
 * Confirmations that wait to be heard. Seats take turns, so a flood delays only itself. The first
 * to be heard on a prefix makes the find, so those that are due go by their stamps: then every node
 * comes to the same opinions, whether it heard them live or in a replay.
 */
final class Backlog {
  private static final long LEAST_WAIT_MILLIS = 300;
  private static final long MOST_WAIT_MILLIS = 30_000;

  /** Long enough for those with earlier stamps to arrive. */
  private static final long SORTING_MILLIS = 1_000;

  private static final int MOST_IN_HAND = 1 << 13;
  private static final int MOST_PER_SEAT = 1 << 14;

  /** What a node that was behind still hears: a small mesh's whole memory, a large one's end. */
  private static final int MOST_AFTER_A_REPLAY = 1 << 17;

  private static final long NONE_WAITING = Long.MAX_VALUE;

  record Confirmation(int seat, Prefix prefix, boolean attack, long stampMillis, long dueMillis) {}

  private final Int2ObjectMap<Queue<Confirmation>> bySeat = new Int2ObjectOpenHashMap<>();

  private final Queue<Confirmation> inHand = new PriorityQueue<>(Backlog::compare);

  /** When each seat's first is due. Every tick looks at all of these, and at few of the queues. */
  private long[] firstDueMillis = {};

  /** The seat with which the next turn begins. */
  private int nextSeat;

  /** Those stamped up to this time need not wait for verdicts. */
  private long caughtUpMillis;

  private int latestPerSeat;

  /** False once a look at every seat has found no more that are due in this tick. */
  private boolean hasLeftSome;

  void resize(int rows) {
    latestPerSeat = Math.ceilDiv(MOST_AFTER_A_REPLAY, rows);
    int before = firstDueMillis.length;
    firstDueMillis = Arrays.copyOf(firstDueMillis, Math.max(before, rows));
    Arrays.fill(firstDueMillis, before, firstDueMillis.length, NONE_WAITING);
  }

  /** Drops all but the latest of each seat. What the others taught comes with the peers' word. */
  void keepLatest() {
    for (Queue<Confirmation> queue : bySeat.values()) {
      while (queue.size() > latestPerSeat) {
        queue.remove();
      }
      noteFirst(queue);
    }
  }

  /** One that comes late waits longer: the verdicts that it judges are probably late too. */
  void add(int seat, Prefix prefix, boolean attack, long stampMillis, long nowMillis) {
    long waitMillis =
        Math.clamp((nowMillis - stampMillis) / 2, LEAST_WAIT_MILLIS, MOST_WAIT_MILLIS);
    Queue<Confirmation> queue = bySeat.computeIfAbsent(seat, _ -> new ArrayDeque<>());
    if (queue.size() < MOST_PER_SEAT) {
      queue.add(
          new Confirmation(
              seat,
              prefix,
              attack,
              stampMillis,
              Math.max(nowMillis + waitMillis, Math.min(stampMillis, nowMillis) + SORTING_MILLIS)));
    }
    if (queue.size() == 1) {
      noteFirst(queue);
    }
  }

  /** The node holds all the news up to now, so old confirmations have no verdicts to wait for. */
  void caughtUp(long nowMillis) {
    caughtUpMillis = nowMillis;
    bySeat.values().forEach(this::noteFirst);
  }

  /** Whether any from before the last catch-up have yet to be heard. */
  boolean hasOld() {
    return hasAnyUpTo(caughtUpMillis);
  }

  /** The same for those that were due at that time, and so may have been heard before it. */
  boolean hasDueAt(long millis) {
    return hasAnyUpTo(millis - SORTING_MILLIS);
  }

  private boolean hasAnyUpTo(long millis) {
    return Stream.concat(Stream.of(inHand), bySeat.values().stream())
        .anyMatch(queue -> !queue.isEmpty() && queue.element().stampMillis() <= millis);
  }

  /** Hands over those that are due, until {@code hear} returns false. */
  void drain(long nowMillis, Predicate<Confirmation> hear) {
    hasLeftSome = true;
    takeDue(nowMillis);
    while (!inHand.isEmpty() && hear.test(inHand.remove())) {
      takeDue(nowMillis);
    }
  }

  private static int compare(Confirmation one, Confirmation other) {
    int order = Long.compare(one.stampMillis, other.stampMillis);
    order = order != 0 ? order : Integer.compare(one.seat, other.seat);
    order = order != 0 ? order : one.prefix.compareTo(other.prefix);
    return order != 0 ? order : Boolean.compare(one.attack, other.attack);
  }

  private void takeDue(long nowMillis) {
    if (!inHand.isEmpty() || !hasLeftSome) {
      return;
    }
    var turns = new IntArrayFIFOQueue();
    for (int i = 0, seat = nextSeat; i < firstDueMillis.length; i++, seat++) {
      seat = seat < firstDueMillis.length ? seat : 0;
      if (isDue(seat, nowMillis)) {
        turns.enqueue(seat);
      }
    }
    while (!turns.isEmpty() && inHand.size() < MOST_IN_HAND) {
      int seat = turns.dequeueInt();
      inHand.add(takeFirst(seat));
      if (isDue(seat, nowMillis)) {
        turns.enqueue(seat);
      }
      nextSeat = seat + 1;
    }
    hasLeftSome = inHand.size() == MOST_IN_HAND;
  }

  private boolean isDue(int seat, long nowMillis) {
    long dueMillis = firstDueMillis[seat];
    boolean isClockSetBack = dueMillis != NONE_WAITING && dueMillis > nowMillis + MOST_WAIT_MILLIS;
    return dueMillis <= nowMillis || isClockSetBack;
  }

  private Confirmation takeFirst(int seat) {
    Queue<Confirmation> queue = bySeat.get(seat);
    Confirmation first = queue.remove();
    if (queue.isEmpty()) {
      bySeat.remove(seat);
      firstDueMillis[seat] = NONE_WAITING;
    } else {
      noteFirst(queue);
    }
    return first;
  }

  private void noteFirst(Queue<Confirmation> queue) {
    Confirmation first = queue.element();
    firstDueMillis[first.seat()] =
        first.stampMillis() <= caughtUpMillis
            ? first.stampMillis() + SORTING_MILLIS
            : first.dueMillis();
  }
}
