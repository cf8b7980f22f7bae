package repmesh.lab.sim;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import repmesh.lab.adversary.Pact;
import repmesh.lab.adversary.Trick;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/** Chooses the liars of a run: most often as many as there can be, all playing the same tricks. */
final class Liars {
  private static final int FLOOD_PER_SECOND = 300;

  /** In a larger mesh each liar floods less, since one process holds it all for every node. */
  private static final int FULL_FLOOD_SEATS = 128;

  private static final int FLOOD_MILLIS = 6_000;

  private static final List<Trick> EXTRA =
      List.copyOf(EnumSet.range(Trick.SHORT_DRIP, Trick.WEIGHTLESS));

  private final World world;
  private final RandomGenerator random;
  private final List<Trick> favoured;
  private final List<SimulatedMachine> candidates;
  private final SimulatedMachine victim;
  private final List<Trick> shared;
  private final boolean alike;

  /** Each of the {@code favoured} tricks is played more often than not. */
  Liars(World world, RandomGenerator random, List<Trick> favoured) {
    this.world = world;
    this.random = random;
    this.favoured = favoured;
    candidates = new ArrayList<>(world.seats());
    Collections.shuffle(candidates, random);
    victim = candidates.removeLast();
    shared = drawTricks();
    alike = random.nextInt(4) != 0;
  }

  /** Corrupts founders, before the first start. A conspiracy takes as many as there can be. */
  void recruit(Conspiracy conspiracy) {
    if (random.nextBoolean()) {
      moveFirst(world.witnessesOf(victim));
    } else if (random.nextBoolean()) {
      moveFirst(world.cellmatesOf(victim));
    }
    int most = Promises.mostLiars(world.seats().size());
    int count =
        random.nextInt(3) == 0 && conspiracy == Conspiracy.NONE ? random.nextInt(most + 1) : most;
    world.note("the liars' victim is " + victim);
    corrupt(candidates.subList(0, count), conspiracy.lastsMillis() + random.nextInt(6_000, 30_000));
  }

  /** As many founders as there can be, who only do what a script says. */
  void recruitToObey() {
    captureFor(List.of(), candidates.subList(0, Promises.mostLiars(world.seats().size())), 0);
  }

  /** The seats must be down. */
  void corrupt(List<SimulatedMachine> seats, int strikeAfterMillis) {
    Pact pact = pact(strikeAfterMillis);
    seats.forEach(liar -> liar.corrupt(withAnExtra(alike ? shared : drawTricks(), pact), pact));
  }

  /** Half the pacts have one. Their time picks it, so a seed keeps all its other draws. */
  private static List<Trick> withAnExtra(List<Trick> tricks, Pact pact) {
    int index = Math.floorMod(HashCommon.mix(pact.strikeMillis()), 2 * EXTRA.size());
    return Stream.concat(tricks.stream(), EXTRA.stream().skip(index).limit(1)).toList();
  }

  private Pact pact(int strikeAfterMillis) {
    return new Pact(
        victim.number(),
        World.EPOCH_MILLIS + world.nowMillis() + strikeAfterMillis,
        FLOOD_PER_SECOND / Math.ceilDiv(world.seats().size(), FULL_FLOOD_SEATS),
        FLOOD_MILLIS);
  }

  /** A seat that has been honest has a past that is worth rewriting. It must be down. */
  void capture(SimulatedMachine seat, int strikeAfterMillis) {
    var tricks = new ArrayList<>(alike ? shared : drawTricks());
    if (random.nextBoolean() && !tricks.contains(Trick.REWRITE_PAST)) {
      tricks.add(Trick.REWRITE_PAST);
    }
    seat.corrupt(tricks, pact(strikeAfterMillis));
  }

  /** The seat must be down. */
  void rewritePastOf(SimulatedMachine seat, int strikeAfterMillis) {
    seat.corrupt(List.of(Trick.REWRITE_PAST), pact(strikeAfterMillis));
  }

  /** They play those tricks and obey orders, and do nothing else. */
  void captureFor(List<Trick> tricks, List<SimulatedMachine> seats, int strikeAfterMillis) {
    world.adversary().keepToTricks();
    seats.forEach(seat -> seat.corrupt(tricks, pact(strikeAfterMillis)));
  }

  SimulatedMachine victim() {
    return victim;
  }

  /** Liars are any nodes that the attacker likes, and it likes those that the victim relies on. */
  private void moveFirst(List<SimulatedMachine> liked) {
    for (SimulatedMachine seat : liked) {
      if (candidates.remove(seat)) {
        candidates.addFirst(seat);
      }
    }
  }

  private List<Trick> drawTricks() {
    var all = new ArrayList<>(EnumSet.complementOf(EnumSet.copyOf(EXTRA)));
    Collections.shuffle(all, random);
    var tricks = new ArrayList<>(all.subList(0, random.nextInt(1, 6)));
    for (Trick trick : favoured) {
      if (random.nextInt(4) != 0 && !tricks.contains(trick)) {
        tricks.add(trick);
      }
    }
    return List.copyOf(tricks);
  }
}
