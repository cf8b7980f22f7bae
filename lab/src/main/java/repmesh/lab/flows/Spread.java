package repmesh.lab.flows;

import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import repmesh.core.decision.EarlyRule;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.lab.sim.world.EventLog;
import repmesh.lab.sim.world.Physics;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;
import repmesh.node.seam.Core;

/**
 * Plays a {@link SpreadScript} against real cores on simulated time. Each site has a seat with a
 * sensor. One in ten also has a seat that lies, and keeps its weight, since nobody confirms
 * anything. One more seat has no sensor, and shows what the early tier would block.
 */
public final class Spread {
  /** A flood's 0.6, at one of a site's two seats. */
  private static final EarlyRule EARLY = new EarlyRule(3, 0.3, 120_000, 1_000);

  private Spread() {}

  public static SpreadReport run(
      int siteCount, int staySeconds, long seed, Consumer<String> progress) {
    var random = new SplittableRandom(seed);
    List<Stay> stays = new SpreadScript(siteCount, staySeconds, random.split()).stays();
    int liars = Math.max(SpreadScript.FIRST_SITES, siteCount / 10);
    World world = start(siteCount, siteCount + liars + 1, random.split());
    List<Prefix> smeared =
        stays.stream()
            .filter(stay -> stay.truth().isSmeared())
            .map(Stay::prefix)
            .distinct()
            .toList();
    List<Entry> lies =
        smeared.stream().map(prefix -> new Entry(Kind.ATTACK, prefix, Category.SCAN, 100)).toList();
    for (int liar = 0; liar < liars; liar++) {
      world.machine(siteCount + liar).ask(core -> core.post(lies, null, _ -> {}));
    }
    List<SpreadSite> sites =
        IntStream.range(0, siteCount)
            .mapToObj(site ->
                new SpreadSite(
                    world.machine(site),
                    stays.stream().filter(stay -> stay.place().site() == site).toList(),
                    random.split()))
            .toList();
    Core early = world.members().getLast().core();
    var unseen = new TreeSet<Prefix>();
    int endMillis = stays.stream().mapToInt(Stay::endMillis).max().orElseThrow();
    for (int nowMillis = 0; nowMillis < endMillis; nowMillis += Stay.STEP_MILLIS) {
      for (SpreadSite site : sites) {
        site.play(nowMillis, prefix -> early.decide(prefix).state() == State.EARLY);
      }
      long wallMillis = World.EPOCH_MILLIS + nowMillis;
      sites.parallelStream().forEach(site -> site.read(wallMillis));
      sites.forEach(site -> site.report(wallMillis));
      world.timeline().runFor(Stay.STEP_MILLIS);
      if (nowMillis % 5_000 == 0) {
        sites.forEach(site -> smeared.stream().filter(site::actsUnseenOn).forEach(unseen::add));
      }
      if (nowMillis % 60_000 == 0) {
        progress.accept("%d of %d simulated seconds".formatted(nowMillis / 1000, endMillis / 1000));
      }
    }
    long records = sites.stream().mapToLong(SpreadSite::records).sum();
    return SpreadReport.of(siteCount, liars, records, stays, unseen.size());
  }

  private static World start(int sites, int seatCount, SplittableRandom random) {
    List<Integer> seats = IntStream.range(0, seatCount).mapToObj(seat -> seat % sites).toList();
    var world = new World(seats, Rules.DEFAULT, Physics.TYPICAL, random, EventLog.NONE);
    world.members().forEach(SimulatedMachine::start);
    if (!world
        .timeline()
        .runUntil(
            () ->
                world.members().stream()
                    .allMatch(node -> node.saysFresh() && node.core().unreadyReason() == null),
            60_000)) {
      throw new IllegalStateException("the simulated mesh did not start");
    }
    world.members().getLast().meshCore().decisions().blockEarly(EARLY);
    return world;
  }
}
