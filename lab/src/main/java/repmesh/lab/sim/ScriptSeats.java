package repmesh.lab.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.adversary.Bridge;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/**
 * As many liars as there can be, the honest seats in a drawn order, and what a script has them do.
 */
final class ScriptSeats {
  /** A share of the seats that is only just a quorum. */
  static final double BARE = 0.212;

  private final SeedRun run;
  private final World world;
  private final List<SimulatedMachine> honest;
  private final List<SimulatedMachine> liars;

  /** Comes before the first start. */
  ScriptSeats(SeedRun run) {
    this.run = run;
    world = run.world();
    new Liars(world, run.random().split(), List.of()).recruit(Conspiracy.OLD_CLEARS);
    honest = new ArrayList<>(world.honestMembers());
    Collections.shuffle(honest, run.random());
    liars = world.seats().stream().filter(seat -> !seat.isHonest()).toList();
  }

  List<SimulatedMachine> honest() {
    return honest;
  }

  List<SimulatedMachine> liars() {
    return liars;
  }

  /** How many honest seats can be away, and leave a wide majority of honest ones. */
  int spare() {
    return honest.size() - wide();
  }

  int wide() {
    return (world.seats().size() + liars.size()) / 2 + 1;
  }

  /** The first of the sensors post until their confidences add up to a share of the seats. */
  void tell(List<SimulatedMachine> sensors, Kind kind, Prefix prefix, double share) {
    run.stories()
        .tellNow(
            sensors, kind, prefix, (int) Math.ceil(share * Entry.CERTAIN * world.seats().size()));
  }

  Prefix attack(List<SimulatedMachine> sensors, double share) {
    Prefix prefix = run.stories().newPrefix();
    world.note("the script accuses " + prefix);
    tell(sensors, Kind.ATTACK, prefix, share);
    return prefix;
  }

  /** The seat accuses 100 innocent prefixes, and the other honest ones confirm them benign. */
  void sink(SimulatedMachine debtor) {
    List<Prefix> innocents = Stream.generate(run.stories()::newPrefix).limit(100).toList();
    run.clients()
        .post(
            debtor,
            innocents.stream().map(it -> new Entry(Kind.ATTACK, it, Category.SCAN, 50)).toList());
    pass(3_000, 3_000);
    List<Entry> corrections = innocents.stream().map(it -> Entry.confirmation(it, false)).toList();
    honest.stream()
        .filter(it -> !it.equals(debtor))
        .forEach(it -> run.clients().post(it, corrections));
  }

  /** Parts the sides, which the liars all still reach, and returns what joins them again. */
  Runnable bridge(List<List<SimulatedMachine>> sides, Bridge.Load load, boolean isOneWay) {
    return part(run, sides, sideOf -> new Bridge(sideOf, load, isOneWay));
  }

  /** The same, with any bridge over the side of each seat. */
  static Runnable part(
      SeedRun run,
      List<List<SimulatedMachine>> sides,
      Function<Map<Integer, Integer>, Bridge> bridge) {
    World world = run.world();
    var sideOf = new TreeMap<Integer, Integer>();
    var cures = new ArrayList<Runnable>(List.of(world.adversary()::desist));
    for (int side = 0; side < sides.size(); side++) {
      for (SimulatedMachine seat : sides.get(side)) {
        sideOf.put(seat.number(), side);
      }
      for (List<SimulatedMachine> other : sides.subList(0, side)) {
        cures.add(world.network().separate(sides.get(side), other));
      }
    }
    run.inject("part " + sides, () -> world.adversary().bridge(bridge.apply(sideOf)));
    return () -> run.inject("join " + sides, () -> cures.forEach(Runnable::run));
  }

  void losePower(List<SimulatedMachine> seats) {
    run.inject("lose power at " + seats, () -> seats.forEach(SimulatedMachine::losePower));
  }

  /** All at once, or over up to 12 s. */
  void start(List<SimulatedMachine> seats) {
    int gapMillis = run.random().nextBoolean() ? 0 : 12_000 / Math.max(1, seats.size());
    for (SimulatedMachine seat : seats) {
      seat.start();
      pass(0, gapMillis);
    }
  }

  void pass(long leastMillis, long mostMillis) {
    run.referee().worldChanged();
    world.timeline().runFor(run.random().nextLong(leastMillis, mostMillis + 1));
  }
}
