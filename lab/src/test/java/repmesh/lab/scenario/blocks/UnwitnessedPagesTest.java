package repmesh.lab.scenario.blocks;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.SAID;
import static repmesh.lab.scenario.ScriptedMesh.restart;
import static repmesh.lab.scenario.StolenLog.show;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.Physics;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * A liar shows 60 pages to all and has none stored. Then it shows others to a node that restarts.
 */
class UnwitnessedPagesTest {
  private static final Entry VERDICT =
      new Entry(Kind.ATTACK, Prefix.parse("203.0.113.0/24"), Category.SCAN, 100);
  private static final int SEATS = 11;

  private final ScriptedMesh mesh = ScriptedMesh.of(SEATS, 2, Rules.DEFAULT, Physics.TYPICAL, 1);
  private final SimulatedMachine liar = mesh.seat(0);
  private final SimulatedMachine victim = mesh.seat(1);
  private final List<SimulatedMachine> honest = mesh.seats(1, SEATS);

  private long stampMillis;

  @BeforeEach
  void restartOneNodeOnceTheyAreOld() {
    mesh.start(honest);
    stampMillis = mesh.meshMillis();
    StolenLog log = StolenLog.atItsStart(mesh, liar);
    for (int i = 0; i < 60; i++) {
      show(liar, honest, log.sign(SAID));
      mesh.pass(2_000);
    }
    restart(victim);
  }

  @Test
  void othersThatComeOneByOneInTheirPlaceDoNotKeepItFromTallying() {
    StolenLog other = StolenLog.atItsStart(mesh, liar);
    for (int i = 0; i < 15; i++) {
      mesh.pass(2_000);
      show(liar, List.of(victim), other.sign(List.of(VERDICT), stampMillis));
    }

    assertThat(victim.core().status().forked()).containsExactly(liar.number());
    assertThat(victim.core().hasWholeEvidence()).isTrue();
  }

  @Test
  void itDoesNotBlockAloneOnAnotherInTheirPlace() {
    assertThat(mesh.await(victim.core()::hasWholeEvidence, 60_000)).isTrue();

    show(
        liar,
        List.of(victim),
        StolenLog.atItsStart(mesh, liar).sign(List.of(VERDICT), stampMillis));
    accuse(honest.subList(1, 3));

    assertThat(honest).noneMatch(UnwitnessedPagesTest::blocks);

    accuse(honest.subList(3, 4));

    assertThat(honest).allMatch(UnwitnessedPagesTest::blocks);
  }

  private void accuse(List<SimulatedMachine> accusers) {
    accusers.forEach(it -> it.ask(node -> node.post(List.of(VERDICT), null, _ -> {})));
    mesh.pass(10_000);
  }

  private static boolean blocks(SimulatedMachine machine) {
    return machine.core().decide(VERDICT.prefix()).state() == State.BLOCK;
  }
}
