package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.DirectedMesh.PROMISED_MILLIS;
import static repmesh.lab.sim.world.DirectedMesh.blocking;
import static repmesh.lab.sim.world.DirectedMesh.freshWithout;
import static repmesh.lab.sim.world.DirectedMesh.post;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.Quorums;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.wire.Message.Changes;
import repmesh.testing.KnownBug;

/** Five of eight seats make a block. The other three come back while most of those are down. */
class AbsentHoldersTest {
  private static final Prefix ATTACKER = Prefix.parse("192.0.2.0/24");

  private final DirectedMesh mesh = DirectedMesh.started(8);
  private final World world = mesh.world();
  private final List<Machine> away = mesh.seats(0, 3);
  private long clearMillis = Stance.NEVER;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlockOutlastsTheRetirementOfAnAccuserInAnOutage(boolean isPublishedFirst) {
    blockAndLift();
    blockWithoutThree();
    world.retire(world.machine(7));
    if (isPublishedFirst) {
      world.machine(3).call(node -> node.enrol(world.roster(), _ -> {}));
      mesh.pass(8_000);
    }
    mesh.seats(3, 8).forEach(Machine::kill);

    mesh.seats(5, 7).forEach(Machine::start);
    away.forEach(Machine::start);
    if (!isPublishedFirst) {
      world.machine(5).call(node -> node.enrol(world.roster(), _ -> {}));
    }
    expectItKept(mesh.seats(5, 7), 40_000);
    mesh.start(mesh.seats(3, 5));

    expectItEverywhere(mesh.seats(0, 7));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdersThatStartOneByOneKeepItDespiteALiar(boolean wasOnceLifted) {
    if (wasOnceLifted) {
      blockAndLift();
    }
    blockWithoutThree();
    mesh.catchLying(mesh.seats(7, 8), mesh.seats(3, 7));
    mesh.seats(3, 8).forEach(Machine::kill);

    mesh.seats(3, 5).forEach(Machine::start);
    away.forEach(Machine::start);
    hideTheBlock(world.machine(3));
    mesh.pass(6_000);
    for (int next = 5; next < 8; next++) {
      expectItKept(mesh.seats(4, next), 22_000);
      mesh.start(mesh.seats(next, next + 1));
    }

    expectItEverywhere(mesh.seats(0, 8));
  }

  @Test
  void soDoesOneThatNeverStopped() {
    blockAndLift();
    blockWithoutThree();
    mesh.catchLying(mesh.seats(7, 8), mesh.seats(3, 7));
    mesh.pass(PROMISED_MILLIS);
    mesh.seats(5, 8).forEach(Machine::kill);

    hideTheBlock(world.machine(3));
    away.forEach(Machine::start);
    expectItKept(mesh.seats(4, 5), 60_000);
    mesh.start(mesh.seats(5, 8));

    expectItEverywhere(mesh.seats(0, 8));
  }

  @Test
  void aHolderThatTurnsOutToBeAloneIsStaleUntilItWithdraws() {
    blockWithoutThree();
    mesh.catchLying(mesh.seats(7, 8), mesh.seats(3, 7));
    mesh.seats(3, 8).forEach(Machine::kill);
    mesh.seats(3, 5).forEach(Machine::start);
    away.forEach(Machine::start);
    hideTheBlock(world.machine(3));
    mesh.pass(Rules.DEFAULT.memoryMillis() + PROMISED_MILLIS);
    assertThat(DirectedMesh.blocks(world.machine(4), ATTACKER)).isTrue();
    assertThat(DirectedMesh.isFresh(world.machine(4))).isFalse();

    mesh.seats(5, 7).forEach(it -> it.disk().damage(1));
    mesh.start(mesh.seats(5, 7));
    mesh.pass(60_000);

    assertThat(blocking(mesh.seats(4, 7), ATTACKER)).isEmpty();
    assertThat(mesh.seats(4, 7)).allMatch(DirectedMesh::isFresh);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_000, 15_000})
  @KnownBug(value = "CA4-rest", cases = "2000")
  void aBlockFromJustBeforeTheOutageOutlastsTheRetirementToo(long ageMillis) {
    blockAndLift();
    blockWithoutThree(ageMillis);
    world.retire(world.machine(7));
    mesh.seats(3, 8).forEach(Machine::kill);

    mesh.seats(5, 7).forEach(Machine::start);
    away.forEach(Machine::start);
    world.machine(5).call(node -> node.enrol(world.roster(), _ -> {}));
    mesh.pass(40_000);
    mesh.start(mesh.seats(3, 5));

    expectItEverywhere(mesh.seats(0, 7));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  @KnownBug(value = "CA4-rest", cases = "2")
  void aBlockOutlastsTheLostDisksOfSomeHolders(int wiped) {
    blockAndLift();
    blockWithoutThree();
    world.retire(world.machine(7));
    mesh.seats(3, 8).forEach(Machine::kill);
    mesh.seats(3, 3 + wiped).forEach(it -> it.disk().damage(1));

    mesh.seats(0, 7).forEach(Machine::start);
    world.machine(6).call(node -> node.enrol(world.roster(), _ -> {}));
    mesh.pass(40_000);

    expectItEverywhere(mesh.seats(0, 7));
  }

  /** Three holders are left among six seats, and nobody is absent. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @KnownBug(value = "CA4-rest", cases = "true")
  void aBlockOutlastsTheRetirementOfTwoHolders(boolean doesOneLie) {
    blockAndLift();
    blockWithoutThree();
    mesh.seats(6, 8).forEach(world::retire);
    mesh.seats(3, 8).forEach(Machine::kill);

    mesh.seats(0, 6).forEach(Machine::start);
    if (doesOneLie) {
      hideTheBlock(world.machine(3));
    }
    world.machine(4).call(node -> node.enrol(world.roster(), _ -> {}));
    mesh.pass(40_000);

    expectItEverywhere(List.of(world.machine(0), world.machine(4), world.machine(5)));
  }

  private void blockAndLift() {
    post(mesh.seats(0, 2), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(3_000);
    clearMillis = mesh.meshMillis();
    post(mesh.seats(2, 4), Kind.CLEAR, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);
    assertThat(blocking(mesh.seats(0, 8), ATTACKER)).as("set-up").isEmpty();
  }

  private void blockWithoutThree() {
    blockWithoutThree(15_000);
  }

  private void blockWithoutThree(long ageMillis) {
    away.forEach(Machine::kill);
    mesh.pass(5_000);
    post(mesh.seats(6, 8), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(ageMillis);
    assertThat(blocking(mesh.seats(3, 8), ATTACKER)).as("set-up").hasSize(5);
  }

  /** It shows what the three hold, and says that it has missed nothing. */
  private void hideTheBlock(Machine liar) {
    var row = new Quorums(ATTACKER, Stance.NEVER, clearMillis, Stance.NEVER);
    byte[] rows = Quorums.encode(List.of(row), mesh.meshMillis());
    liar.tamper((_, message) ->
        message instanceof Changes answer
            ? new Changes(answer.request(), answer.next(), rows, 0, 0)
            : message);
  }

  private void expectItKept(List<Machine> holders, long millis) {
    for (long passed = 0; passed < millis; passed += 200) {
      mesh.pass(200);
      assertThat(freshWithout(away, ATTACKER)).isEmpty();
      assertThat(freshWithout(holders, ATTACKER)).isEmpty();
    }
    assertThat(blocking(holders, ATTACKER)).isEqualTo(holders);
  }

  private void expectItEverywhere(List<Machine> seats) {
    mesh.pass(2 * PROMISED_MILLIS);
    assertThat(blocking(seats, ATTACKER)).isEqualTo(seats);
    assertThat(seats).allMatch(DirectedMesh::isFresh);
  }
}
