package repmesh.lab.bench.drive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import repmesh.lab.bench.recording.Latencies;
import repmesh.lab.bench.recording.Problems;
import repmesh.lab.bench.recording.Recording.Fate;
import repmesh.lab.bench.recording.Recording.Setback;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.central.Central.Reporter;
import repmesh.lab.traffic.Event;

/**
 * Carries one sensor's entries to a central service. It has one request out at a time, so batches
 * grow when the service is slow. Every wait still counts from when the entry was due.
 */
public final class CentralPoster {
  private static final int MOST_ENTRIES = 20_000;

  private final Reporter reporter;
  private final RunClock clock;
  private final RunTerms terms;
  private final Problems problems;

  /** No longer than the sensor's trace. */
  private final BlockingQueue<Event> waiting = new LinkedBlockingQueue<>();

  private final Latencies promptAcks = new Latencies();

  private final List<Setback> setbacks = new ArrayList<>();
  private long added;
  private volatile long verdictsSettled;
  private volatile long confirmationsSettled;

  public CentralPoster(Reporter reporter, RunClock clock, RunTerms terms, Problems problems) {
    this.reporter = reporter;
    this.clock = clock;
    this.terms = terms;
    this.problems = problems;
  }

  public void add(Event event) {
    added++;
    waiting.add(event);
  }

  /** For the thread that adds. */
  public boolean isIdle() {
    return verdictsSettled + confirmationsSettled == added;
  }

  /** Sends at the given phase of every period in which there is something, until interrupted. */
  public void run(long periodMillis, long phaseMillis) {
    var events = new ArrayList<Event>();
    try {
      while (true) {
        events.add(waiting.take());
        long periods = Math.ceilDiv(events.getFirst().atMillis() - phaseMillis, periodMillis);
        clock.sleepUntil(periods * periodMillis + phaseMillis);
        waiting.drainTo(events, MOST_ENTRIES);
        settle(events, post(events));
        events.clear();
      }
    } catch (InterruptedException | CancellationException _) {
      settle(events, Fate.UNKNOWN);
      settle(List.copyOf(waiting), Fate.REFUSED);
    }
  }

  /** Once it has stopped running. */
  public List<Setback> setbacks() {
    return setbacks;
  }

  public Latencies promptAcks() {
    return promptAcks;
  }

  private Fate post(List<Event> events) throws InterruptedException {
    try {
      reporter.post(events.stream().map(Event::entry).toList());
      return Fate.ACKNOWLEDGED;
    } catch (IOException e) {
      problems.add("a request failed: " + e.getMessage());
      return Fate.UNKNOWN;
    }
  }

  /** The judge numbers verdicts and confirmations apart. */
  private void settle(List<Event> events, Fate fate) {
    Map<Boolean, List<Event>> sorts =
        events.stream().collect(Collectors.partitioningBy(e -> e.entry().kind().isVerdict()));
    var verdicts = new Batch(verdictsSettled, sorts.getOrDefault(true, List.of()));
    var confirmations = new Batch(confirmationsSettled, sorts.getOrDefault(false, List.of()));
    note(verdicts, fate);
    note(confirmations, fate);
    verdictsSettled = verdicts.first + verdicts.events.size();
    confirmationsSettled = confirmations.first + confirmations.events.size();
  }

  private void note(Batch batch, Fate fate) {
    long nowMillis = clock.millis();
    if (batch.events.isEmpty()) {
      return;
    }
    if (fate != Fate.ACKNOWLEDGED || !batch.isPrompt(nowMillis)) {
      setbacks.add(batch.setback(fate, nowMillis));
    } else if (batch.isVerdicts()) {
      for (Event event : batch.events) {
        if (terms.isTimed(event.atMillis())) {
          promptAcks.add(nowMillis - event.atMillis());
        }
      }
    }
  }
}
