package repmesh.lab.bench.drive;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import repmesh.lab.bench.recording.Latencies;
import repmesh.lab.bench.recording.Problems;
import repmesh.lab.bench.recording.Recording.Setback;
import repmesh.lab.bench.recording.RunTerms;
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
      Sensor sensor,
      EventLoop loop,
      Queue<Event> inbox,
      Poster verdicts,
      Poster confirmations,
      Receipts receipts) {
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
  private final RunTerms terms;
  private final Map<Integer, Sender> senders = new HashMap<>();
  private final Map<EventLoop, Queue<Event>> inboxes = new HashMap<>();
  private final Latencies promptAcks = new Latencies();
  private final Latencies lateness = new Latencies();

  Load(
      List<Sensor> sensors,
      EventLoopGroup loops,
      RunClock clock,
      RunTerms terms,
      Problems problems) {
    this.clock = clock;
    this.terms = terms;
    for (Sensor sensor : sensors) {
      // A guest's answers are held against no promise, and must not pad the seats' figures.
      var receipts =
          sensor.isSeat()
              ? new Receipts(clock, terms, promptAcks, problems)
              : new Receipts(clock, terms, new Latencies(), new Problems());
      EventLoop loop = loops.next();
      var sender =
          new Sender(
              sensor,
              loop,
              inboxes.computeIfAbsent(loop, _ -> new ConcurrentLinkedQueue<>()),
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
  void play(Iterator<Event> events, Consumer<Event> onEvent) {
    long tickMillis = Long.MIN_VALUE;
    while (events.hasNext()) {
      Event event = events.next();
      if (event.atMillis() > tickMillis) {
        wakeLoops();
        clock.sleepUntil(Math.ceilDiv(event.atMillis(), TICK_MILLIS) * TICK_MILLIS);
        // A driver that is behind sends all that is due at once, and so catches up.
        tickMillis = Math.max(event.atMillis(), clock.millis() - 1);
      }
      onEvent.accept(event);
      senderOf(event.sensor()).inbox().add(event);
    }
    wakeLoops();
  }

  /** Waits for the last answers, a liar's only briefly, and then gives up what is left. */
  void drain(long limitMillis) {
    clock.await(() -> areIdle(Sensor::isHonest), limitMillis);
    clock.await(() -> areIdle(Sensor::isSeat), Setback.PROMPT_MILLIS);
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

  private boolean areIdle(Predicate<Sensor> which) {
    return senders.values().stream()
        .filter(sender -> which.test(sender.sensor()))
        .allMatch(sender -> sender.loop().submit(sender::isIdle).syncUninterruptibly().getNow());
  }

  private void wakeLoops() {
    inboxes.forEach((loop, inbox) -> loop.execute(() -> send(inbox)));
  }

  private void send(Queue<Event> inbox) {
    var events = new ArrayList<Event>();
    for (Event event = inbox.poll(); event != null; event = inbox.poll()) {
      events.add(event);
    }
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
