package repmesh.lab.scenario.rosters;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.StolenLog.give;
import static repmesh.lab.scenario.Tampering.tamper;

import java.util.List;
import java.util.stream.Stream;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.Colluders;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.SimulatedMachine;

/** A mesh of 10 grows to 16, while three captured founders keep some others on the old roster. */
final class OldRoster {
  private OldRoster() {}

  /**
   * The liars, seats 1 to 3, help the growth along, and keep it from the other founders below
   * {@code cutOff}. Returns what ends the cut, once the new seats count.
   */
  static Runnable growWithoutTheFirst(int cutOff, ScriptedMesh mesh) {
    List<SimulatedMachine> misled =
        Stream.concat(Stream.of(mesh.seat(0)), mesh.seats(4, cutOff).stream()).toList();
    List<SimulatedMachine> added =
        mesh.world().addSeats(List.of(0, 1, 2, 3, 0, 1), mesh.world().nowMillis() + 10_000);
    List<SimulatedMachine> others = mesh.seats(cutOff, 16);
    List<Runnable> copies = mesh.seats(1, 4).stream().map(ScriptedMesh::snapshot).toList();
    Runnable join = mesh.separate(misled, others);
    for (SimulatedMachine liar : mesh.seats(1, 4)) {
      tamper(
          liar,
          (to, message) ->
              misled.contains(to) && message.type() == MessageType.MEMBERSHIP_UPDATE
                  ? null
                  : message);
    }
    mesh.publishRosterAt(mesh.seat(9));
    added.forEach(SimulatedMachine::start);
    assertThat(
            mesh.await(
                () -> others.stream().allMatch(it -> it.core().rosterInForce().seatCount() == 16),
                15_000))
        .as("set-up")
        .isTrue();
    // The liars' nodes go back to the old roster.
    Runnable heal = mesh.cut(mesh.seats(0, cutOff));
    join.run();
    for (int liar = 1; liar < 4; liar++) {
      copies.get(liar - 1).run();
      mesh.seat(liar).start();
    }
    return heal;
  }

  /** Three of the ten founders are a quorum by the old roster. */
  static void vote(ScriptedMesh mesh, Kind kind, Prefix prefix, long stampMillis) {
    for (SimulatedMachine liar : mesh.seats(1, 4)) {
      give(
          liar,
          mesh.seat(0),
          StolenLog.atItsEnd(mesh, liar)
              .sign(List.of(new Entry(kind, prefix, Category.SCAN, 100)), stampMillis));
    }
    Colluders.of(mesh, mesh.seats(1, 4))
        .hideRosters()
        .attest(kind == Kind.ATTACK ? Stance.ATTACK : Stance.CLEAR, prefix, stampMillis);
  }
}
