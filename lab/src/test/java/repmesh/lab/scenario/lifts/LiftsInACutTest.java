package repmesh.lab.scenario.lifts;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.accuse;
import static repmesh.lab.scenario.ScriptedMesh.blocks;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;
import static repmesh.lab.scenario.ScriptedMesh.lists;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.Watcher;

/** Old quorums at a node that is, or was, cut off. */
class LiftsInACutTest {
  private static final Prefix PARTNER = Prefix.parse("203.0.113.0/24");
  private static final Prefix ATTACKER = Prefix.parse("192.0.2.0/24");

  private final ScriptedMesh mesh = ScriptedMesh.started(6);
  private final SimulatedMachine away = mesh.seat(5);

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000, 6_000})
  void aHealEnforcesNoBlockThatWasMadeAndLiftedInTheCut(int claimsLateMillis) {
    Runnable heal = mesh.cut(List.of(away));
    mesh.pass(12_000);
    accuse(mesh.seats(0, 2), PARTNER);
    accuse(mesh.seats(0, 2), ATTACKER);
    mesh.pass(PROMISED_MILLIS);
    assertThat(blocks(mesh.seat(0), PARTNER)).as("set-up").isTrue();
    post(mesh.seats(2, 5), Kind.CLEAR, PARTNER, 100);
    mesh.pass(20_000);
    assertThat(blocks(mesh.seat(0), PARTNER)).as("set-up").isFalse();
    List<Prefix> enforced = watchQuorums(mesh);

    List<SimulatedMachine> others = mesh.seats(0, 5);
    others.forEach(
        it -> it.intercept((to, frame) -> to.equals(away) && isOfClaims(frame) ? null : frame));
    mesh.after(claimsLateMillis, () -> others.forEach(it -> it.lose(Set.of())));
    heal.run();
    mesh.pass(PROMISED_MILLIS);

    assertThat(enforced).doesNotContain(PARTNER);
    assertThat(isFresh(away) && blocks(away, ATTACKER) && !blocks(away, PARTNER)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000})
  void aHealBeginsNoBlockThatWaitingClearsHaveOutdone(int healedLaterMillis) {
    ScriptedMesh wide = ScriptedMesh.started(16);
    Runnable first = wide.cut(wide.seats(11, 12));
    Runnable rest = wide.cut(wide.seats(12, 16));
    wide.pass(12_000);
    accuse(wide.seats(8, 12), PARTNER);
    wide.pass(5_000);
    post(wide.seats(0, 4), Kind.CLEAR, PARTNER, 100);
    wide.pass(15_000);
    List<Prefix> enforced = watchQuorums(wide);

    first.run();
    wide.after(healedLaterMillis, rest);
    wide.pass(2 * PROMISED_MILLIS);

    assertThat(enforced).isEmpty();
  }

  @Test
  void clearsThatGoOnWaitingHoldANewBlockBackOnlyForSeconds() {
    ScriptedMesh wide = ScriptedMesh.started(16);
    Runnable first = wide.cut(wide.seats(11, 12));
    var _ = wide.cut(wide.seats(12, 16));
    wide.pass(12_000);
    accuse(wide.seats(8, 12), ATTACKER);
    wide.pass(5_000);
    post(wide.seats(0, 4), Kind.CLEAR, ATTACKER, 100);
    wide.pass(5_000);

    first.run();
    wide.pass(PROMISED_MILLIS);

    assertThat(wide.seats(0, 12)).allMatch(it -> blocks(it, ATTACKER) && isFresh(it));
  }

  @Test
  void andTheClearsOfLiarsAloneNotAtAll() {
    ScriptedMesh wide = ScriptedMesh.started(16);
    accuse(wide.seats(0, 3), ATTACKER);
    wide.pass(2_000);
    post(wide.seats(13, 16), Kind.CLEAR, ATTACKER, 100);
    wide.pass(5_000);

    accuse(wide.seats(3, 4), ATTACKER);
    wide.pass(2_000);

    assertThat(wide.members()).allMatch(it -> blocks(it, ATTACKER));
  }

  @Test
  void aQuorumThatBuildsUpSlowlyInACutIsEnforcedInTime() {
    var _ = mesh.cut(mesh.seats(4, 6));
    mesh.pass(12_000);
    accuse(mesh.seats(4, 5), ATTACKER);
    mesh.pass(30_000);

    accuse(List.of(away), ATTACKER);

    mesh.pass(4_000);
    assertThat(mesh.seats(4, 6)).allMatch(it -> lists(it, ATTACKER));
  }

  private static boolean isOfClaims(byte[] frame) {
    MessageType type = MessageType.of(frame);
    return type == MessageType.CLAIM
        || type == MessageType.CLAIMS
        || type == MessageType.CERTIFICATE;
  }

  private static List<Prefix> watchQuorums(ScriptedMesh mesh) {
    var enforced = new ArrayList<Prefix>();
    mesh.world()
        .watch(
            new Watcher() {
              @Override
              public void foundAQuorum(SimulatedMachine machine, Prefix prefix) {
                enforced.add(prefix);
              }

              @Override
              public void blocked(SimulatedMachine machine, Prefix prefix) {
                enforced.add(prefix);
              }
            });
    return enforced;
  }
}
