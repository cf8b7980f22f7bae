package repmesh.lab.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.custody.Outcome;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.sync.Condition;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Physics;
import repmesh.lab.sim.world.Trace;
import repmesh.lab.sim.world.World;

/** A simulated mesh that has started, and the few things that a client can do with it. */
record RunningMesh(World world) {
  static RunningMesh of(int seats) {
    return of(seats, Trace.NONE);
  }

  static RunningMesh of(int seats, Trace trace) {
    var world =
        new World(
            IntStream.range(0, seats).map(seat -> seat % 4).boxed().toList(),
            Rules.DEFAULT,
            new Physics(60, 5, 5, 50, false),
            new SplittableRandom(1),
            trace);
    world.members().forEach(Machine::start);
    world.timeline().runFor(6_000);
    return new RunningMesh(world);
  }

  Machine machine(int number) {
    return world.machine(number);
  }

  List<Machine> machines(int from, int to) {
    return IntStream.range(from, to).mapToObj(world::machine).toList();
  }

  void runFor(long millis) {
    world.timeline().runFor(millis);
  }

  static void restart(Machine machine) {
    machine.kill();
    machine.start();
  }

  static void accuse(List<Machine> accusers, Prefix prefix) {
    var verdict = new Entry(Kind.ATTACK, prefix, Category.SCAN, 100);
    accusers.forEach(it -> it.call(node -> node.post(List.of(verdict), null, _ -> {})));
  }

  /** Waits for the answer. */
  Outcome post(Machine author, Entry entry, @Nullable String key) {
    var outcomes = new ArrayList<Outcome>();
    author.call(node -> node.post(List.of(entry), key, outcomes::add));
    world.timeline().runUntil(() -> !outcomes.isEmpty(), 6_000);
    return outcomes.getFirst();
  }

  static boolean isFresh(Machine machine) {
    return machine.node().condition() == Condition.FRESH;
  }

  /** All that can be asked of a node in a bare majority: it decides as ever, and says stale. */
  static boolean keepsUpButSaysStale(Machine machine) {
    return machine.node().condition() == Condition.STALE && machine.keepsUp();
  }

  static boolean blocks(Machine machine, Prefix prefix) {
    return machine.node().blocks().stream().anyMatch(block -> block.prefix().equals(prefix));
  }
}
