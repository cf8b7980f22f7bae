package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.CustodyTest.post;
import static repmesh.lab.sim.CustodyTest.sealsEntryOne;
import static repmesh.lab.sim.CustodyTest.started;
import static repmesh.lab.sim.CustodyTest.withAuthor;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.custody.Outcome;
import repmesh.core.log.Header;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Roster;
import repmesh.core.shelf.Vault;
import repmesh.lab.hostile.Pact;
import repmesh.lab.hostile.Trick;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Network.Way;
import repmesh.lab.sim.world.Watcher;
import repmesh.lab.sim.world.World;

/**
 * An author has entry 1 sealed by a few seats, loses its disk, and starts where those cannot be
 * heard. It must take no entry until they can, and the next one must be entry 2.
 */
class LostDiskTest {
  @Test
  void aWipedAuthorWaitsForItsIslandAfterAnyNumberOfRestarts() {
    World world = started(40);
    Machine author = world.machine(0);
    Runnable heal = sealOnAnIsland(world, author, witnessIsland(world, author));

    author.disk().damage(1);
    for (int life = 0; life < 3; life++) {
      startsAndWaits(world, author);
      author.kill();
    }

    author.start();
    goesOnAfter(heal, world, author);
  }

  @Test
  void soDoesAnAuthorWhoseDiskIsACopyFromTheMomentOfTheCut() {
    World world = started(40);
    Machine author = world.machine(0);
    Runnable restore = author.disk().backUp();
    Runnable heal = sealOnAnIsland(world, author, witnessIsland(world, author));

    restore.run();
    startsAndWaits(world, author);

    goesOnAfter(heal, world, author);
  }

  @Test
  void soDoesAWipedAuthorOfWhoseLogNobodyInReachHasHeard() {
    World world = CustodyTest.unstarted(40);
    Machine author = world.machine(0);
    world.members().forEach(Machine::start);
    world.timeline().runUntil(() -> author.node().status().writable(), 4_000);
    Runnable heal = sealOnAnIsland(world, author, witnessIsland(world, author));

    author.disk().damage(1);
    startsAndWaits(world, author);

    goesOnAfter(heal, world, author);
  }

  @Test
  void aPageWhoseStandInsAreCutAwayAsItIsSealedIsSealedAgain() {
    World world = started(64);
    Machine author = world.machine(0);
    List<Machine> witnesses = world.witnessesOf(author);
    // The page before is at the witnesses, so the log can go on without the stand-ins.
    long seals = author.seals();
    world.timeline().runUntil(() -> author.seals() > seals, 5_000);
    world.timeline().runFor(200);
    witnesses.forEach(Machine::kill);
    List<Machine> standIns = firstStandIns(world, author);
    var heals = new ArrayList<Runnable>();
    var pages = new ArrayList<Header>();
    world.watch(
        new Watcher() {
          @Override
          public void sealed(Machine by, Header page) {
            if (by.equals(author) && page.entryCount() > 0) {
              pages.add(page);
              if (heals.isEmpty()) {
                heals.add(world.network().cut(standIns, Way.BOTH));
              }
            }
          }
        });
    author.call(node -> node.post(CustodyTest.VERDICT, null, _ -> {}));
    world.timeline().runUntil(() -> !pages.isEmpty(), 5_000);
    world.timeline().runFor(200);
    author.kill();
    world.timeline().runFor(5_000);
    world.network().cut(standIns.subList(1, standIns.size()), Way.BOTH);
    heals.getFirst().run();

    author.disk().damage(1);
    witnesses.forEach(Machine::start);
    author.start();
    world.timeline().runFor(15_000);

    assertThat(post(world, author)).isEqualTo(new Outcome.Acknowledged(2, 2));
    assertThat(pages)
        .filteredOn(page -> page.number() == pages.getFirst().number())
        .containsOnly(pages.getFirst());
    assertThat(new Vault(author.disk()).hash(author.number(), pages.getFirst().number()))
        .isEqualTo(pages.getFirst().hash());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAuthorWaitsForThoseWhoWereAMajorityBeforeTheMeshGrew(boolean isWiped) {
    World world = started(5);
    Machine author = world.machine(0);
    Runnable restore = author.disk().backUp();
    List<Machine> island = world.members().subList(0, 3);
    Runnable healFounders = sealOnAnIsland(world, author, island);
    List<Machine> added = IntStream.range(0, 25).mapToObj(n -> world.addSeat(n % 4)).toList();
    Runnable healAll = world.network().cut(island.subList(1, 3), Way.BOTH);
    healFounders.run();
    added.forEach(Machine::start);
    world.machine(4).call(node -> node.enrol(world.roster(), _ -> {}));
    world.timeline().runFor(10_000);

    if (isWiped) {
      author.disk().damage(1);
    } else {
      restore.run();
    }
    startsAndWaits(world, author);

    goesOnAfter(healAll, world, author);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAuthorWaitsForThoseWhoWereItsWitnessesBeforeTheCellsMoved(boolean isWiped) {
    World world = started(64);
    Machine author = world.machine(0);
    Runnable restore = author.disk().backUp();
    List<Machine> island = witnessIsland(world, author);
    Runnable heal = sealOnAnIsland(world, author, island);
    Machine outside =
        world.members().stream().filter(it -> !island.contains(it)).toList().getFirst();
    List<Machine> added = world.addSeats(Collections.nCopies(24, 0), world.nowMillis());
    added.forEach(Machine::start);
    outside.call(node -> node.enrol(world.roster(), _ -> {}));
    world.timeline().runFor(6_000);

    if (isWiped) {
      author.disk().damage(1);
    } else {
      restore.run();
    }
    startsAndWaits(world, author);

    goesOnAfter(heal, world, author);
  }

  @Test
  void aNodeThatHasWrittenSinceTheMeshGrewNoLongerDependsOnTheFounders() {
    World world = started(5);
    Machine author = world.machine(0);
    IntStream.range(0, 11).mapToObj(n -> world.addSeat(n % 4)).toList().forEach(Machine::start);
    author.call(node -> node.enrol(world.roster(), _ -> {}));
    world.timeline().runFor(10_000);

    world.members().subList(0, 5).forEach(Machine::kill);
    author.start();
    world.timeline().runFor(5_000);

    assertThat(post(world, author)).isEqualTo(new Outcome.Acknowledged(1, 1));
  }

  @Test
  void anAuthorWaitsForTheOneHolderThatIsLeftAfterTheMeshShrank() {
    World world = started(9);
    Machine author = world.machine(0);
    List<Machine> island = world.members().subList(0, 5);
    Runnable heal = sealOnAnIsland(world, author, island);
    for (Machine retired : List.of(island.get(2), island.get(3), island.get(4), world.machine(8))) {
      retired.kill();
      world.retire(retired);
    }
    world.machine(5).call(node -> node.enrol(world.roster(), _ -> {}));

    author.disk().damage(1);
    startsAndWaits(world, author);

    goesOnAfter(heal, world, author);
  }

  @ParameterizedTest
  @CsvSource({"34, 1, true", "34, 1, false", "64, 1, false", "64, 3, true", "100, 2, true"})
  void liarsAmongABareMajorityOfWitnessesCannotHideThePage(int seats, int liars, boolean isWiped) {
    World world = CustodyTest.unstarted(seats);
    Machine author = world.machine(0);
    List<Machine> island = smallestIsland(world, author);
    var pact = new Pact(0, Long.MAX_VALUE, 0, 0, Rules.DEFAULT.memoryMillis());
    List<Machine> lying = island.subList(1, 1 + liars);
    lying.forEach(it -> it.corrupt(List.of(Trick.LIE_ABOUT_TAILS), pact));
    world.members().forEach(Machine::start);
    world.timeline().runFor(6_000);
    Runnable restore = author.disk().backUp();
    Runnable healIsland = world.network().cut(island, Way.BOTH);
    sealsEntryOne(world, author);
    author.kill();
    // The liars forget the page, so that their gossip does not give it away.
    lying.forEach(Machine::kill);
    lying.forEach(it -> it.disk().damage(1));
    world.timeline().runFor(5_000);
    Runnable heal = world.network().cut(island.subList(1 + liars, island.size()), Way.BOTH);
    healIsland.run();
    lying.forEach(Machine::start);

    if (isWiped) {
      author.disk().damage(1);
    } else {
      restore.run();
    }
    startsAndWaits(world, author);
    author.kill();
    startsAndWaits(world, author);

    goesOnAfter(heal, world, author);
  }

  @ParameterizedTest
  @CsvSource({"17, false", "20, false", "27, false", "32, false", "20, true", "32, true"})
  void upTo32SeatsAllTheLiarsThatThereCanBeCannotForkALog(int seats, boolean islandIsMostSeats) {
    World world = CustodyTest.unstarted(seats);
    Machine author = world.machine(0);
    List<Machine> island =
        islandIsMostSeats
            ? world.members().subList(0, seats / 2 + 1)
            : smallestIsland(world, author);
    int liars = Roster.liarsAmong(seats);
    var pact = new Pact(0, Long.MAX_VALUE, 0, 0, Rules.DEFAULT.memoryMillis());
    List<Machine> lying = island.subList(1, 1 + liars);
    lying.forEach(it -> it.corrupt(List.of(Trick.LIE_ABOUT_TAILS), pact));
    var sealed = new HashSet<Header>();
    world.watch(
        new Watcher() {
          @Override
          public void sealed(Machine by, Header page) {
            if (by.equals(author)) {
              sealed.add(page);
            }
          }
        });
    world.members().forEach(Machine::start);
    world.timeline().runFor(6_000);
    Runnable restore = author.disk().backUp();
    Runnable healIsland = world.network().cut(island, Way.BOTH);
    Outcome first = post(world, author);
    author.kill();
    lying.forEach(Machine::kill);
    lying.forEach(it -> it.disk().damage(1));
    world.timeline().runFor(5_000);
    Runnable heal = world.network().cut(island.subList(1 + liars, island.size()), Way.BOTH);
    healIsland.run();
    lying.forEach(Machine::start);
    restore.run();
    author.start();
    world.timeline().runFor(12_000);
    heal.run();
    world.timeline().runFor(10_000);

    assertThat(sealed).extracting(Header::number).doesNotHaveDuplicates();
    assertThat(first instanceof Outcome.Acknowledged).isEqualTo(2 * island.size() > seats);
    assertThat(post(world, author)).isInstanceOf(Outcome.Acknowledged.class);
  }

  /** The author, and the witnesses of the largest cells until they can seal. */
  private static List<Machine> smallestIsland(World world, Machine author) {
    Cells cells = world.cells();
    int own = cells.cellOf(world.roster().roster().rows().get(author.number()));
    var island = new ArrayList<>(List.of(author));
    int seats = cells.members(own).size();
    for (int cell :
        IntStream.range(0, cells.count())
            .filter(it -> it != own)
            .boxed()
            .sorted(Comparator.comparingInt(it -> -cells.members(it).size()))
            .toList()) {
      if (2 * seats <= world.seats().size()) {
        island.add(world.machine(cells.witness(cell, author.number())));
        seats += cells.members(cell).size();
      }
    }
    return island;
  }

  /** The author, and the stand-in that it turns to in each cell. */
  private static List<Machine> firstStandIns(World world, Machine author) {
    Cells cells = author.node().directory().cells();
    return Stream.concat(
            Stream.of(author),
            IntStream.range(0, cells.count())
                .map(cell ->
                    cells.firstInLine(cell, 0, it -> it != 0 && it != cells.witness(cell, 0)))
                .mapToObj(world::machine))
        .toList();
  }

  private static List<Machine> witnessIsland(World world, Machine author) {
    return withAuthor(author, world.witnessesOf(author).stream());
  }

  /** Leaves the author dead, and on the far side of a cut from the rest of the island. */
  private static Runnable sealOnAnIsland(World world, Machine author, List<Machine> island) {
    Runnable healIsland = world.network().cut(island, Way.BOTH);
    sealsEntryOne(world, author);
    author.kill();
    world.timeline().runFor(5_000);
    Runnable heal = world.network().cut(island.subList(1, island.size()), Way.BOTH);
    healIsland.run();
    return heal;
  }

  private static void startsAndWaits(World world, Machine author) {
    author.start();
    world.timeline().runFor(12_000);
    assertThat(post(world, author)).isInstanceOf(Outcome.NotDurable.class);
    assertThat(author.node().status().writable()).isFalse();
  }

  private static void goesOnAfter(Runnable heal, World world, Machine author) {
    heal.run();
    world.timeline().runFor(10_000);
    assertThat(post(world, author)).isEqualTo(new Outcome.Acknowledged(2, 2));
  }
}
