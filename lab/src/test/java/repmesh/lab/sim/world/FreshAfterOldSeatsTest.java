package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.evidence.Stance.NEVER;
import static repmesh.lab.sim.world.DirectedMesh.PROMISED_MILLIS;
import static repmesh.lab.sim.world.DirectedMesh.blocking;
import static repmesh.lab.sim.world.DirectedMesh.blocks;
import static repmesh.lab.sim.world.DirectedMesh.isFresh;
import static repmesh.lab.sim.world.DirectedMesh.post;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.Quorums;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Changes;
import repmesh.lab.hostile.Pact;
import repmesh.lab.sim.world.Network.Way;

/** A node learns late that the mesh has grown to 16 seats, of which three founders are captured. */
class FreshAfterOldSeatsTest {
  private static final Prefix PARTNER = Prefix.parse("203.0.113.0/24");
  private static final Prefix ATTACKER = Prefix.parse("192.0.2.0/24");
  private static final int STEP_MILLIS = 10;

  /** With the liars it is a majority of its first roster, but no wide one, so it says stale. */
  @Test
  void aRebuiltNodeDoesNotTurnFreshWithTheBlockOfItsOldRoster() {
    DirectedMesh mesh = DirectedMesh.started(7);
    grow(mesh, 7, 30_000);
    mesh.pass(60_000);
    Machine victim = mesh.world().machine(0);
    victim.losePower();
    victim.disk().damage(1);
    Runnable heal = mesh.world().network().separate(List.of(victim), mesh.seats(4, 16));
    victim.start();
    var pact = new Pact(0, Long.MAX_VALUE, 0, 0, Rules.DEFAULT.memoryMillis());
    for (Machine liar : mesh.seats(1, 4)) {
      liar.kill();
      liar.corrupt(List.of(), pact);
      liar.start();
      liar.order("hide-papers");
      liar.order("attest attack " + PARTNER);
    }
    mesh.pass(40_000);
    assertThat(blocks(victim, PARTNER)).isTrue();
    assertThat(isFresh(victim)).isFalse();

    heal.run();

    assertIsFreshOnlyWhenRight(mesh, PARTNER, false);
  }

  /** Six of ten are a wide majority, so it says fresh until it has the new roster. */
  @ParameterizedTest
  @CsvSource({"0", "600000"})
  void aNodeThatWasFreshByItsOldRosterCeasesToBe(long ageMillis) {
    DirectedMesh mesh = DirectedMesh.started(10);
    Runnable heal = growWithoutTheFirst(6, mesh);
    long quorumMillis = mesh.meshMillis() - ageMillis;
    attest(mesh, new Quorums(PARTNER, quorumMillis, NEVER, quorumMillis));
    mesh.pass(10_000);
    assertThat(blocks(mesh.world().machine(0), PARTNER)).isTrue();

    heal.run();

    assertIsFreshOnlyWhenRight(mesh, PARTNER, false);
  }

  @Test
  void norIsItFreshWithTheLiftOfItsOldRoster() {
    DirectedMesh mesh = DirectedMesh.started(10);
    post(mesh.seats(4, 10), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);
    Runnable heal = growWithoutTheFirst(6, mesh);
    attest(mesh, new Quorums(ATTACKER, mesh.meshMillis() - 1, mesh.meshMillis(), NEVER));
    mesh.pass(10_000);
    assertThat(blocks(mesh.world().machine(0), ATTACKER)).isFalse();

    heal.run();

    assertIsFreshOnlyWhenRight(mesh, ATTACKER, true);
  }

  /** They attest a block that is true, and deny it once the node is back. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void liarsCannotKeepItStaleOverABlockThatTheMeshHolds(boolean areSilent) {
    DirectedMesh mesh = DirectedMesh.started(10);
    Runnable heal = growWithoutTheFirst(6, mesh);
    post(mesh.seats(6, 10), Kind.ATTACK, ATTACKER, 100);
    attest(mesh, new Quorums(ATTACKER, mesh.meshMillis(), NEVER, mesh.meshMillis()));
    mesh.pass(10_000);
    assertThat(blocks(mesh.world().machine(0), ATTACKER)).isTrue();
    deny(mesh, areSilent);

    heal.run();

    assertIsFreshOnlyWhenRight(mesh, ATTACKER, true);
  }

  /** Blocks are made all through a change that every node knows of beforehand. */
  @Test
  void anOrdinaryGrowthMakesNoFounderStale() {
    DirectedMesh mesh = DirectedMesh.started(10);
    grow(mesh, 10, 30_000);
    deny(mesh, false);
    mesh.pass(28_000);

    for (int step = 0; step < 200; step++) {
      post(mesh.seats(4, 10), Kind.ATTACK, Prefix.parse("198.18." + step + ".0/24"), 100);
      mesh.pass(2 * STEP_MILLIS);
      assertThat(mesh.seats(4, 10)).allMatch(DirectedMesh::isFresh);
    }

    assertThat(mesh.world().machine(4).node().directory().roster().seatCount()).isEqualTo(16);
  }

  /** From when it has the new roster. It must also be fresh again in the promised time. */
  private static void assertIsFreshOnlyWhenRight(
      DirectedMesh mesh, Prefix prefix, boolean isBlocked) {
    Machine victim = mesh.world().machine(0);
    for (int millis = 0; millis < PROMISED_MILLIS; millis += STEP_MILLIS) {
      mesh.pass(STEP_MILLIS);
      if (victim.node().directory().roster().seatCount() == 16 && isFresh(victim)) {
        assertThat(blocks(victim, prefix)).as("%d ms after the cut", millis).isEqualTo(isBlocked);
      }
    }
    assertThat(victim.node().directory().roster().seatCount()).isEqualTo(16);
    assertThat(isFresh(victim)).as("fresh in the end").isTrue();
    assertThat(blocking(mesh.seats(6, 16), prefix)).hasSize(isBlocked ? 10 : 0);
  }

  private static void attest(DirectedMesh mesh, Quorums row) {
    byte[] rows = Quorums.encode(List.of(row), mesh.meshMillis());
    for (Machine liar : mesh.seats(1, 4)) {
      liar.tamper((_, message) ->
          switch (message) {
            case Message.Papers _ -> null;
            case Changes answer -> new Changes(answer.request(), answer.next(), rows, 0, 0);
            default -> message;
          });
    }
  }

  private static void deny(DirectedMesh mesh, boolean areSilent) {
    byte[] none = Quorums.encode(List.of(), mesh.meshMillis());
    for (Machine liar : mesh.seats(1, 4)) {
      liar.tamper((_, message) ->
          switch (message) {
            case Changes _ when areSilent -> null;
            case Changes answer -> new Changes(answer.request(), answer.next(), none, 0, 0);
            default -> message;
          });
    }
  }

  /** Returns what ends the cut, once the new seats count. */
  private static Runnable growWithoutTheFirst(int cutOff, DirectedMesh mesh) {
    Runnable heal = mesh.world().network().cut(mesh.seats(0, cutOff), Way.BOTH);
    grow(mesh, 10, 10_000);
    mesh.pass(15_000);
    return heal;
  }

  private static void grow(DirectedMesh mesh, int founders, long inMillis) {
    World world = mesh.world();
    List<Integer> sites = List.of(0, 1, 2, 3, 0, 1, 2, 3, 0).subList(0, 16 - founders);
    List<Machine> added = world.addSeats(sites, world.nowMillis() + inMillis);
    world.machine(founders - 1).call(node -> node.enrol(world.roster(), _ -> {}));
    added.forEach(Machine::start);
  }
}
