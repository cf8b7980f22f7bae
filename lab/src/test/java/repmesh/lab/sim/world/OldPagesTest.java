package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.Logbooks.NEVER_SAID;
import static repmesh.lab.sim.world.Logbooks.SAID;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.custody.Reading;
import repmesh.core.custody.RepairStatus;
import repmesh.core.host.Shelf;
import repmesh.core.log.Page;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.Fetched;
import repmesh.core.wire.Message.Keep;
import repmesh.core.wire.Message.Relay;
import repmesh.testing.KnownBug;

/** Pages that are archived, far apart, nowhere or contested. */
class OldPagesTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void aDiskThatIsReplacedAfterArchivingCountsAsACopyAgain(int seats) {
    replaceADiskAfterArchiving(seats);
  }

  @Test
  void soDoesOneWhereTheWitnessesAreTooFewToOutnumberTheLiars() {
    replaceADiskAfterArchiving(84);
  }

  @Test
  void newSeatsCountAsCopiesThoughThoseThatArchivedAreNoLongerMost() {
    replaceASeatAfterArchiving(3);
  }

  @Test
  void soDoTheyIfThoseThatArchivedCouldAllBeLiars() {
    replaceASeatAfterArchiving(14);
  }

  @Test
  void butTheirWordProvesNothingAndIsPassedOnToADiskThatIsReplaced() {
    Logbooks mesh = replaceASeatAfterArchiving(14);
    World world = mesh.world();
    Machine author = world.machine(0);
    world.machine(1).kill();
    Machine wiped = world.witnessesOf(author).getLast();
    Logbooks.wipe(wiped);
    mesh.runFor(60_000);

    var vault = new Vault(wiped.disk());
    assertThat(vault.copyUpTo(author.number())).isEqualTo(vault.highest(author.number()));
    assertThat(vault.gapFreeUpTo(author.number())).isZero();
    assertThat(vault.isArchived(author.number(), 1)).isFalse();
  }

  @Test
  void backupsFromBeforeArchivingCountAsCopiesWhenPutBackInTurn() {
    var mesh = Logbooks.started(3);
    World world = mesh.world();
    Machine author = world.machine(0);
    List<Machine> restored = List.of(world.machine(1), world.machine(2));
    List<Runnable> backups = restored.stream().map(it -> it.disk().backUp()).toList();
    mesh.runFor(5_000);
    archiveAnEntry(mesh, author);

    for (int i = 0; i < restored.size(); i++) {
      restored.get(i).losePower();
      backups.get(i).run();
      restored.get(i).start();
      mesh.runFor(60_000);
    }

    assertThat(world.seats()).allSatisfy(OldPagesTest::assertWhole);
  }

  @Test
  void butItTakesTheirWordForNoPageThatASeatStillGives() {
    var mesh = Logbooks.started(84);
    Machine author = mesh.world().machine(0);
    List<Machine> witnesses = mesh.world().witnessesOf(author);
    Machine wiped = witnesses.getLast();
    mesh.acknowledges(author, 1);
    long page = Logbooks.pageOfEntry(author, 1).header().number();
    mesh.runFor(2_000);
    witnesses.forEach(it -> it.disk().archive(author.number(), page));
    author.kill();

    Logbooks.wipe(wiped);
    mesh.world().timeline().runUntil(() -> wiped.node().status().repair().repaired(), 30_000);

    assertThat(new Vault(wiped.disk()).has(author.number(), page)).isTrue();
  }

  @Test
  void pagesFarApartMakeNoMoreFilesThanPagesInARowCould() {
    var mesh = Logbooks.started(6);
    Machine liar = mesh.world().machine(0);
    Machine holder = mesh.world().machine(1);
    liar.kill();
    long now = mesh.world().wallMillis();
    List<Long> numbers =
        IntStream.rangeClosed(1, 200).mapToObj(i -> 2L * i * Shelf.VOLUME_PAGES).toList();

    for (long number : numbers) {
      var keep = new Keep(mesh.forge(liar, number, now, 1, List.of()));
      holder.call(node -> node.receive(liar.number(), keep));
      mesh.runFor(20);
    }

    assertThat(numbers)
        .filteredOn(it -> holder.disk().keeps(liar.number(), it))
        .hasSizeBetween(1, 5);
  }

  @Test
  void entriesThatNobodyStoresHideNoneBeforeThem() {
    var mesh = Logbooks.started(6);
    Machine author = mesh.world().machine(0);
    Machine reader = mesh.world().machine(1);
    mesh.acknowledges(author, 1);
    author.kill();
    var keep =
        new Keep(mesh.forge(author, 1_000, mesh.world().wallMillis(), 50, List.of(NEVER_SAID)));
    reader.call(node -> node.receive(author.number(), keep));

    assertThat(mesh.read(reader, author, 1, 1_000, false))
        .isEqualTo(new Reading.Unavailable("no node within reach holds entry 2"));
    assertThat(mesh.read(reader, author, 1, 1, false))
        .isEqualTo(new Reading.Entries(1, List.of(SAID)));
  }

  @Test
  void oneLyingWitnessCannotMakeACapturedSeatsEntriesUnreadableInALargeMesh() {
    readsDespiteOneLyingWitness(true);
  }

  @Test
  @KnownBug("C3")
  void norAtASeatThatIsNoWitness() {
    readsDespiteOneLyingWitness(false);
  }

  /** As in the last test, the reader has followed the page that all witnesses but one show. */
  @Test
  void forItsNewsMayBeTheThiefs() {
    var mesh = Logbooks.started(84);
    World world = mesh.world();
    Machine author = world.machine(0);
    List<Machine> witnesses = world.witnessesOf(author);
    Machine reader =
        world.members().stream().filter(it -> !witnesses.contains(it)).toList().getLast();
    Runnable heal = world.network().cut(List.of(reader), Network.Way.BOTH);
    mesh.acknowledges(author, 1);
    author.kill();
    var vault = new Vault(author.disk());
    long followed = reader.node().lastPage(author.number());
    var branch = new ArrayList<>(vault.pagesFrom(author.number(), followed, 1));
    for (Page like : vault.pagesFrom(author.number(), followed + 1, Vault.MAX_RUN_PAGES)) {
      branch.add(mesh.followedAfter(author, branch.getLast().header(), like));
    }
    List<Machine> liars = witnesses.stream().filter(it -> !it.equals(author)).skip(1).toList();
    for (Machine liar : liars) {
      branch.forEach(new Vault(liar.disk())::put);
      liar.tamper((_, message) ->
          message instanceof Fetched it ? new Fetched(it.request(), it.pages()) : message);
    }
    for (Page page : branch) {
      var news = new Relay(List.of(page.bulletin()));
      reader.call(node -> node.receive(liars.getFirst().number(), news));
    }
    mesh.runFor(100);
    assertThat(reader.node().lastSeq(author.number())).as("set-up").isOne();
    heal.run();

    assertThat(mesh.read(reader, author, 1, 1, false))
        .isNotEqualTo(new Reading.Entries(1, List.of(NEVER_SAID)));
  }

  private static void readsDespiteOneLyingWitness(boolean isAtAWitness) {
    var mesh = Logbooks.started(84);
    Machine author = mesh.world().machine(0);
    List<Machine> witnesses = mesh.world().witnessesOf(author);
    mesh.acknowledges(author, 1);
    author.kill();
    mesh.otherBranch(author).forEach(new Vault(witnesses.getFirst().disk())::put);
    Machine reader =
        mesh.world().members().stream()
            .filter(
                it -> witnesses.contains(it) == isAtAWitness && !it.equals(witnesses.getFirst()))
            .toList()
            .getLast();

    assertThat(mesh.read(reader, author, 1, 1, false))
        .isEqualTo(new Reading.Entries(1, List.of(SAID)));
  }

  private static Logbooks replaceASeatAfterArchiving(int added) {
    var mesh = Logbooks.started(3);
    World world = mesh.world();
    archiveAnEntry(mesh, world.machine(0));
    List<Integer> sites = IntStream.range(0, added).map(seat -> seat % 3).boxed().toList();
    world.addSeats(sites, world.nowMillis() + 20_000).forEach(Machine::start);
    world.machine(0).call(node -> node.enrol(world.roster(), _ -> {}));
    mesh.runFor(60_000);

    world.retire(world.machine(2));
    world.machine(0).call(node -> node.enrol(world.roster(), _ -> {}));
    world.machine(2).kill();
    mesh.runFor(60_000);

    assertThat(world.seats()).hasSize(added + 2).allSatisfy(OldPagesTest::assertWhole);
    return mesh;
  }

  private static void archiveAnEntry(Logbooks mesh, Machine author) {
    mesh.acknowledges(author, 1);
    long page = Logbooks.pageOfEntry(author, 1).header().number();
    mesh.runFor(2_000);
    mesh.world().members().forEach(it -> it.disk().archive(author.number(), page));
  }

  private static void assertWhole(Machine seat) {
    assertThat(seat.node().status().repair()).isEqualTo(new RepairStatus(true, 0, List.of()));
  }

  private static void replaceADiskAfterArchiving(int seats) {
    var mesh = Logbooks.started(seats);
    World world = mesh.world();
    Machine author = world.machine(0);
    Machine wiped = world.witnessesOf(author).getLast();
    mesh.acknowledges(author, 1);
    long page = Logbooks.pageOfEntry(author, 1).header().number();
    mesh.runFor(2_000);
    world.members().forEach(it -> it.disk().archive(author.number(), page));

    Logbooks.wipe(wiped);
    world.timeline().runUntil(() -> wiped.node().status().repair().repaired(), 30_000);
    mesh.runFor(seats == 3 ? 60_000 : 0);

    assertThat(new Vault(wiped.disk()).gapFreeUpTo(author.number())).isGreaterThan(page);
    assertThat(List.of(author, wiped))
        .allMatch(it -> it.node().status().repair().equals(new RepairStatus(true, 0, List.of())));
  }
}
