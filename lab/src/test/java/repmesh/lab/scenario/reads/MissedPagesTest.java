package repmesh.lab.scenario.reads;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.FORGERY;
import static repmesh.lab.scenario.ScriptedMesh.TRUTH;
import static repmesh.lab.scenario.ScriptedMesh.pageOfEntry;
import static repmesh.lab.scenario.ScriptedMesh.wipe;
import static repmesh.lab.scenario.StolenLog.give;
import static repmesh.lab.scenario.StolenLog.plant;
import static repmesh.lab.scenario.Tampering.sendOnly;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.replication.read.Reading;
import repmesh.core.replication.read.RepairStatus;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * An entry is acknowledged while many witnesses are cut off. Its key is then stolen, and the thief
 * gives those another page. With the liars, they are half of the witnesses or more.
 */
class MissedPagesTest {
  @ParameterizedTest
  @CsvSource({"17, 3, 6, 0", "16, 3, 6, 0", "17, 3, 6, 10000", "7, 1, 2, 0", "12, 2, 4, 0"})
  void theyNeitherReplaceTheEntryNorGiveAnother(int seats, int liarCount, int away, long millis) {
    var mesh = ScriptedMesh.started(seats);
    List<SimulatedMachine> all = mesh.members();
    SimulatedMachine author = all.getFirst();
    List<SimulatedMachine> holders = all.subList(liarCount, seats - away);
    List<SimulatedMachine> misled = all.subList(seats - away, seats);

    mislead(mesh, all.subList(1, liarCount), misled, millis);

    Page truth = pageOfEntry(author, 1);
    for (SimulatedMachine holder : holders) {
      assertThat(new PageStore(holder.disk().vault()).holds(truth)).isTrue();
    }
    for (SimulatedMachine reader : List.of(holders.getFirst(), misled.getLast())) {
      assertThat(mesh.read(reader, author, 1, 1, false)).isEqualTo(TRUTH);
      assertThat(mesh.read(reader, author, 1, 1, true)).isNotEqualTo(FORGERY);
    }

    SimulatedMachine wiped = holders.getFirst();
    wipe(wiped);
    mesh.pass(30_000);

    RepairStatus repair = wiped.core().status().repair();
    assertThat(
            new PageStore(wiped.disk().vault()).holds(truth)
                || repair.shortOfCopies().contains(author.number()))
        .as("%s", repair)
        .isTrue();
    assertThat(mesh.read(wiped, author, 1, 1, true)).isNotEqualTo(FORGERY);
  }

  @Test
  void thoseWhoKnewThatTheyWereCutOffCastNoDoubt() {
    var mesh = ScriptedMesh.started(16);

    mislead(mesh, mesh.seats(1, 3), mesh.seats(10, 16), 10_000);

    assertThat(mesh.read(mesh.seat(3), mesh.seat(0), 1, 1, true)).isEqualTo(ScriptedMesh.TRUTH);
  }

  @Test
  void norDoThoseWhoAreStillCutOff() {
    assertThat(readAcrossACut(false)).isNotEqualTo(FORGERY);
  }

  @Test
  void notEvenInALocalRead() {
    assertThat(readAcrossACut(true)).isNotEqualTo(FORGERY);
  }

  /** They see what those in the last test see, but nobody lies. */
  @Test
  void theFewestThatAcknowledgeAnEntryShowIt() {
    var mesh = ScriptedMesh.started(16);
    List<SimulatedMachine> all = mesh.members();
    all.subList(10, 16).forEach(SimulatedMachine::kill);

    mesh.acknowledges(all.getFirst(), 1);

    assertThat(mesh.read(all.get(8), all.getFirst(), 1, 1, true)).isEqualTo(TRUTH);
  }

  /** The cut lasts for {@code millis} before the entry, and as long after it. */
  private static void mislead(
      ScriptedMesh mesh, List<SimulatedMachine> liars, List<SimulatedMachine> misled, long millis) {
    SimulatedMachine author = mesh.seat(0);
    Runnable heal = mesh.cut(misled);
    mesh.pass(millis);
    mesh.acknowledges(author, 1);
    mesh.pass(millis);
    author.kill();
    for (Page page : StolenLog.otherBranch(mesh, author)) {
      misled.forEach(it -> give(author, it, page));
      liars.forEach(it -> plant(List.of(page), it));
      mesh.pass(5);
    }
    heal.run();
    mesh.pass(30_000);
  }

  /** Two liars are in reach of those who missed the entry, and no other holder is. */
  private static Reading readAcrossACut(boolean isLocal) {
    var mesh = ScriptedMesh.started(16);
    List<SimulatedMachine> all = mesh.members();
    SimulatedMachine author = all.getFirst();
    List<SimulatedMachine> liars = all.subList(1, 3);
    List<SimulatedMachine> misled = all.subList(10, 16);
    Runnable bridge = mesh.separate(all.subList(0, 3), misled);
    mesh.separate(all.subList(3, 10), misled);
    mesh.acknowledges(author, 1);
    author.kill();

    List<Page> branch = StolenLog.otherBranch(mesh, author);
    for (SimulatedMachine liar : liars) {
      plant(branch, liar);
      sendOnly(liar, MessageType.PROOF, MessageType.ECHO);
    }
    for (Page page : branch) {
      misled.forEach(it -> give(author, it, page));
      mesh.pass(5);
    }
    bridge.run();
    mesh.pass(1_000);

    return mesh.read(misled.getLast(), author, 1, 1, isLocal);
  }
}
