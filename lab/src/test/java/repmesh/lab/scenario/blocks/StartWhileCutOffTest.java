package repmesh.lab.scenario.blocks;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.accuse;
import static repmesh.lab.scenario.ScriptedMesh.blocks;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.status.Condition;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** Promise 4, for a node that restarts in the middle of a cut. */
class StartWhileCutOffTest {
  private static final Prefix BLOCKED = Prefix.parse("198.51.100.0/24");
  private static final Prefix SEEN_ALONE = Prefix.parse("203.0.113.0/24");

  private final ScriptedMesh mesh = ScriptedMesh.started(8);
  private final SimulatedMachine alone = mesh.seat(0);
  private Runnable heal = () -> {};

  @BeforeEach
  void blockAndCut() {
    accuse(mesh.seats(1, 4), BLOCKED);
    mesh.pass(10_000);
    heal = mesh.cut(List.of(alone));
    mesh.pass(35_000);
  }

  @Test
  void afterTenSecondsItShowsItsOwnDecisionsAndItsSavedBlocksAsStale() {
    ScriptedMesh.restart(alone);
    accuse(List.of(alone), SEEN_ALONE);

    mesh.pass(10_100);

    assertThat(alone.core().condition()).isEqualTo(Condition.STALE);
    assertThat(alone.core().decide(SEEN_ALONE).state()).isEqualTo(State.LOCAL);
    assertThat(blocks(alone, BLOCKED)).isTrue();
  }

  @Test
  void aSavedBlockThatWasLiftedMeanwhileGoesBeforeItIsFresh() {
    ScriptedMesh.restart(alone);
    mesh.seats(4, 8)
        .forEach(it -> mesh.post(it, new Entry(Kind.CLEAR, BLOCKED, Category.SCAN, 100), null));
    mesh.pass(20_000);

    heal.run();

    assertThat(mesh.await(() -> isFresh(alone), 10_000)).isTrue();
    assertThat(blocks(alone, BLOCKED)).isFalse();
  }

  /** Its last page is over a minute old, so nothing vouches for its clock. */
  @Test
  void itShowsItsSavedBlocksAfterALongerCutToo() {
    mesh.pass(60_000);
    ScriptedMesh.restart(alone);

    mesh.pass(30_000);

    assertThat(blocks(alone, BLOCKED)).isTrue();
  }

  @Test
  void aClockThatIsADayAheadEndsNoBlockOnItsDisk() {
    mesh.pass(60_000);
    alone.setClockError(86_400_000);
    ScriptedMesh.restart(alone);
    mesh.pass(30_000);

    alone.setClockError(0);
    ScriptedMesh.restart(alone);
    mesh.pass(10_100);

    assertThat(blocks(alone, BLOCKED)).isTrue();
  }

  @Test
  void whatAWrongClockHasEndedIsBackBeforeItIsFresh() {
    mesh.pass(60_000);
    alone.setClockError(86_400_000);
    ScriptedMesh.restart(alone);
    mesh.pass(30_000);

    heal.run();

    assertThat(mesh.await(() -> isFresh(alone), 10_000)).isTrue();
    assertThat(blocks(alone, BLOCKED)).isTrue();
  }
}
