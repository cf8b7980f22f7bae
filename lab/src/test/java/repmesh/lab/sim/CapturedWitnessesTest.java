package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.CustodyTest.post;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.custody.Outcome;
import repmesh.core.roster.Cells;
import repmesh.lab.hostile.Pact;
import repmesh.lab.hostile.Trick;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Network.Way;
import repmesh.lab.sim.world.World;

/** The liars are most of one log's witnesses. */
class CapturedWitnessesTest {
  @ParameterizedTest
  @ValueSource(ints = {40, 100})
  void anAuthorThatHearsOnlyLiarsAcknowledgesNothing(int seats) {
    World world = CustodyTest.unstarted(seats);
    Machine author = world.machine(0);
    List<Machine> liars = heaviestWitnesses(world, author, (seats - 1) / 5);
    start(world, liars, Trick.STORE_NOTHING);
    assertThat(post(world, author)).isEqualTo(new Outcome.Acknowledged(1, 1));

    Runnable heal =
        world.network().cut(Stream.concat(Stream.of(author), liars.stream()).toList(), Way.BOTH);
    assertThat(post(world, author)).isInstanceOf(Outcome.NotDurable.class);

    heal.run();
    world.timeline().runFor(3_000);
    assertThat(post(world, author)).isEqualTo(new Outcome.Acknowledged(3, 3));
  }

  @Test
  void aWipedAuthorKnowsARetryThoughItsWitnessesKeepItsHeartbeatsFromIt() {
    World world = CustodyTest.unstarted(100);
    Machine author = world.machine(0);
    start(world, world.witnessesOf(author), Trick.ECLIPSE);
    assertThat(post(world, author, "first")).isEqualTo(new Outcome.Acknowledged(1, 1));
    world.timeline().runFor(3_000);

    author.kill();
    author.disk().damage(1);
    author.start();
    world.timeline().runFor(10_000);

    assertThat(post(world, author, "first")).isEqualTo(new Outcome.Acknowledged(1, 1));
    assertThat(post(world, author, "second")).isEqualTo(new Outcome.Acknowledged(2, 2));
  }

  private static void start(World world, List<Machine> liars, Trick trick) {
    var pact = new Pact(0, World.EPOCH_MILLIS, 0, 0, world.rules().memoryMillis());
    liars.forEach(liar -> liar.corrupt(List.of(trick), pact));
    world.members().forEach(Machine::start);
    world.timeline().runFor(4_000);
  }

  private static List<Machine> heaviestWitnesses(World world, Machine author, int count) {
    Cells cells = world.cells();
    return IntStream.range(0, cells.count())
        .boxed()
        .filter(cell -> !cells.members(cell).contains(author.number()))
        .sorted(Comparator.comparingInt(cell -> -cells.members(cell).size()))
        .limit(count)
        .map(cell -> world.machine(cells.witness(cell, author.number())))
        .toList();
  }
}
