package repmesh.lab.scenario.local;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.pageOfEntry;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork;

/** A wiped node takes its local blocks from its own log. */
class LostLastPageTest {
  private static final Prefix ATTACKER = Prefix.parse("198.51.100.0/24");
  private static final Entry ACCUSATION = new Entry(Kind.ATTACK, ATTACKER, Category.SCAN, 100);

  @Test
  void aWipedNodeIsNotFreshWithoutTheLocalBlocksOfItsLastPage() {
    isNotFreshWithoutThemAfter(ScriptedMesh::wipe);
  }

  @Test
  void norIsOneThatHasOnlyTheDraftOfThatPage() {
    isNotFreshWithoutThemAfter(author -> {
      author.disk().lose(author.number(), pageOfEntry(author, 1).number());
      author.start();
    });
  }

  /** Only its witnesses have the page. It returns among the others, who are a wide majority. */
  private static void isNotFreshWithoutThemAfter(Consumer<SimulatedMachine> lossAndStart) {
    var mesh = ScriptedMesh.started(50);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> holders =
        mesh.witnessesOf(author).stream().filter(it -> !it.equals(author)).toList();
    List<SimulatedMachine> others =
        mesh.members().stream().filter(it -> !it.equals(author) && !holders.contains(it)).toList();
    Runnable heal = mesh.cut(others);
    assertThat(mesh.post(author, ACCUSATION, null))
        .as("set-up")
        .isInstanceOf(Outcome.NotDurable.class);
    assertThat(blocksLocally(author)).as("set-up").isTrue();
    author.kill();
    holders.forEach(SimulatedMachine::kill);
    mesh.pass(2 * SimulatedNetwork.SILENCE_MILLIS);
    heal.run();

    lossAndStart.accept(author);

    BooleanSupplier isFreshWithout = () -> author.saysFresh() && !blocksLocally(author);
    boolean wasFreshWithout = mesh.await(isFreshWithout, 30_000);
    holders.forEach(SimulatedMachine::start);
    mesh.pass(20_000);
    assertThat(author.saysFresh() && blocksLocally(author))
        .as("once the holders are back")
        .isTrue();
    assertThat(wasFreshWithout).as("fresh without its local block").isFalse();
  }

  private static boolean blocksLocally(SimulatedMachine machine) {
    return machine.core().decide(ATTACKER).state() == State.LOCAL;
  }
}
