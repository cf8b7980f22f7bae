package repmesh.lab.scenario.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.SAID;
import static repmesh.lab.scenario.ScriptedMesh.pageOfEntry;
import static repmesh.lab.scenario.ScriptedMesh.wipe;
import static repmesh.lab.scenario.Tampering.tamper;

import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import repmesh.core.replication.Outcome;
import repmesh.core.replication.read.Reading;
import repmesh.core.replication.read.RepairStatus;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedSideRecord;

/** Liars can be all of a log's witnesses. Only its author and its keepers then have it for sure. */
class KeptCopiesTest {
  @Test
  void anAcknowledgedEntryOutlivesDisksThatAreReplacedOneAtATime() {
    outlivesItsKeepers((_, keeper) -> wipe(keeper));
  }

  @Test
  void andMachinesThatAreReplacedOneAtATimeKeysAndAll() {
    outlivesItsKeepers((mesh, keeper) -> {
      keeper.kill();
      mesh.world().rotateKey(keeper).start();
      mesh.publishRosterAt(mesh.seat(0));
    });
  }

  /** The span is more than its two ends, and the author forgets all that is on its disk. */
  @Test
  void aKeeperWhoseSeatIsRetiredHasAnHeir() {
    var mesh = ScriptedMesh.started(84);
    SimulatedMachine author = mesh.seat(0);
    for (int seq = 1; seq <= 3; seq++) {
      mesh.acknowledges(author, seq);
    }
    mesh.pass(1_000);
    long page = pageOfEntry(author, 2).number();
    List<SimulatedMachine> keepers = keepersOf(mesh, author, page);

    wipe(author);
    retire(mesh, keepers.getFirst());
    awaitAllClear(mesh);

    assertThat(keepersOf(mesh, author, page)).hasSizeGreaterThanOrEqualTo(keepers.size());
  }

  @Test
  void soHasOneOfALogWhoseAuthorIsGone() {
    var mesh = ScriptedMesh.started(84);
    SimulatedMachine author = mesh.seat(0);
    mesh.acknowledges(author, 1);
    mesh.pass(1_000);
    long page = pageOfEntry(author, 1).number();
    List<SimulatedMachine> keepers = keepersOf(mesh, author, page);

    author.kill();
    keepers.getFirst().kill();
    mesh.world().rotateKey(keepers.getFirst()).start();
    mesh.publishRosterAt(keepers.getLast());
    mesh.pass(15_000);

    assertThat(keepersOf(mesh, author, page)).hasSizeGreaterThanOrEqualTo(keepers.size());
  }

  /** The witnesses deny the log all along, so only the keepers can pass it on. */
  @Test
  void andItsEntryOutlivesAllItsKeepers() {
    var mesh = ScriptedMesh.started(84);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> liars = mesh.witnessesOf(author);
    mesh.acknowledges(author, 1);
    mesh.pass(1_000);
    long page = pageOfEntry(author, 1).number();
    liars.forEach(liar -> deny(liar, author));
    author.kill();

    for (SimulatedMachine keeper : keepersOf(mesh, author, page)) {
      keeper.kill();
      SimulatedMachine heir = mesh.world().rotateKey(keeper);
      heir.start();
      mesh.publishRosterAt(liars.getFirst());
      mesh.pass(5_000);
    }

    assertThat(keepersOf(mesh, author, page)).hasSizeGreaterThanOrEqualTo(3);
  }

  private static void retire(ScriptedMesh mesh, SimulatedMachine seat) {
    seat.kill();
    mesh.world().retire(seat);
    mesh.publishRosterAt(mesh.members().getLast());
    mesh.pass(2_000);
  }

  private static List<SimulatedMachine> keepersOf(
      ScriptedMesh mesh, SimulatedMachine author, long page) {
    List<SimulatedMachine> witnesses = mesh.witnessesOf(author);
    return mesh.members().stream()
        .filter(it -> !it.equals(author) && !witnesses.contains(it))
        .filter(it -> it.disk().keeps(author.number(), page))
        .toList();
  }

  private static void outlivesItsKeepers(BiConsumer<ScriptedMesh, SimulatedMachine> replace) {
    var mesh = ScriptedMesh.started(84);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> liars = mesh.witnessesOf(author);
    assertThat(5 * liars.size()).as("set-up").isLessThan(84);
    mesh.acknowledges(author, 1);
    mesh.pass(1_000);
    long page = pageOfEntry(author, 1).number();
    List<SimulatedMachine> keepers =
        mesh.members().stream()
            .filter(it -> !it.equals(author) && !liars.contains(it))
            .filter(it -> it.disk().keeps(author.number(), page))
            .toList();

    for (SimulatedMachine keeper : keepers) {
      awaitAllClear(mesh);
      replace.accept(mesh, keeper);
    }
    awaitAllClear(mesh);
    liars.forEach(it -> it.disk().lose(author.number(), page));
    wipe(author);
    mesh.pass(10_000);

    assertThat(mesh.read(author, author, 1, 1, false))
        .isEqualTo(new Reading.Entries(1, List.of(SAID)));
  }

  /** Nobody can tell the keeper what it held, and the page is at its fellow keepers alone. */
  @Test
  void aKeeperIsNotRepairedBeforeItHasItsPageBackThoughTheAuthorIsDead() {
    var mesh = ScriptedMesh.started(84);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> liars = mesh.witnessesOf(author);
    mesh.acknowledges(author, 1);
    mesh.pass(1_000);
    long page = pageOfEntry(author, 1).number();
    SimulatedMachine keeper =
        mesh.members().stream()
            .filter(it -> !it.equals(author) && !liars.contains(it))
            .filter(it -> it.disk().keeps(author.number(), page))
            .findFirst()
            .orElseThrow();
    author.kill();
    for (SimulatedMachine liar : liars) {
      deny(liar, author);
    }

    wipe(keeper);

    assertThat(mesh.await(() -> keeper.core().status().repair().repaired(), 90_000)).isTrue();
    assertThat(keeper.disk().keeps(author.number(), page)).isTrue();
  }

  /** After a lost disk it would not know of the page, and would call itself repaired. */
  @Test
  void aKeeperGivesNoReceiptForAPageThatItCannotPutOnItsList() {
    var mesh = ScriptedMesh.started(84);
    SimulatedMachine author = mesh.seat(0);
    for (SimulatedMachine other : mesh.allBut(mesh.witnessesOf(author))) {
      if (!other.equals(author)) {
        ((SimulatedSideRecord) other.keyFolder().folder().keptPages()).fill();
      }
    }

    assertThat(mesh.post(author, SAID, null)).isInstanceOf(Outcome.NotDurable.class);
    assertThat(keepersOf(mesh, author, 1))
        .isNotEmpty()
        .allMatch(it -> it.core().status().diskFailure() != null);
  }

  /** The runbook's check before each disk. */
  private static void awaitAllClear(ScriptedMesh mesh) {
    var allClear = new RepairStatus(true, 0, List.of());
    assertThat(
            mesh.await(
                () ->
                    mesh.members().stream()
                        .allMatch(it -> it.core().status().repair().equals(allClear)),
                60_000))
        .as("set-up")
        .isTrue();
  }

  private static void deny(SimulatedMachine liar, SimulatedMachine author) {
    tamper(
        liar,
        (_, message) ->
            message.type() == MessageType.PROOF
                ? null
                : Tampering.without((log, _) -> log == author.number(), message));
  }
}
