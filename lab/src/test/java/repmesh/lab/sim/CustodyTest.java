package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import repmesh.core.custody.Outcome;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.shelf.Vault;
import repmesh.core.sync.Condition;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Network.Way;
import repmesh.lab.sim.world.Physics;
import repmesh.lab.sim.world.Trace;
import repmesh.lab.sim.world.World;

/** Faults that are aimed too precisely for a seed to draw them often. */
class CustodyTest {
  static final List<Entry> VERDICT =
      List.of(new Entry(Kind.ATTACK, Prefix.parse("198.51.100.0/24"), Category.SCAN, 80));

  @Test
  void aSponsorThatLosesPowerAsItAnswersRemembersItsGuest() {
    World world = started(3);
    Machine sponsor = world.machine(0);
    for (int guests = 1; guests <= 8; guests++) {
      Runnable heal = world.network().cut(List.of(sponsor), Way.OUT);
      world.addGuest(sponsor);
      sponsor.losePower();
      sponsor.start();

      assertThat(sponsor.node().directory().invitations()).hasSize(guests);
      heal.run();
      world.timeline().runFor(5_000);
    }
  }

  @Test
  void aWipedNodeFindsItsLastPageAtSeatsThatItsRosterFileLacks() {
    World world = started(3);
    Machine author = world.machine(0);
    List<Machine> added = IntStream.range(0, 4).mapToObj(_ -> world.addSeat(0)).toList();
    added.forEach(Machine::start);
    author.call(node -> node.enrol(world.roster(), _ -> {}));
    world.timeline().runFor(8_000);
    List<Machine> founders = List.of(world.machine(1), world.machine(2));
    founders.forEach(Machine::kill);
    Outcome first = post(world, author);

    author.losePower();
    author.disk().damage(1);
    added.forEach(Machine::pause);
    founders.forEach(Machine::start);
    author.start();
    world.timeline().runFor(10_000);
    assertThat(author.node().status().writable()).isFalse();
    added.forEach(Machine::resume);
    world.timeline().runFor(10_000);

    assertThat(List.of(first, post(world, author)))
        .containsExactly(new Outcome.Acknowledged(1, 1), new Outcome.Acknowledged(2, 2));
  }

  @Test
  void aWipedNodeWhoseRosterFileNamesNoPeerAnyMoreWritesNothingUntilItIsHandedTheRoster() {
    World world = started(3);
    Machine author = world.machine(0);
    for (Machine peer : List.of(world.machine(1), world.machine(2))) {
      peer.kill();
      world.rotateKey(peer).start();
      author.call(node -> node.enrol(world.roster(), _ -> {}));
      world.timeline().runFor(10_000);
    }
    assertThat(post(world, author)).isEqualTo(new Outcome.Acknowledged(1, 1));

    author.losePower();
    author.disk().damage(1);
    author.start();
    assertThat(
            world
                .timeline()
                .runUntil(
                    () ->
                        author.node().status().writable()
                            || author.node().condition() == Condition.FRESH,
                    60_000))
        .isFalse();

    author.call(node -> node.enrol(world.roster(), _ -> {}));
    assertThat(post(world, author)).isEqualTo(new Outcome.Acknowledged(2, 2));
  }

  @Test
  void anIslandWithAMemberInMostCellsSoonStopsAcknowledging() {
    World world = started(32);
    Cells cells = new Directory(world.roster().roster()).cells();
    List<Machine> island =
        IntStream.rangeClosed(0, cells.count() / 2)
            .mapToObj(cell -> world.machine(cells.members(cell).getInt(0)))
            .toList();

    Runnable heal = world.network().cut(island, Way.BOTH);
    world.timeline().runFor(7_000);
    assertThat(post(world, island.getFirst())).isInstanceOf(Outcome.NotDurable.class);

    heal.run();
    assertThat(post(world, island.getFirst())).isInstanceOf(Outcome.Acknowledged.class);
  }

  @Test
  void anIslandOfStandInsAcknowledgesNothing() {
    World world = started(32);
    Machine author = world.machine(0);
    List<Machine> witnesses = world.witnessesOf(author);
    List<Machine> island =
        withAuthor(author, world.members().stream().filter(it -> !witnesses.contains(it)));

    world.network().cut(island, Way.BOTH);

    assertThat(post(world, author)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void anAuthorWhoseWitnessesAreAllDeadIsAcknowledgedByStandIns() {
    World world = started(100);
    Machine author = world.machine(0);
    world.witnessesOf(author).forEach(Machine::pause);
    long start = world.nowMillis();

    assertThat(post(world, author)).isEqualTo(new Outcome.Acknowledged(1, 1));
    assertThat(world.nowMillis() - start).isLessThan(3_000);
  }

  @Test
  void aWipedAuthorWaitsForTheIslandThatHoldsItsLastPage() {
    World world = started(40);
    Machine author = world.machine(0);
    List<Machine> island = withAuthor(author, world.witnessesOf(author).stream());
    Runnable healIsland = world.network().cut(island, Way.BOTH);
    sealsEntryOne(world, author);

    author.kill();
    author.disk().damage(1);
    world.timeline().runFor(5_000);
    Runnable healWitnesses = world.network().cut(island.subList(1, island.size()), Way.BOTH);
    healIsland.run();
    author.start();
    world.timeline().runFor(15_000);
    assertThat(post(world, author)).isInstanceOf(Outcome.NotDurable.class);

    healWitnesses.run();
    world.timeline().runFor(5_000);
    assertThat(post(world, author)).isEqualTo(new Outcome.Acknowledged(2, 2));
  }

  /** The author, and one of those machines in each other cell until they have most of the seats. */
  static List<Machine> withAuthor(Machine author, Stream<Machine> machines) {
    Directory directory = author.node().directory();
    Cells cells = directory.cells();
    var byCell = new LinkedHashMap<Integer, Machine>();
    Stream.concat(Stream.of(author), machines)
        .takeWhile(_ ->
            2 * byCell.keySet().stream().mapToInt(cell -> cells.members(cell).size()).sum()
                <= directory.roster().seatCount())
        .forEach(it -> byCell.putIfAbsent(cells.cellOf(directory.get(it.number())), it));
    return List.copyOf(byCell.values());
  }

  /** An island may be large enough to seal a page, and too small to prove three copies of it. */
  static void sealsEntryOne(World world, Machine author) {
    post(world, author);
    assertThat(new Vault(author.disk()).pagesWithEntries(author.number(), 1, 1)).hasSize(1);
  }

  static World unstarted(int seats) {
    return new World(
        IntStream.range(0, seats).map(seat -> seat % 4).boxed().toList(),
        Rules.DEFAULT,
        Physics.TYPICAL,
        new SplittableRandom(1),
        Trace.NONE);
  }

  static World started(int seats) {
    World world = unstarted(seats);
    world.members().forEach(Machine::start);
    world.timeline().runFor(4_000);
    return world;
  }

  static Outcome post(World world, Machine author) {
    return post(world, author, null);
  }

  static Outcome post(World world, Machine author, @Nullable String key) {
    var outcomes = new ArrayList<Outcome>();
    author.call(node -> node.post(VERDICT, key, outcomes::add));
    world.timeline().runUntil(() -> !outcomes.isEmpty(), 6_000);
    return outcomes.getFirst();
  }
}
