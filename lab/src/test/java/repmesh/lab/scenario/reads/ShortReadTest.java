package repmesh.lab.scenario.reads;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.pageOfEntry;
import static repmesh.lab.scenario.ScriptedMesh.wipe;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.replication.read.Reading;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * A short answer passes for the end of a log, and carries no mark. So a read that is not local must
 * give an acknowledged entry, or fail.
 */
class ShortReadTest {
  private static final Reading EMPTY_LOG = new Reading.Entries(1, List.of());

  @Test
  void aNodeThatReachesNobodyDoesNotSayThatALogIsEmpty() {
    var mesh = ScriptedMesh.started(5);
    SimulatedMachine author = mesh.seat(0);
    SimulatedMachine reader = mesh.seat(4);
    mesh.cut(List.of(reader));
    mesh.pass(35_000);
    mesh.acknowledges(author, 1);

    assertThat(mesh.read(reader, author, 1, 1_000, false)).isNotEqualTo(EMPTY_LOG);
  }

  @Test
  void norDoesAWipedNodeSayThatOfItsOwnLog() {
    var mesh = ScriptedMesh.started(5);
    SimulatedMachine author = mesh.seat(0);
    mesh.acknowledges(author, 1);
    mesh.cut(List.of(author));
    wipe(author);

    assertThat(mesh.read(author, author, 1, 1_000, false)).isNotEqualTo(EMPTY_LOG);
  }

  /** A node that has just started can write a moment before it is fresh, too. */
  @Test
  void butOneThatHasFoundItsEndReadsItsOwnLogThoughItIsStale() {
    var mesh = ScriptedMesh.started(12);
    SimulatedMachine author = mesh.seat(0);
    mesh.acknowledges(author, 1);
    wipe(author);
    mesh.pass(15_000);
    mesh.seats(10, 12).forEach(SimulatedMachine::kill);
    mesh.pass(5_000);
    mesh.seats(7, 10).forEach(it -> Tampering.sendOnly(it, MessageType.RECEIPT));
    mesh.pass(15_000);
    mesh.acknowledges(author, 2);

    assertThat(author.saysFresh()).as("set-up").isFalse();
    assertThat(mesh.read(author, author, 1, 1_000, false))
        .isInstanceOfSatisfying(Reading.Entries.class, it -> assertThat(it.entries()).hasSize(2));
  }

  /** Its first pages are archived or lost. The reader's own disk has the entry after them. */
  @Test
  void norDoesAFreshNodeWhenOldPagesOfASilentLogAreGone() {
    var mesh = ScriptedMesh.started(5);
    SimulatedMachine author = mesh.seat(0);
    SimulatedMachine reader = mesh.seat(4);
    mesh.acknowledges(author, 1);
    mesh.acknowledges(author, 2);
    long page = pageOfEntry(author, 1).number();
    author.kill();
    mesh.pass(mesh.world().rules().memoryMillis() + 5_000);
    mesh.members().forEach(it -> it.disk().lose(author.number(), page));
    assertThat(mesh.read(reader, author, 1, 1_000, false))
        .as("set-up")
        .isInstanceOf(Reading.Unavailable.class);

    ScriptedMesh.restart(reader);
    mesh.pass(15_000);

    assertThat(reader.saysFresh()).as("set-up").isTrue();
    assertThat(mesh.read(reader, author, 1, 1_000, false)).isNotEqualTo(EMPTY_LOG);
  }

  @Test
  void anEntryCanBeReadAtOnceThoughTheFinalPageBeforeItIsArchived() {
    var mesh = ScriptedMesh.started(5);
    SimulatedMachine author = mesh.seat(0);
    mesh.acknowledges(author, 1);
    mesh.pass(15_000);
    mesh.acknowledges(author, 2);
    mesh.members().forEach(it -> it.disk().archive(author.number(), 1));

    assertThat(mesh.read(mesh.seat(4), author, 2, 1_000, false))
        .isEqualTo(new Reading.Entries(2, List.of(ScriptedMesh.SAID)));
  }
}
