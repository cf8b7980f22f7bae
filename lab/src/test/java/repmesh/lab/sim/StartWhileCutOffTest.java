package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.RunningMesh.accuse;
import static repmesh.lab.sim.RunningMesh.blocks;
import static repmesh.lab.sim.RunningMesh.isFresh;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.State;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.sync.Condition;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Network.Way;

/** Promise 4, for a node that restarts in the middle of a cut. */
class StartWhileCutOffTest {
  private static final Prefix BLOCKED = Prefix.parse("198.51.100.0/24");
  private static final Prefix SEEN_ALONE = Prefix.parse("203.0.113.0/24");

  private final RunningMesh mesh = RunningMesh.of(8);
  private final Machine alone = mesh.machine(0);
  private Runnable heal = () -> {};

  @BeforeEach
  void blockAndCut() {
    accuse(mesh.machines(1, 4), BLOCKED);
    mesh.runFor(10_000);
    heal = mesh.world().network().cut(List.of(alone), Way.BOTH);
    mesh.runFor(35_000);
  }

  @Test
  void afterTenSecondsItShowsItsOwnDecisionsAndItsSavedBlocksAsStale() {
    RunningMesh.restart(alone);
    accuse(List.of(alone), SEEN_ALONE);

    mesh.runFor(10_100);

    assertThat(alone.node().condition()).isEqualTo(Condition.STALE);
    assertThat(alone.node().decide(SEEN_ALONE).state()).isEqualTo(State.LOCAL);
    assertThat(blocks(alone, BLOCKED)).isTrue();
  }

  @Test
  void aSavedBlockThatWasLiftedMeanwhileGoesBeforeItIsFresh() {
    RunningMesh.restart(alone);
    mesh.machines(4, 8)
        .forEach(it -> mesh.post(it, new Entry(Kind.CLEAR, BLOCKED, Category.SCAN, 100), null));
    mesh.runFor(20_000);

    heal.run();

    assertThat(mesh.world().timeline().runUntil(() -> isFresh(alone), 10_000)).isTrue();
    assertThat(blocks(alone, BLOCKED)).isFalse();
  }

  /** Its last page is over a minute old, so nothing vouches for its clock. */
  @Test
  void itShowsItsSavedBlocksAfterALongerCutToo() {
    mesh.runFor(60_000);
    RunningMesh.restart(alone);

    mesh.runFor(30_000);

    assertThat(blocks(alone, BLOCKED)).isTrue();
  }

  @Test
  void aClockThatIsADayAheadEndsNoBlockOnItsDisk() {
    mesh.runFor(60_000);
    alone.setClockError(86_400_000);
    RunningMesh.restart(alone);
    mesh.runFor(30_000);

    alone.setClockError(0);
    RunningMesh.restart(alone);
    mesh.runFor(10_100);

    assertThat(blocks(alone, BLOCKED)).isTrue();
  }

  @Test
  void whatAWrongClockHasEndedIsBackBeforeItIsFresh() {
    mesh.runFor(60_000);
    alone.setClockError(86_400_000);
    RunningMesh.restart(alone);
    mesh.runFor(30_000);

    heal.run();

    assertThat(mesh.world().timeline().runUntil(() -> isFresh(alone), 10_000)).isTrue();
    assertThat(blocks(alone, BLOCKED)).isTrue();
  }
}
