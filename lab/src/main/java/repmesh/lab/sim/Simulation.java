package repmesh.lab.sim;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import repmesh.lab.sim.check.Invariant;
import repmesh.lab.sim.check.Violation;
import repmesh.lab.sim.world.EventLog;
import repmesh.lab.sim.world.Timeline;

/** Runs seeds, each with {@code nodes} founding seats, or with a number drawn from the seed. */
public record Simulation(Scenario scenario, OptionalInt nodes, EventLog trace, Watchdog watchdog) {

  public Simulation(Scenario scenario, OptionalInt nodes, EventLog trace) {
    this(scenario, nodes, trace, Watchdog.USUAL);
  }

  /** Runs on every core. Threads take seeds one by one, since some take far longer than others. */
  public List<SeedResult> runAll(Seeds seeds, Consumer<SeedResult> afterEach) {
    try (var threads = Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      var runs =
          LongStream.rangeClosed(seeds.first(), seeds.last())
              .mapToObj(seed -> CompletableFuture.supplyAsync(() -> run(seed), threads))
              .map(run -> run.whenComplete((result, _) -> afterEach.accept(result)))
              .toList();
      return runs.stream().map(CompletableFuture::join).toList();
    }
  }

  public SeedResult run(long seed) {
    var random = new SplittableRandom(seed);
    Plan plan = Plan.draw(random.split(), nodes, scenario);
    SeedRun run = SeedRun.of(plan, random, trace);
    SeedResult.Failure failure = null;
    try {
      watchdog.watch(() -> play(scenario.forSeed(seed), run));
    } catch (Violation e) {
      failure = new SeedResult.Failure(e.invariant(), String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      String where = Arrays.stream(e.getStackTrace()).limit(3).toList().toString();
      failure = new SeedResult.Failure(Invariant.NO_NODE_THROWS, e + " at " + where);
    }
    Timeline timeline = run.world().timeline();
    return new SeedResult(
        seed,
        plan.sites().size(),
        run.faults().size(),
        run.clients().requests().stream().filter(it -> it.acknowledgement() != null).count(),
        timeline.nowMillis(),
        timeline.events(),
        timeline.digest(),
        run.figures(),
        failure);
  }

  private static void play(Scenario scenario, SeedRun run) {
    Runnable middle = scenario.prepare(run);
    run.start();
    middle.run();
    run.converge();
    run.epilogues().forEach(Runnable::run);
  }
}
