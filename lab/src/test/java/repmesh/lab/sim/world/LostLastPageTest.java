package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import repmesh.core.custody.Outcome;
import repmesh.core.decision.State;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;

/** Where no verdict is held back, a wiped node takes its local blocks from its own news. */
class LostLastPageTest {
  private static final Prefix ATTACKER = Prefix.parse("198.51.100.0/24");
  private static final Entry ACCUSATION = new Entry(Kind.ATTACK, ATTACKER, Category.SCAN, 100);

  @Test
  void aWipedNodeIsNotFreshWithoutTheLocalBlocksOfItsLastPage() {
    isNotFreshWithoutThemAfter(Logbooks::wipe);
  }

  @Test
  void norIsOneThatHasOnlyTheDraftOfThatPage() {
    isNotFreshWithoutThemAfter(author -> {
      author.disk().lose(author.number(), Logbooks.pageOfEntry(author, 1).header().number());
      author.start();
    });
  }

  /** Only its witnesses have the page. It returns among the others, who are a wide majority. */
  private static void isNotFreshWithoutThemAfter(Consumer<Machine> lossAndStart) {
    var mesh = Logbooks.started(50);
    World world = mesh.world();
    Machine author = world.machine(0);
    List<Machine> holders =
        world.witnessesOf(author).stream().filter(it -> !it.equals(author)).toList();
    List<Machine> others =
        world.members().stream().filter(it -> !it.equals(author) && !holders.contains(it)).toList();
    // The cut falls between two pages, so the others have the news of all but the last.
    long seals = author.seals();
    world.timeline().runUntil(() -> author.seals() > seals, 10_000);
    mesh.runFor(400);
    Runnable heal = world.network().cut(others, Network.Way.BOTH);
    assertThat(mesh.post(author, ACCUSATION, null))
        .as("set-up")
        .isInstanceOf(Outcome.Acknowledged.class);
    assertThat(blocksLocally(author)).as("set-up").isTrue();
    author.kill();
    holders.forEach(Machine::kill);
    mesh.runFor(2 * Network.SILENCE_MILLIS);
    heal.run();

    lossAndStart.accept(author);

    BooleanSupplier isFreshWithout = () -> author.saysFresh() && !blocksLocally(author);
    boolean wasFreshWithout = world.timeline().runUntil(isFreshWithout, 30_000);
    holders.forEach(Machine::start);
    mesh.runFor(20_000);
    assertThat(author.saysFresh() && blocksLocally(author))
        .as("once the holders are back")
        .isTrue();
    assertThat(wasFreshWithout).as("fresh without its local block").isFalse();
  }

  private static boolean blocksLocally(Machine machine) {
    return machine.node().decide(ATTACKER).state() == State.LOCAL;
  }
}
