package repmesh.sensor;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.detect.Detectors;
import repmesh.sensor.detect.Networks;
import repmesh.sensor.detect.SecondLook;
import repmesh.sensor.report.Liveness;
import repmesh.sensor.report.NodeApi;
import repmesh.sensor.report.NodeFollower;
import repmesh.sensor.report.Outlet;

/** One source's way to a node: records, sightings, findings, entries. One thread runs it. */
public final class SensorPipeline {
  private static final Duration TICK = Duration.ofMillis(50);

  /** How long a sensor whose log has ended waits for the node to answer anything. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** And how long for the node to say which of its traces are watched. */
  private static final Duration ASKING = Duration.ofSeconds(5);

  private final Detectors detectors;
  private final Networks networks;
  private final Consumer<String> notes;
  private final Outlet outlet;
  private @Nullable Liveness liveness;
  private @Nullable NodeFollower policySource;

  /** What the detectors spared when entries last went out. */
  private List<Prefix> spared = List.of();

  private Map<String, Long> sparedUntilMillis = Map.of();

  /** Those of another run, whose sources are not known. */
  private boolean hasEarlierEntries;

  private boolean isHolding = true;
  private long verdicts;
  private long secondLooks;
  private long confirmations;
  private volatile boolean isStopping;

  private final class KnownLifts implements Outlet.Lifts {
    @Override
    public boolean voids(Prefix prefix, Category category, long madeMillis) {
      return detectors.isLifted(prefix, category, madeMillis);
    }

    @Override
    public boolean areAllKnown() {
      return detectors.endedBlocks().areAllKnown();
    }
  }

  /** {@code notes} takes lines for the operator. */
  public SensorPipeline(Networks networks, Outlet outlet, Consumer<String> notes) {
    this.outlet = outlet;
    detectors = new Detectors(networks);
    this.networks = networks;
    this.notes = notes;
    detectors.tellOverflows(new Caveats(notes));
    detectors.recall(outlet.keepToldTimes(detectors::toldTimes));
    outlet.heed(new KnownLifts());
  }

  /** For a sensor that is to run for good, and so should be missed when it stops. */
  public void announce(Liveness liveness) {
    this.liveness = liveness;
  }

  /** Keeps the records behind each entry there. */
  public void keepSources(SourceLog log) {
    detectors.tellCauses(log);
  }

  /** Reads to the end with no node, whatever the records' age. */
  public Figures dryRun(RecordSource source) throws IOException, InterruptedException {
    return figures(read(source, () -> Long.MIN_VALUE));
  }

  /** Reads to the end, and then waits for acknowledgements for as long as they keep coming. */
  public Figures run(RecordSource source, NodeApi node, boolean takesSecondLook)
      throws IOException, InterruptedException {
    SecondLook secondLook = takesSecondLook ? detectors.secondLook() : null;
    // They may have been removed. So wider ones wait for the node, and then drop what is held.
    spared = outlet.spared().stream().filter(networks::isPartOfAPrefix).toList();
    detectors.spare(spared);
    detectors.recallSpared(outlet.sparedLately());
    detectors.begin(source.sampling(), System.currentTimeMillis());
    hasEarlierEntries = outlet.waiting() > 0;
    try (var follower =
        new NodeFollower(
            node,
            secondLook,
            detectors.suspicions(),
            detectors.vouching(),
            detectors.endedBlocks(),
            detectors::spare)) {
      outlet.holdForPolicy();
      policySource = follower;
      followPolicy();
      Input.Counts counts =
          read(source, () -> System.currentTimeMillis() - Detectors.WINDOW_MILLIS);
      finish(secondLook);
      return figures(counts);
    }
  }

  /** Makes the run return soon. Any thread may call it. */
  public void stop() {
    isStopping = true;
  }

  private Input.Counts read(RecordSource source, LongSupplier oldestMillis)
      throws IOException, InterruptedException {
    try (Input input = Input.open(source, networks, detectors, outlet.bookmark(), notes)) {
      while (!input.isAtEnd() && !isStopping) {
        while (!outlet.hasRoom() && !isStopping) {
          Thread.sleep(TICK);
          tick();
        }
        Input.Found found = input.poll(TICK, oldestMillis);
        if (found != null) {
          count(found.entries());
          outlet.add(found.entries(), found.after());
        }
        if (liveness != null) {
          liveness.tick(input.counts().timelyRecords());
          outlet.reportAs(liveness.reporter());
          detectors.reportAs(liveness.reporter(), System.currentTimeMillis());
        }
        if (detectors.takeUnsavedTimes()) {
          outlet.toldTimesChanged();
        }
        tick();
      }
      return input.counts();
    }
  }

  private void finish(@Nullable SecondLook secondLook) throws IOException, InterruptedException {
    long endedNanos = System.nanoTime();
    long progressNanos = endedNanos;
    while (!isStopping && System.nanoTime() - progressNanos < PATIENCE.toNanos()) {
      boolean isAsking =
          secondLook != null
              && secondLook.hasQuestions()
              && System.nanoTime() - endedNanos < ASKING.toNanos();
      int before = outlet.waiting();
      tick();
      if (!isAsking && outlet.waiting() == 0) {
        return;
      }
      progressNanos = outlet.waiting() < before ? System.nanoTime() : progressNanos;
      Thread.sleep(TICK);
    }
  }

  private void followPolicy() throws IOException {
    if (policySource == null) {
      return;
    }
    List<Prefix> allowed = policySource.allowedByPolicy();
    if (allowed == null) {
      outlet.holdForPolicy();
    } else if (isHolding
        || !allowed.equals(spared)
        || !policySource.allowedUntilMillis().equals(sparedUntilMillis)) {
      var news = new TreeSet<>(allowed);
      spared.forEach(news::remove);
      Allowlist all = Networks.withTheirSixToFour(news);
      Allowlist weighed = detectors.unchecked().takeWithin(all);
      Allowlist unheeded = hasEarlierEntries ? all : weighed;
      sparedUntilMillis = policySource.allowedUntilMillis();
      outlet.release(allowed, sparedUntilMillis, unheeded, System.currentTimeMillis());
      if (isHolding) {
        detectors.forgetTold(unheeded);
      }
      spared = allowed;
    }
    isHolding = allowed == null;
  }

  private void tick() throws IOException {
    followPolicy();
    long nowMillis = System.currentTimeMillis();
    if (outlet.hasRoom()) {
      long before = verdicts;
      List<Entry> answers = detectors.answerTheMesh(nowMillis);
      count(answers);
      outlet.addAnswers(answers);
      secondLooks += verdicts - before;
    }
    outlet.tick(nowMillis);
  }

  private void count(List<Entry> entries) {
    long more = entries.stream().filter(entry -> entry.kind().isVerdict()).count();
    verdicts += more;
    confirmations += entries.size() - more;
  }

  private Figures figures(Input.Counts counts) {
    return new Figures(
        counts.records(),
        counts.badLines(),
        counts.oldRecords(),
        verdicts,
        secondLooks,
        confirmations,
        outlet.dropped(),
        outlet.waiting(),
        counts.losses());
  }
}
