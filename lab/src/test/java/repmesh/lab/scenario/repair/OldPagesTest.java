package repmesh.lab.scenario.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.NEVER_SAID;
import static repmesh.lab.scenario.ScriptedMesh.TRUTH;
import static repmesh.lab.scenario.ScriptedMesh.pageOfEntry;
import static repmesh.lab.scenario.ScriptedMesh.wipe;
import static repmesh.lab.scenario.StolenLog.give;
import static repmesh.lab.scenario.StolenLog.plant;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.replication.read.Reading;
import repmesh.core.replication.read.RepairStatus;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.SimulatedMachine;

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
  void backupsFromBeforeArchivingCountAsCopiesWhenPutBackInTurn() {
    var mesh = ScriptedMesh.started(3);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> restored = List.of(mesh.seat(1), mesh.seat(2));
    List<Runnable> backups = restored.stream().map(it -> it.disk().backUp()).toList();
    mesh.pass(5_000);
    archiveAnEntry(mesh, author);

    for (int i = 0; i < restored.size(); i++) {
      restored.get(i).losePower();
      backups.get(i).run();
      restored.get(i).start();
      mesh.pass(60_000);
    }

    assertThat(mesh.world().seats()).allSatisfy(OldPagesTest::assertWhole);
  }

  @Test
  void butItTakesTheirWordForNoPageThatASeatStillGives() {
    var mesh = ScriptedMesh.started(84);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> witnesses = mesh.witnessesOf(author);
    SimulatedMachine wiped = witnesses.getLast();
    mesh.acknowledges(author, 1);
    long page = pageOfEntry(author, 1).number();
    mesh.pass(2_000);
    witnesses.forEach(it -> it.disk().archive(author.number(), page));
    author.kill();

    wipe(wiped);
    mesh.await(() -> wiped.core().status().repair().repaired(), 30_000);

    assertThat(wiped.disk().keeps(author.number(), page)).isTrue();
  }

  @Test
  void entriesThatNobodyStoresHideNoneBeforeThem() {
    var mesh = ScriptedMesh.started(6);
    SimulatedMachine author = mesh.seat(0);
    SimulatedMachine reader = mesh.seat(1);
    mesh.acknowledges(author, 1);
    author.kill();
    give(author, reader, StolenLog.atItsEnd(mesh, author).skip(40, 50).sign(NEVER_SAID));

    assertThat(mesh.read(reader, author, 1, 1_000, false))
        .matches(it -> it.equals(TRUTH) || it instanceof Reading.Unavailable);
    assertThat(mesh.read(reader, author, 1, 1, false)).isEqualTo(TRUTH);
  }

  @Test
  void oneLyingWitnessCannotMakeACapturedSeatsEntriesUnreadableInALargeMesh() {
    readsDespiteOneLyingWitness(true);
  }

  @Test
  void norAtASeatThatIsNoWitness() {
    readsDespiteOneLyingWitness(false);
  }

  private static void readsDespiteOneLyingWitness(boolean isAtAWitness) {
    var mesh = ScriptedMesh.started(84);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> witnesses = mesh.witnessesOf(author);
    mesh.acknowledges(author, 1);
    author.kill();
    plant(StolenLog.otherBranch(mesh, author), witnesses.getFirst());
    SimulatedMachine reader =
        mesh.members().stream()
            .filter(
                it -> witnesses.contains(it) == isAtAWitness && !it.equals(witnesses.getFirst()))
            .toList()
            .getLast();

    assertThat(mesh.read(reader, author, 1, 1, false)).isEqualTo(TRUTH);
  }

  private static ScriptedMesh replaceASeatAfterArchiving(int added) {
    var mesh = ScriptedMesh.started(3);
    archiveAnEntry(mesh, mesh.seat(0));
    List<Integer> sites = IntStream.range(0, added).map(seat -> seat % 3).boxed().toList();
    mesh.world()
        .addSeats(sites, mesh.world().nowMillis() + 20_000)
        .forEach(SimulatedMachine::start);
    mesh.publishRosterAt(mesh.seat(0));
    mesh.pass(60_000);

    mesh.world().retire(mesh.seat(2));
    mesh.publishRosterAt(mesh.seat(0));
    mesh.seat(2).kill();
    mesh.pass(60_000);

    assertThat(mesh.world().seats()).hasSize(added + 2).allSatisfy(OldPagesTest::assertWhole);
    return mesh;
  }

  private static void archiveAnEntry(ScriptedMesh mesh, SimulatedMachine author) {
    mesh.acknowledges(author, 1);
    long page = pageOfEntry(author, 1).number();
    mesh.pass(2_000);
    mesh.members().forEach(it -> it.disk().archive(author.number(), page));
  }

  private static void assertWhole(SimulatedMachine seat) {
    assertThat(seat.core().status().repair()).isEqualTo(new RepairStatus(true, 0, List.of()));
  }

  private static void replaceADiskAfterArchiving(int seats) {
    var mesh = ScriptedMesh.started(seats);
    SimulatedMachine author = mesh.seat(0);
    SimulatedMachine wiped = mesh.witnessesOf(author).getLast();
    mesh.acknowledges(author, 1);
    long page = pageOfEntry(author, 1).number();
    mesh.pass(2_000);
    mesh.members().forEach(it -> it.disk().archive(author.number(), page));

    wipe(wiped);
    mesh.await(() -> wiped.core().status().repair().repaired(), 30_000);
    mesh.pass(seats == 3 ? 60_000 : 0);

    assertThat(List.of(author, wiped))
        .allMatch(it -> it.core().status().repair().equals(new RepairStatus(true, 0, List.of())));
  }
}
