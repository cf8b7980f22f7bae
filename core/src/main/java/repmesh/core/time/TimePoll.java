package repmesh.core.time;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import repmesh.core.host.Clock;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Roster;
import repmesh.core.wire.MessageType;

/**
 * Asks seats for the time. A private sample is asked all the time, but can only bear out what this
 * node believes. Any other time takes a count of all the seats, who are asked when that is needed.
 */
final class TimePoll {
  private static final int SAMPLE_SEATS = 64;

  /** An answer that took longer says too little, and a count of all seats lasts as long. */
  private static final long PATIENCE_MILLIS = Timing.PROMISE_MILLIS;

  /** How often a seat is asked that does not answer before the next question is due. */
  private static final long REPEAT_MILLIS = Timing.SPREAD_MILLIS * 3 / 4;

  /** Between the rounds of a node in doubt. Any other asks one seat in so long, on average. */
  private static final long URGENT_MILLIS = 250;

  /** A round is spread over ticks, since an answer that waits behind a burst no longer counts. */
  private static final int QUESTIONS_PER_TICK = SAMPLE_SEATS;

  /** The bounds of the window, which is how many questions may await their answers. */
  private static final int LEAST_WINDOW = 2 * QUESTIONS_PER_TICK;

  private static final int MOST_WINDOW = 8 * QUESTIONS_PER_TICK;

  /** Each quicker answer widens the window, and each slower one narrows it. */
  private static final long QUICK_MILLIS = Timing.SPREAD_MILLIS / 4;

  private final Peers peers;
  private final Clock clock;
  private final RandomGenerator random;
  private final Map<Integer, TimeReading> readings = new TreeMap<>();
  private final BitSet seats = new BitSet();
  private final BitSet sample = new BitSet();
  private final BitSet unanswered = new BitSet();

  /** The rest of this round. */
  private final IntArrayFIFOQueue toAsk = new IntArrayFIFOQueue();

  private final Int2LongMap awaitedSinceMillis = new Int2LongOpenHashMap();
  private int window = LEAST_WINDOW;
  private Roster roster;
  private long repeatedMillis;
  private long sinceMillis;
  private long askedMillis = Long.MIN_VALUE / 2;

  /** The last round's period, or how long it took if that is more. */
  private long periodMillis;

  private long askAllUntilMillis;

  TimePoll(Peers peers, Clock clock, RandomGenerator random, Roster roster) {
    this.peers = peers;
    this.clock = clock;
    this.random = random;
    this.roster = roster;
    draw();
    peers.on(MessageType.ECHO, Echo::read, this::take);
  }

  @SuppressWarnings("ReferenceEquality") // A roster in force is one object.
  void follow(Roster inForce) {
    if (inForce != roster) {
      roster = inForce;
      draw();
    }
  }

  /** {@code probe} asks those seats, and gives the ones whose questions are on their way. */
  void tick(boolean isUrgent, Cells cells, UnaryOperator<IntList> probe) {
    long now = clock.uptimeMillis();
    long period =
        isUrgent || isAskingAll()
            ? URGENT_MILLIS
            : Math.max(Timing.SPREAD_MILLIS, URGENT_MILLIS * sample.cardinality());
    if (toAsk.isEmpty() && now - askedMillis >= period) {
      beginRound(period, cells);
    }
    awaitedSinceMillis.values().removeIf(since -> now - since > Timing.SPREAD_MILLIS);
    var next = new IntArrayList();
    while (!toAsk.isEmpty()
        && next.size() < QUESTIONS_PER_TICK
        && awaitedSinceMillis.size() < window) {
      int seat = toAsk.dequeueInt();
      if (seat != peers.self() && seats.get(seat) && !unanswered.get(seat)) {
        next.add(seat);
        awaitedSinceMillis.put(seat, now);
      }
      periodMillis = Math.max(periodMillis, now - askedMillis);
    }
    if (!next.isEmpty()) {
      probe.apply(next).forEach((int seat) -> unanswered.set(seat));
    }
  }

  /** Cell by cell, so that questions and answers share their packets. */
  private void beginRound(long period, Cells cells) {
    long now = clock.uptimeMillis();
    long lifeMillis = Math.max(period, periodMillis) + Timing.SPREAD_MILLIS;
    readings.values().removeIf(reading -> now - reading.answeredMillis() > lifeMillis);
    askedMillis = now;
    periodMillis = period;
    if (now - repeatedMillis >= REPEAT_MILLIS) {
      repeatedMillis = now;
      unanswered.clear();
    }
    sample.stream().forEach(toAsk::enqueue);
    for (int i = 0; isAskingAll() && i < cells.count(); i++) {
      IntList cell = cells.members((peers.self() + i) % cells.count());
      cell.intStream().filter(seat -> !sample.get(seat)).forEach(toAsk::enqueue);
    }
  }

  void linkUp(int peer) {
    unanswered.clear(peer);
    if ((isAskingAll() ? seats : sample).get(peer)) {
      peers.send(peer, new Probe(clock.uptimeMillis()));
    }
  }

  /** What one question to each seat is worth in time. */
  long askingAllMillis() {
    return Math.ceilDiv(Timing.TICK_MILLIS, QUESTIONS_PER_TICK) * roster.seatCount();
  }

  /** A sample that gives false alarms is not kept. */
  void askAll() {
    if (clock.uptimeMillis() >= askAllUntilMillis) {
      askAllUntilMillis = clock.uptimeMillis() + PATIENCE_MILLIS;
      draw();
    }
  }

  void stopAskingAll() {
    askAllUntilMillis = 0;
    toAsk.clear();
  }

  /** The uptime may have stood still, so nothing that was asked until now tells the time. */
  void startOver() {
    readings.clear();
    unanswered.clear();
    toAsk.clear();
    sinceMillis = clock.uptimeMillis() + 1;
    askedMillis = Long.MIN_VALUE / 2;
  }

  TimeReadings ofAll(Echo own) {
    return of(seats, own);
  }

  TimeReadings ofSample(Echo own) {
    return of(sample, own);
  }

  boolean isAskingAll() {
    return clock.uptimeMillis() < askAllUntilMillis;
  }

  private TimeReadings of(BitSet group, Echo own) {
    var found = new ArrayList<TimeReading>();
    readings.forEach((seat, reading) -> {
      if (group.get(seat)) {
        found.add(reading);
      }
    });
    if (group.get(peers.self())) {
      found.add(new TimeReading(peers.self(), own, own.askedMillis()));
    }
    return new TimeReadings(found, group.cardinality());
  }

  void take(int peer, Echo echo) {
    long now = clock.uptimeMillis();
    if (seats.get(peer)
        && echo.askedMillis() <= now
        && echo.askedMillis() >= Math.max(sinceMillis, now - PATIENCE_MILLIS)) {
      readings.put(peer, new TimeReading(peer, echo, now));
    }
    if (awaitedSinceMillis.containsKey(peer)) {
      boolean isQuick = now - awaitedSinceMillis.remove(peer) <= QUICK_MILLIS;
      window = Math.clamp(window + (isQuick ? 1 : -1), LEAST_WINDOW, MOST_WINDOW);
    }
    // A slow answer waits for the repeat too, or probes would take all that a slow mesh has.
    if (now - echo.askedMillis() <= periodMillis) {
      unanswered.clear(peer);
    }
  }

  private void draw() {
    var shuffled = new ArrayList<>(roster.seats());
    Collections.shuffle(shuffled, random);
    seats.clear();
    sample.clear();
    shuffled.forEach(seat -> seats.set(seat.number()));
    shuffled.stream().limit(SAMPLE_SEATS).forEach(seat -> sample.set(seat.number()));
  }
}
