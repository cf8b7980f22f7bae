package repmesh.lab.scenario.freshness;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.route.Forward;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;

/**
 * Two liars of 11 are all that joins three groups. They carry one group's page to the next group
 * only, so each page of a quorum is acknowledged, and no group has all three.
 */
class BridgedGroupsTest {
  private static final Prefix SPLIT = Prefix.parse("192.0.2.0/24");

  private final ScriptedMesh mesh = ScriptedMesh.started(11);
  private final List<SimulatedMachine> liars = mesh.seats(0, 2);
  private final List<SimulatedMachine> honest = mesh.seats(2, 11);

  /** What happens between the acknowledgements and the looks. */
  enum Meanwhile {
    NOTHING,
    LIARS_CARRY_NOTHING,
    ALL_RESTART
  }

  @ParameterizedTest
  @EnumSource
  void nobodyIsFreshWithoutTheBlockAndAllHaveItAtTheHeal(Meanwhile meanwhile) {
    List<Runnable> heals = acknowledgeASplitQuorum(Kind.ATTACK);
    switch (meanwhile) {
      case NOTHING -> mesh.pass(PROMISED_MILLIS);
      case LIARS_CARRY_NOTHING -> {
        Runnable bridge = mesh.separate(liars, honest);
        mesh.pass(2 * PROMISED_MILLIS);
        bridge.run();
      }
      case ALL_RESTART -> {
        mesh.pass(PROMISED_MILLIS);
        honest.forEach(ScriptedMesh::restart);
      }
    }

    assertThat(mesh.await(this::someoneIsWrong, 4 * PROMISED_MILLIS)).isFalse();
    assertThat(honest).allMatch(it -> it.meshCore().hasWholeEvidence(), "set-up: all are in touch");

    heals.forEach(Runnable::run);
    turnFreshOnlyWhen(it -> ScriptedMesh.blocks(it, SPLIT));
  }

  @Test
  void norWithoutTheLift() {
    post(mesh.seats(3, 7), Kind.ATTACK, SPLIT, 100);
    mesh.pass(PROMISED_MILLIS);
    List<Runnable> heals = acknowledgeASplitQuorum(Kind.CLEAR);
    mesh.pass(4 * PROMISED_MILLIS);
    assertThat(honest).allMatch(it -> ScriptedMesh.blocks(it, SPLIT) && !ScriptedMesh.isFresh(it));

    heals.forEach(Runnable::run);

    turnFreshOnlyWhen(it -> !ScriptedMesh.blocks(it, SPLIT));
  }

  private void turnFreshOnlyWhen(Predicate<SimulatedMachine> isRight) {
    for (long millis = 0; millis < PROMISED_MILLIS; millis += 10) {
      mesh.pass(10);
      assertThat(honest)
          .as("after %d ms", millis)
          .allMatch(isRight.or(it -> !ScriptedMesh.isFresh(it)));
    }
    assertThat(honest).allMatch(ScriptedMesh::isFresh);
  }

  private boolean someoneIsWrong() {
    return !freshWithout(honest, SPLIT).isEmpty();
  }

  private List<Runnable> acknowledgeASplitQuorum(Kind kind) {
    liars.forEach(liar ->
        Tampering.tamper(
            liar,
            (to, message) ->
                message instanceof Forward detour
                    ? withShownPages(detour, to)
                    : RelayedHeartbeatsTest.only(page -> isShown(page.reporter(), to), message)));
    List<Runnable> heals =
        List.of(
            mesh.separate(mesh.seats(2, 5), mesh.seats(5, 11)),
            mesh.separate(mesh.seats(5, 8), mesh.seats(8, 11)));
    mesh.pass(3_000);
    List<Outcome> outcomes =
        post(List.of(mesh.seat(2), mesh.seat(5), mesh.seat(8)), kind, SPLIT, 100);
    mesh.await(() -> outcomes.size() == 3, PROMISED_MILLIS);
    assertThat(outcomes).hasSize(3).allMatch(Outcome.Acknowledged.class::isInstance);
    return heals;
  }

  private static Forward withShownPages(Forward detour, SimulatedMachine to) {
    return new Forward(
        detour.isLastHop(),
        detour.frames().stream()
            .filter(it ->
                MessageType.of(it.frame()) != MessageType.STORE
                    || !detour.isLastHop()
                    || isShown(it.node(), to))
            .toList());
  }

  private static boolean isShown(int author, SimulatedMachine to) {
    return author < 2
        || to.number() < 2
        || Math.floorMod(group(to.number()) - group(author), 3) <= 1;
  }

  private static int group(int seat) {
    return (seat - 2) / 3;
  }
}
