package repmesh.core.time;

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

  /** Liars can keep frames waiting, so that puts a round off by only so many of its own lengths. */
  private static final int MOST_ROUNDS_PUT_OFF = 3;

  /** How often each seat is asked. */
  enum Pace {
    IDLE(2_000, 250),
    URGENT(250, 2);

    private final long leastMillis;
    private final long millisPerSeat;

    Pace(long leastMillis, long millisPerSeat) {
      this.leastMillis = leastMillis;
      this.millisPerSeat = millisPerSeat;
    }

    long periodMillis(int seats) {
      return Math.max(leastMillis, millisPerSeat * seats);
    }
  }

  private final Peers peers;
  private final Clock clock;
  private final RandomGenerator random;
  private final Map<Integer, TimeReading> readings = new TreeMap<>();
  private final BitSet seats = new BitSet();
  private final BitSet sample = new BitSet();
  private final BitSet unanswered = new BitSet();
  private Roster roster;
  private long repeatedMillis;
  private long sinceMillis;
  private long askedMillis = Long.MIN_VALUE / 2;
  private long periodMillis;
  private long askAllUntilMillis;
  private long tickedMillis;

  /** How long frames have waited since the last round. */
  private long busyMillis;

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
  void tick(Pace pace, UnaryOperator<IntList> probe) {
    long now = clock.uptimeMillis();
    BitSet asked = asked();
    long period = (now < askAllUntilMillis ? Pace.URGENT : pace).periodMillis(asked.cardinality());
    busyMillis += peers.backlogMillis() > Timing.TICK_MILLIS ? now - tickedMillis : 0;
    tickedMillis = now;
    period += putOffMillis();
    if (now - askedMillis >= period) {
      busyMillis = 0;
      long lifeMillis = Math.max(period, periodMillis) + Timing.SPREAD_MILLIS;
      readings.values().removeIf(reading -> now - reading.answeredMillis() > lifeMillis);
      askedMillis = now;
      periodMillis = period;
      if (now - repeatedMillis >= REPEAT_MILLIS) {
        repeatedMillis = now;
        unanswered.clear();
      }
      probe
          .apply(
              IntArrayList.toList(
                  asked.stream().filter(seat -> seat != peers.self() && !unanswered.get(seat))))
          .forEach((int seat) -> unanswered.set(seat));
    }
  }

  /**
   * While most seats ask all, a busy node's next round would keep answers waiting until they no
   * longer count. A node that starts among keepers adds little to their load.
   */
  private long putOffMillis() {
    if (busyMillis == 0 || !isAskingAll()) {
      return 0;
    }
    long keepers =
        readings.values().stream().filter(it -> it.echo().certainty().keepsTheTime()).count();
    return 2 * keepers > readings.size()
        ? 0
        : Math.min(busyMillis, MOST_ROUNDS_PUT_OFF * askingAllMillis());
  }

  void linkUp(int peer) {
    unanswered.clear(peer);
    if (asked().get(peer)) {
      peers.send(peer, new Probe(clock.uptimeMillis()));
    }
  }

  /** What one question to each seat is worth in time. */
  long askingAllMillis() {
    return Pace.URGENT.millisPerSeat * roster.seatCount();
  }

  /** A sample that gives false alarms is not kept. */
  void askAll() {
    if (clock.uptimeMillis() >= askAllUntilMillis) {
      askAllUntilMillis = clock.uptimeMillis() + PATIENCE_MILLIS;
      draw();
    }
  }

  /** The uptime may have stood still, so nothing that was asked until now tells the time. */
  void startOver() {
    readings.clear();
    unanswered.clear();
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

  private BitSet asked() {
    return isAskingAll() ? seats : sample;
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
