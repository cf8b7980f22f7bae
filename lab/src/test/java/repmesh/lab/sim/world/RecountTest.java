package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.DirectedMesh.PROMISED_MILLIS;
import static repmesh.lab.sim.world.DirectedMesh.blocking;
import static repmesh.lab.sim.world.DirectedMesh.freshWithout;
import static repmesh.lab.sim.world.DirectedMesh.post;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.custody.Outcome;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.wire.Message;

/** Verdicts that grew too old for the evidence while nobody was deciding. */
class RecountTest {
  private static final Prefix PREFIX = Prefix.parse("192.0.2.0/24");
  private static final long OUTAGE_MILLIS = 720_000;

  private final DirectedMesh mesh = DirectedMesh.started(16);

  @Test
  void nobodyIsFreshBeforeItHasTheBlock() {
    stopDeciding();
    acknowledge(mesh.seats(3, 7), Kind.ATTACK);

    restartAllAfter(OUTAGE_MILLIS, mesh.seats(0, 16));

    for (long millis = 0; millis < PROMISED_MILLIS; millis += 10) {
      mesh.pass(10);
      assertThat(freshWithout(mesh.seats(3, 16), PREFIX)).isEmpty();
    }
    assertThat(mesh.seats(3, 16)).allMatch(DirectedMesh::isFresh);
  }

  /** The outage is short, but the first verdict of the quorum was about to expire as it began. */
  @Test
  void aQuorumWhoseOldestVerdictExpiresInAShortOutageBlocks() {
    acknowledge(mesh.seats(3, 4), Kind.ATTACK);
    mesh.world().members().forEach(Machine::kill);
    mesh.pass(500_000);
    mesh.start(mesh.seats(0, 16));
    mesh.pass(30_000);
    stopDeciding();
    acknowledge(mesh.seats(4, 7), Kind.ATTACK);

    restartAllAfter(90_000, mesh.seats(0, 16));
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(3, 16), PREFIX)).hasSize(13);
  }

  @Test
  void clearsLiftThoughTheirReportersAreDeadAndTheLiarsHoldBackTheirPages() {
    acknowledge(mesh.seats(9, 13), Kind.ATTACK);
    stopDeciding();
    acknowledge(mesh.seats(3, 7), Kind.CLEAR);
    mesh.seats(0, 3)
        .forEach(liar ->
            liar.tamper((_, message) ->
                message instanceof Message.Stretch it
                    ? new Message.Stretch(it.request(), List.of())
                    : message));

    restartAllAfter(OUTAGE_MILLIS, mesh.seats(7, 16));
    mesh.start(mesh.seats(0, 3));
    mesh.pass(PROMISED_MILLIS);

    assertThat(mesh.seats(7, 16)).allMatch(DirectedMesh::isFresh);
    assertThat(blocking(mesh.seats(7, 16), PREFIX)).isEmpty();
  }

  @Test
  void toppedUpClearsLiftNothingThatWasAccusedAfterThem() {
    acknowledge(mesh.seats(9, 13), Kind.ATTACK);
    stopDeciding();
    acknowledge(mesh.seats(3, 4), Kind.CLEAR);
    acknowledge(mesh.seats(4, 8), Kind.ATTACK);
    mesh.seats(0, 3).forEach(liar -> liar.tamper((_, message) -> message));
    mesh.seats(3, 8).forEach(Machine::kill);
    post(mesh.seats(0, 3), Kind.CLEAR, PREFIX, 100);
    mesh.pass(2_000);

    restartAllAfter(OUTAGE_MILLIS, mesh.seats(0, 16));

    for (long millis = 0; millis < 2 * PROMISED_MILLIS; millis += 50) {
      mesh.pass(50);
      assertThat(freshWithout(mesh.seats(3, 16), PREFIX)).isEmpty();
    }
    assertThat(mesh.seats(3, 16)).allMatch(DirectedMesh::isFresh);
  }

  /** Three of 16 are no quorum, though three of the 12 that are left would be. */
  @Test
  void oldVerdictsGainNothingFromARosterThatHasShrunk() {
    stopDeciding();
    acknowledge(mesh.seats(3, 6), Kind.ATTACK);
    mesh.world().members().forEach(Machine::kill);
    mesh.pass(OUTAGE_MILLIS);
    mesh.seats(12, 16).forEach(it -> mesh.world().retire(it));
    mesh.seats(0, 3).forEach(liar -> liar.tamper((_, message) -> message));

    mesh.seats(0, 12).forEach(Machine::start);
    mesh.world().machine(3).call(node -> node.enrol(mesh.world().roster(), _ -> {}));
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(mesh.seats(0, 12)).allMatch(DirectedMesh::isFresh).anyMatch(it -> recounts(it) > 0);
    assertThat(blocking(mesh.seats(0, 12), PREFIX)).isEmpty();
  }

  /** Four of 15 at 0.8 are a quorum, and of 16 they would not be. */
  @Test
  void verdictsFromAfterARetirementCountByTheSmallerRoster() {
    stopDeciding();
    mesh.world().retire(mesh.world().machine(15));
    mesh.world().machine(3).call(node -> node.enrol(mesh.world().roster(), _ -> {}));
    mesh.pass(PROMISED_MILLIS);
    post(mesh.seats(3, 7), Kind.ATTACK, PREFIX, 80);
    mesh.pass(5_000);

    restartAllAfter(OUTAGE_MILLIS, mesh.seats(0, 9));
    mesh.seats(0, 3).forEach(liar -> liar.tamper((_, message) -> message));
    mesh.pass(2 * PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(3, 9), PREFIX)).hasSize(6);
  }

  /** The holder's word is too light to attest, and the others cannot write their notices. */
  @Test
  void inAMeshOfFiveTheBlockComesThoughItsOnlyHolderHasLostCredit() {
    DirectedMesh five = DirectedMesh.started(5);
    five.catchLying(five.seats(4, 5), five.seats(0, 4));
    five.seats(0, 2).forEach(Machine::kill);
    post(five.seats(2, 4), Kind.ATTACK, PREFIX, 100);
    five.pass(OUTAGE_MILLIS);

    five.seats(2, 4).forEach(Machine::kill);
    five.seats(0, 2).forEach(Machine::start);
    five.pass(PROMISED_MILLIS);

    assertThat(blocking(five.seats(0, 2), PREFIX)).hasSize(2);
  }

  @Test
  void aNewMeshHasNothingToRecount() {
    assertThat(mesh.seats(0, 16)).allMatch(DirectedMesh::isFresh).allMatch(it -> recounts(it) == 0);
  }

  /** Or else liars could back-date votes into any time at which a single node was away. */
  @Test
  void aNodeRecountsNoTimeThatItsPeersHaveCounted() {
    Machine away = mesh.world().machine(15);
    away.kill();
    mesh.pass(60_000);

    mesh.start(List.of(away));

    assertThat(DirectedMesh.isFresh(away)).isTrue();
    assertThat(recounts(away)).isZero();
  }

  /**
   * The liars give receipts, so verdicts are acknowledged. They write nothing, so nobody tallies.
   */
  private void stopDeciding() {
    mesh.seats(9, 16).forEach(Machine::kill);
    for (Machine liar : mesh.seats(0, 3)) {
      liar.tamper((_, message) ->
          switch (message) {
            case Message.Hold _, Message.LastPage _, Message.Changes _ -> null;
            default -> message;
          });
    }
    mesh.pass(40_000);
  }

  private void acknowledge(List<Machine> reporters, Kind kind) {
    List<Outcome> outcomes = post(reporters, kind, PREFIX, 100);
    mesh.pass(5_000);
    assertThat(outcomes).hasSameSizeAs(reporters).allMatch(Outcome.Acknowledged.class::isInstance);
  }

  private void restartAllAfter(long millis, List<Machine> returning) {
    mesh.world().members().stream().filter(Machine::isUp).forEach(Machine::kill);
    mesh.pass(millis);
    returning.forEach(Machine::start);
  }

  private static long recounts(Machine machine) {
    return machine.node().status().counts().getOrDefault("recounts", 0L);
  }
}
