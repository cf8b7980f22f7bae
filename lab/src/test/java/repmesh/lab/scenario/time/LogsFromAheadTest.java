package repmesh.lab.scenario.time;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.decide;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;
import static repmesh.lab.scenario.ScriptedMesh.post;
import static repmesh.lab.scenario.ScriptedMesh.wipe;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.replication.read.Reading;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;

/** Logs are written on clocks that are a year ahead. Then most seats get older disks back. */
class LogsFromAheadTest {
  private static final Prefix BEFORE = Prefix.parse("192.0.2.0/26");
  private static final Prefix AHEAD = Prefix.parse("192.0.2.64/26");
  private static final Prefix AFTER = Prefix.parse("192.0.2.128/26");
  private static final long YEAR_MILLIS = 365 * 86_400_000L;

  @Test
  void noEntryIsLostAndTheTimeStaysAhead() {
    var mesh = ScriptedMesh.started(16);
    List<SimulatedMachine> all = mesh.seats(0, 16);
    SimulatedMachine author = all.getFirst();
    assertThat(mesh.post(author, accusation(BEFORE), "a")).isEqualTo(acknowledged(1));
    all.forEach(SimulatedMachine::kill);
    List<Runnable> restores = mesh.seats(3, 12).stream().map(it -> it.disk().backUp()).toList();
    start(mesh, mesh.seats(0, 12), YEAR_MILLIS);
    assertThat(mesh.post(author, accusation(AHEAD), "b")).isEqualTo(acknowledged(2));
    all.forEach(SimulatedMachine::kill);
    restores.forEach(Runnable::run);
    start(mesh, mesh.seats(3, 16), 0);
    start(mesh, mesh.seats(0, 3), 0);

    assertThat(mesh.post(author, accusation(AFTER), "c")).isEqualTo(acknowledged(3));
    wipe(all.getLast());
    wipe(author);
    mesh.pass(20_000);
    assertThat(mesh.post(author, accusation(AHEAD), "b")).isEqualTo(acknowledged(2));
    assertThat(mesh.read(all.getLast(), author, 1, 10, false))
        .isInstanceOfSatisfying(Reading.Entries.class, it -> assertThat(it.entries()).hasSize(3));
    List.of(BEFORE, AFTER).forEach(it -> post(mesh.seats(12, 15), Kind.ATTACK, it, 100));
    mesh.pass(PROMISED_MILLIS);

    for (SimulatedMachine node : all) {
      assertThat(node.core().status().forked()).isEmpty();
      assertThat(isFresh(node)).isTrue();
      assertThat(decide(node, BEFORE).state()).isNotEqualTo(State.BLOCK);
      assertThat(decide(node, AFTER).state()).isEqualTo(State.BLOCK);
    }
    assertThat(all.getLast().core().support(AHEAD)).isEqualTo(1.0 / 16);
  }

  @Test
  void aQuorumFromALaterOutageStillBlocks() {
    ScriptedMesh mesh = ScriptedMesh.started(16);
    List<SimulatedMachine> all = mesh.seats(0, 16);
    all.forEach(SimulatedMachine::kill);
    List<Runnable> restores = mesh.seats(3, 12).stream().map(it -> it.disk().backUp()).toList();
    start(mesh, mesh.seats(0, 12), YEAR_MILLIS);
    all.forEach(SimulatedMachine::kill);
    restores.forEach(Runnable::run);
    start(mesh, mesh.seats(3, 16), 0);
    start(mesh, mesh.seats(0, 3), 0);

    List<SimulatedMachine> away = mesh.seats(9, 16);
    away.forEach(SimulatedMachine::kill);
    mesh.seats(6, 9).forEach(Tampering::abstain);
    mesh.pass(40_000);
    List<Outcome> accused = post(mesh.seats(0, 4), Kind.ATTACK, AFTER, 100);
    mesh.pass(720_000);
    assertThat(accused).hasSize(4).allMatch(Outcome.NotDurable.class::isInstance);
    away.forEach(SimulatedMachine::start);
    mesh.pass(60_000);

    assertThat(blocking(away, AFTER)).isEqualTo(away);
  }

  private static void start(
      ScriptedMesh mesh, List<SimulatedMachine> machines, long clockErrorMillis) {
    machines.forEach(it -> it.setClockError(clockErrorMillis));
    machines.forEach(SimulatedMachine::start);
    mesh.pass(20_000);
  }

  private static Entry accusation(Prefix prefix) {
    return new Entry(Kind.ATTACK, prefix, Category.SCAN, 100);
  }

  private static Outcome acknowledged(long seq) {
    return new Outcome.Acknowledged(seq, seq);
  }
}
