package repmesh.lab.scenario.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.NEVER_SAID;
import static repmesh.lab.scenario.ScriptedMesh.SAID;
import static repmesh.lab.scenario.ScriptedMesh.snapshot;
import static repmesh.lab.scenario.ScriptedMesh.wipe;
import static repmesh.lab.scenario.Tampering.withhold;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.replication.Outcome;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** A node starts while some seats say nothing, and another has lost its disk since it stopped. */
class LostDiskAndSilenceTest {
  @ParameterizedTest
  @CsvSource({"7, 1, false", "7, 1, true", "11, 2, false", "11, 2, true"})
  void asManyAsMayLieCannotStopALogByTheirSilence(int seats, int silent, boolean isWiped) {
    ScriptedMesh mesh = ScriptedMesh.started(seats);
    SimulatedMachine author = mesh.seat(0);
    mesh.acknowledges(author, 1);
    author.losePower();
    if (isWiped) {
      author.disk().damage(1);
    }
    for (SimulatedMachine liar : mesh.seats(seats - silent, seats)) {
      withhold(liar, MessageType.LOG_END);
    }
    wipe(mesh.seat(1));
    mesh.pass(5_000);
    author.start();
    mesh.pass(12_000);

    assertThat(mesh.post(author, SAID, null)).isEqualTo(new Outcome.Acknowledged(2, 2));
  }

  /** The two could be all who held a page, but the wiped one has noted that it held none. */
  @Test
  void fiveSeatsWriteAfterAnOutageThatLeftOneDeadAndOneWiped() {
    assertThat(writeWithOneDeadAndOneWiped(5, SimulatedMachine::losePower, _ -> {}))
        .isEqualTo(new Outcome.Acknowledged(1, 1));
  }

  @Test
  void soDoFour() {
    assertThat(writeWithOneDeadAndOneWiped(4, SimulatedMachine::losePower, _ -> {}))
        .isEqualTo(new Outcome.Acknowledged(1, 1));
  }

  @Test
  void withoutARebootTheOthersDoIfThatOneHasLostBothFolders() {
    assertThat(
            writeWithOneDeadAndOneWiped(
                5, SimulatedMachine::kill, wiped -> wiped.keyFolder().lose()))
        .isInstanceOf(Outcome.NotDurable.class);
  }

  private static Outcome writeWithOneDeadAndOneWiped(
      int size, Consumer<SimulatedMachine> outage, Consumer<SimulatedMachine> moreHarm) {
    ScriptedMesh mesh = ScriptedMesh.started(size);
    List<SimulatedMachine> seats = mesh.members();
    seats.forEach(outage);
    seats.get(1).disk().damage(1);
    moreHarm.accept(seats.get(1));
    mesh.pass(5_000);
    seats.subList(0, size - 1).forEach(SimulatedMachine::start);
    mesh.pass(20_000);

    mesh.allBut(List.of(seats.get(1), seats.getLast())).forEach(it -> mesh.acknowledges(it, 1));
    return mesh.post(seats.get(1), SAID, null);
  }

  @Test
  void aSnapshotWaitsIfTheSilentAndTheWipedMayBeAllWhoHeldAPage() {
    assertThat(postFromASnapshot(false)).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void andIfOneOfThemLiesInstead() {
    assertThat(postFromASnapshot(true)).isNotEqualTo(new Outcome.Acknowledged(1, 1));
  }

  /** Of seats 0 to 3, which hold entry 1, one is put back, one is wiped and one is dead. */
  private static Outcome postFromASnapshot(boolean theLastLies) {
    ScriptedMesh mesh = ScriptedMesh.started(7);
    SimulatedMachine author = mesh.seat(0);
    Runnable putBack = snapshot(author);
    Runnable forget = snapshot(mesh.seat(2));
    Runnable forgetAtTheFifth = snapshot(mesh.seat(4));
    Runnable heal = mesh.cut(mesh.seats(0, 5));
    mesh.acknowledges(author, 1);
    mesh.seats(0, 5).forEach(SimulatedMachine::losePower);
    forgetAtTheFifth.run();
    mesh.seat(4).start();
    mesh.pass(5_000);
    heal.run();
    for (SimulatedMachine holder : List.of(mesh.seat(1), mesh.seat(2))) {
      holder.disk().damage(1);
      holder.start();
    }
    if (theLastLies) {
      forget.run();
      mesh.seat(2).start();
    }
    putBack.run();
    author.start();
    mesh.pass(12_000);
    return mesh.post(author, NEVER_SAID, null);
  }
}
