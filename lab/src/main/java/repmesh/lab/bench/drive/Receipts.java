package repmesh.lab.bench.drive;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import repmesh.lab.bench.recording.Latencies;
import repmesh.lab.bench.recording.Problems;
import repmesh.lab.bench.recording.Recording.Fate;
import repmesh.lab.bench.recording.Recording.Setback;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.cluster.Api.Receipt;
import repmesh.lab.traffic.Event;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** How one sensor's requests ended. Written by its event loop, and read once that has stopped. */
final class Receipts {
  private static final int SAMPLES = 2;
  private static final int MOST_FAILURES = 8;

  /** An acknowledged request, to be looked up in the logs. */
  record Sample(Receipt receipt, List<Event> events) {}

  /** A few of many, each as likely as any other. */
  private final class Reservoir {
    final List<Sample> kept = new ArrayList<>();
    long offered;

    void offer(Sample sample) {
      long place = random.nextLong(++offered);
      if (kept.size() < SAMPLES) {
        kept.add(sample);
      } else if (place < SAMPLES) {
        kept.set((int) place, sample);
      }
    }
  }

  private final RunClock clock;
  private final RunTerms terms;
  private final Latencies promptAcks;
  private final Problems problems;
  private final SplittableRandom random = new SplittableRandom();
  private final List<Setback> setbacks = new ArrayList<>();

  // Retries are rare and the likeliest to go wrong, so they are sampled by themselves.
  private final Reservoir prompt = new Reservoir();
  private final Reservoir retried = new Reservoir();

  private final List<Sample> lastBeforeFailures = new ArrayList<>();
  private @Nullable Sample latest;
  private long acknowledged;
  private long mayBeLogged;
  private long highestSeq;

  Receipts(RunClock clock, RunTerms terms, Latencies promptAcks, Problems problems) {
    this.clock = clock;
    this.terms = terms;
    this.promptAcks = promptAcks;
    this.problems = problems;
  }

  void acknowledged(Batch batch, String body) {
    long nowMillis = clock.millis();
    if (!batch.isPrompt(nowMillis)) {
      setbacks.add(batch.setback(batch.throttled ? Fate.THROTTLED : Fate.ACKNOWLEDGED, nowMillis));
    } else if (batch.isVerdicts()) {
      for (Event event : batch.events) {
        if (terms.isTimed(event.atMillis())) {
          promptAcks.add(nowMillis - event.atMillis());
        }
      }
    }
    acknowledged += batch.events.size();
    try {
      Receipt receipt = Receipt.of(JsonMapper.shared().readTree(body));
      highestSeq = Math.max(highestSeq, receipt.lastSeq());
      sample(batch, new Sample(receipt, batch.events));
      if (receipt.lastSeq() - receipt.firstSeq() + 1 == batch.events.size()) {
        return;
      }
    } catch (JacksonException _) {
      // Reported below, like any other receipt that does not fit.
    }
    problems.add(
        "sensor-%d acknowledged %d entries with %s"
            .formatted(batch.sensor(), batch.events.size(), body));
  }

  /** The driver sends nothing that deserves a 4xx other than 429. */
  void rejected(Batch batch, int status, String body) {
    problems.add("sensor-%d answered %d: %s".formatted(batch.sensor(), status, body));
    givenUp(batch);
  }

  void givenUp(Batch batch) {
    mayBeLogged += batch.mayBeLogged ? batch.events.size() : 0;
    setbacks.add(batch.setback(batch.mayBeLogged ? Fate.UNKNOWN : Fate.REFUSED, clock.millis()));
  }

  /** Of a log that nobody else wrote to: whether it is as long as what was posted once makes it. */
  boolean addUp() {
    return highestSeq >= acknowledged && highestSeq <= acknowledged + mayBeLogged;
  }

  List<Setback> setbacks() {
    return setbacks;
  }

  /** The last verdicts that were acknowledged before the node failed a request, of late. */
  List<Sample> lastBeforeFailures() {
    return lastBeforeFailures;
  }

  private void sample(Batch batch, Sample sample) {
    (batch.failed ? retried : prompt).offer(sample);
    if (!batch.isVerdicts()) {
      return;
    }
    if (batch.failed && latest != null) {
      lastBeforeFailures.add(latest);
      if (lastBeforeFailures.size() > MOST_FAILURES) {
        lastBeforeFailures.removeFirst();
      }
    }
    latest = batch.failed ? null : sample;
  }

  List<Sample> samples() {
    var samples = new ArrayList<>(retried.kept);
    samples.addAll(prompt.kept);
    return samples;
  }
}
