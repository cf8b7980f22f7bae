package repmesh.lab.bench;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import repmesh.lab.cluster.Member;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Sensor;

/** The open loop: hands each event to its sensor's poster when it is due, whatever the answers. */
@SuppressWarnings("FutureReturnValueIgnored") // Timers end with their loop.
final class Load {
  /** The batching. It counts toward every time that is measured. */
  private static final long TICK_MILLIS = 5;

  private static final long RETRY_TICK_MILLIS = 50;

  private record Sender(
      Sensor sensor, EventLoop loop, Poster verdicts, Poster confirmations, Receipts receipts) {
    Poster posterOf(Event event) {
      return event.entry().kind().isVerdict() ? verdicts : confirmations;
    }

    void flush() {
      verdicts.flush();
      confirmations.flush();
    }

    void giveUp() {
      verdicts.giveUp();
      confirmations.giveUp();
    }

    boolean isIdle() {
      return verdicts.isIdle() && confirmations.isIdle();
    }
  }

  private final RunClock clock;
  private final Terms terms;
  private final Map<Integer, Sender> senders = new HashMap<>();
  private final Latencies promptAcks = new Latencies();
  private final Latencies lateness = new Latencies();

  Load(List<Sensor> sensors, EventLoopGroup loops, RunClock clock, Terms terms, Problems problems) {
    this.clock = clock;
    this.terms = terms;
    for (Sensor sensor : sensors) {
      // A guest's answers are held against no promise, and must not pad the seats' figures.
      var receipts =
          sensor.isSeat()
              ? new Receipts(clock, terms, promptAcks, problems)
              : new Receipts(clock, terms, new Latencies(), new Problems());
      var sender =
          new Sender(
              sensor,
              loops.next(),
              new Poster(clock, receipts),
              new Poster(clock, receipts),
              receipts);
      senders.put(sensor.number(), sender);
      sender
          .loop()
          .scheduleWithFixedDelay(sender::flush, 0, RETRY_TICK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  void aim(int sensor, Member node) {
    Sender sender = senderOf(sensor);
    var dialer = new Dialer(sender.loop(), node);
    sender.loop().execute(() -> sender.verdicts().aim(dialer));
    sender.loop().execute(() -> sender.confirmations().aim(dialer));
  }

  /** Returns when the last event is due. */
  void play(Iterator<Event> events, IntConsumer onEventOf) {
    var due = new HashMap<EventLoop, List<Event>>();
    long tickMillis = 0;
    while (events.hasNext()) {
      Event event = events.next();
      if (event.atMillis() > tickMillis) {
        handOver(due, tickMillis);
        tickMillis = Math.ceilDiv(event.atMillis(), TICK_MILLIS) * TICK_MILLIS;
      }
      onEventOf.accept(event.sensor());
      due.computeIfAbsent(senderOf(event.sensor()).loop(), _ -> new ArrayList<>()).add(event);
    }
    handOver(due, tickMillis);
  }

  /** Waits for the honest sensors' last answers, and then gives up what is left. */
  void drain(long limitMillis) {
    clock.await(
        () ->
            senders.values().stream()
                .filter(sender -> sender.sensor().isHonest())
                .allMatch(s -> s.loop().submit(s::isIdle).syncUninterruptibly().getNow()),
        limitMillis);
    // The liars' last requests deserve an ordinary wait too.
    clock.await(
        () ->
            senders.values().stream()
                .allMatch(s -> s.loop().submit(s::isIdle).syncUninterruptibly().getNow()),
        Recording.Setback.PROMPT_MILLIS);
    senders.values().forEach(sender -> sender.loop().submit(sender::giveUp).syncUninterruptibly());
  }

  /** Once drained. */
  Receipts receiptsOf(Sensor sensor) {
    return senderOf(sensor.number()).receipts();
  }

  Latencies promptAcks() {
    return promptAcks;
  }

  Latencies lateness() {
    return lateness;
  }

  private void handOver(Map<EventLoop, List<Event>> due, long tickMillis) {
    clock.sleepUntil(tickMillis);
    due.forEach((loop, events) -> loop.execute(() -> send(events)));
    due.clear();
  }

  private void send(List<Event> events) {
    events.forEach(event -> senderOf(event.sensor()).posterOf(event).add(event));
    for (Event event : events) {
      senderOf(event.sensor()).posterOf(event).flush();
      if (terms.isTimed(event.atMillis())) {
        lateness.add(clock.millis() - event.atMillis());
      }
    }
  }

  private Sender senderOf(int sensor) {
    return Objects.requireNonNull(senders.get(sensor));
  }
}
