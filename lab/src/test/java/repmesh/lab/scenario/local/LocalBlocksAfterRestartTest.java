package repmesh.lab.scenario.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.Physics;
import repmesh.lab.sim.world.SimulatedMachine;

/** A prefix is local while its own sensor said 0.95 within the life: no shorter, and no longer. */
class LocalBlocksAfterRestartTest {
  private static final Prefix FIRST = Prefix.parse("198.51.100.0/24");
  private static final Prefix SECOND = Prefix.parse("203.0.113.0/24");

  @Test
  void aRestartKeepsALocalBlock() {
    keepsALocalBlock(started());
  }

  @Test
  void andAtANodeThatStartsWhileItIsCutOff() {
    ScriptedMesh mesh = started();
    SimulatedMachine own = mesh.seat(0);
    accuse(mesh, own, FIRST);
    mesh.pass(12_000);

    own.kill();
    mesh.cut(List.of(own));
    own.start();
    mesh.pass(35_000);

    assertThat(enforced(own)).containsExactly(FIRST);
  }

  @Test
  void aNodeThatLostItsDiskHasItsLocalBlocksBeforeEnforcersMayDropAny() {
    ScriptedMesh mesh = started();
    SimulatedMachine own = mesh.seat(0);
    accuse(mesh, own, FIRST);
    mesh.pass(60_000);

    own.kill();
    own.disk().damage(1);
    own.start();

    assertThat(mesh.await(() -> own.meshCore().hasCaughtUp(), 20_000)).isTrue();
    assertThat(enforced(own)).containsExactly(FIRST);
  }

  @Test
  void aLocalBlockEndsOnTimeThoughOthersAccuseLater() {
    ScriptedMesh mesh = started();
    SimulatedMachine own = mesh.seat(0);
    accuse(mesh, own, FIRST);
    mesh.pass(500_000);
    accuse(mesh, own, SECOND);
    // That is 15%, and no block.
    accuse(mesh, mesh.seat(10), FIRST);
    accuse(mesh, mesh.seat(11), FIRST);
    mesh.pass(400_000);

    assertThat(own.core().localBlocks()).extracting(Block::prefix).containsExactly(SECOND);
    assertThat(enforced(own)).as("300 s after the first verdict expired").containsExactly(SECOND);
  }

  private static void keepsALocalBlock(ScriptedMesh mesh) {
    SimulatedMachine own = mesh.seat(0);
    accuse(mesh, own, FIRST);
    mesh.pass(12_000);
    assertThat(enforced(own)).containsExactly(FIRST);

    own.kill();
    own.start();
    assertThat(mesh.await(() -> isWhole(own), 60_000)).isTrue();
    mesh.pass(10_000);

    assertThat(own.core().decide(FIRST).state()).isEqualTo(State.LOCAL);
  }

  private static ScriptedMesh started() {
    var mesh = ScriptedMesh.of(20, 10, Rules.DEFAULT, Physics.TYPICAL, 1);
    mesh.members().forEach(SimulatedMachine::start);
    assertThat(mesh.await(() -> isWhole(mesh.seat(0)) && isWhole(mesh.seat(1)), 60_000)).isTrue();
    mesh.pass(10_000);
    return mesh;
  }

  private static boolean isWhole(SimulatedMachine machine) {
    return machine.saysFresh() && machine.core().hasWholeEvidence();
  }

  private static void accuse(ScriptedMesh mesh, SimulatedMachine author, Prefix prefix) {
    var outcomes = new ArrayList<Outcome>();
    List<Entry> verdict = List.of(new Entry(Kind.ATTACK, prefix, Category.OTHER, 95));
    author.ask(node -> node.post(verdict, null, outcomes::add));
    mesh.await(() -> !outcomes.isEmpty(), 6_000);
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Acknowledged.class);
  }

  /** What the enforcers were last told. Asking for a prefix would bring it up to date first. */
  private static List<Prefix> enforced(SimulatedMachine machine) {
    var prefixes = new ArrayList<Prefix>();
    machine.core().forEachDecided(Set.of(State.LOCAL), (prefix, _) -> prefixes.add(prefix));
    return prefixes;
  }
}
