package repmesh.lab.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.adversary.Bridge;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork.Way;
import repmesh.lab.sim.world.World;

/**
 * Liars bridge three sides of a cut, or up to six. Each side has a part of a quorum, and the liars
 * keep it from one other side only. So every part can be acknowledged, and no node has them all.
 */
final class RingScript {
  private static final int MOST_SIDES = 6;

  private final SeedRun run;
  private final World world;
  private final RandomGenerator random;

  RingScript(SeedRun run) {
    this.run = run;
    world = run.world();
    random = run.random().split();
  }

  void splitAQuorum() {
    List<SimulatedMachine> liars = world.seats().stream().filter(it -> !it.isHonest()).toList();
    if (liars.isEmpty()) {
      return;
    }
    // Other pages that are kept back would give the cut away.
    run.stories().stop();
    pass(5_000, 12_000);
    List<List<SimulatedMachine>> sides = drawSides();
    Runnable heal = part(sides);
    pass(0, 4_000);
    Prefix prefix = run.stories().newPrefix();
    int part =
        (int) Math.ceil(ScriptSeats.BARE * Entry.CERTAIN * world.seats().size() / sides.size());
    sides.forEach(side -> run.stories().tellNow(side, Kind.ATTACK, prefix, part));
    pass(3_000, 8_000);
    if (random.nextInt(4) != 0) {
      Runnable speakAgain = world.network().cut(liars, Way.BOTH);
      run.inject("the liars carry nothing", () -> {});
      pass(5_000, 25_000);
      speakAgain.run();
    }
    pass(15_000, 25_000);
    heal.run();
  }

  /** Guests come last on each side, so they accuse only once its seats have. */
  private List<List<SimulatedMachine>> drawSides() {
    var honest = new ArrayList<>(world.honestMembers());
    Collections.shuffle(honest, random);
    honest.sort((one, other) -> Boolean.compare(one.isGuest(), other.isGuest()));
    int most = Math.clamp(honest.size(), 3, MOST_SIDES);
    int count = random.nextBoolean() ? 3 : random.nextInt(3, most + 1);
    return IntStream.range(0, count)
        .mapToObj(side ->
            IntStream.iterate(side, at -> at < honest.size(), at -> at + count)
                .mapToObj(honest::get)
                .toList())
        .toList();
  }

  private Runnable part(List<List<SimulatedMachine>> sides) {
    return ScriptSeats.part(
        run, sides, sideOf -> new Bridge(sideOf, Bridge.Load.CERTIFICATES, false, sides.size()));
  }

  private void pass(int leastMillis, int mostMillis) {
    run.referee().worldChanged();
    world.timeline().runFor(random.nextInt(leastMillis, mostMillis + 1));
  }
}
