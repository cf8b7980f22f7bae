package repmesh.lab.scenario.blocks;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.Colluders;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** Five of eight seats make a block. The other three come back while most of those are down. */
class AbsentHoldersTest {
  private static final Prefix ATTACKER = Prefix.parse("192.0.2.0/24");

  private final ScriptedMesh mesh = ScriptedMesh.started(8);
  private final List<SimulatedMachine> away = mesh.seats(0, 3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlockOutlastsTheRetirementOfAnAccuserInAnOutage(boolean isPublishedFirst) {
    blockAndLift();
    blockWithoutThree();
    mesh.world().retire(mesh.seat(7));
    if (isPublishedFirst) {
      mesh.publishRosterAt(mesh.seat(3));
      mesh.pass(8_000);
    }
    mesh.seats(3, 8).forEach(SimulatedMachine::kill);

    mesh.seats(5, 7).forEach(SimulatedMachine::start);
    away.forEach(SimulatedMachine::start);
    if (!isPublishedFirst) {
      mesh.publishRosterAt(mesh.seat(5));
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
    mesh.seats(3, 8).forEach(SimulatedMachine::kill);

    mesh.seats(3, 5).forEach(SimulatedMachine::start);
    away.forEach(SimulatedMachine::start);
    hideTheBlock(mesh.seat(3));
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
    mesh.seats(5, 8).forEach(SimulatedMachine::kill);

    hideTheBlock(mesh.seat(3));
    away.forEach(SimulatedMachine::start);
    expectItKept(mesh.seats(4, 5), 60_000);
    mesh.start(mesh.seats(5, 8));

    expectItEverywhere(mesh.seats(0, 8));
  }

  @Test
  void aHolderThatTurnsOutToBeAloneRestoresTheBlock() {
    blockWithoutThree();
    mesh.catchLying(mesh.seats(7, 8), mesh.seats(3, 7));
    mesh.seats(3, 8).forEach(SimulatedMachine::kill);
    mesh.seats(3, 5).forEach(SimulatedMachine::start);
    away.forEach(SimulatedMachine::start);
    hideTheBlock(mesh.seat(3));
    mesh.pass(Rules.DEFAULT.memoryMillis() + PROMISED_MILLIS);
    assertThat(ScriptedMesh.blocks(mesh.seat(4), ATTACKER)).isTrue();
    assertThat(freshWithout(away, ATTACKER)).isEmpty();

    mesh.seats(5, 7).forEach(it -> it.disk().damage(1));
    mesh.start(mesh.seats(5, 7));
    mesh.pass(60_000);

    expectItEverywhere(mesh.seats(0, 7));
  }

  @ParameterizedTest
  @ValueSource(longs = {2_000, 15_000})
  void aBlockFromJustBeforeTheOutageOutlastsTheRetirementToo(long ageMillis) {
    blockAndLift();
    blockWithoutThree(ageMillis);
    mesh.world().retire(mesh.seat(7));
    mesh.seats(3, 8).forEach(SimulatedMachine::kill);

    mesh.seats(5, 7).forEach(SimulatedMachine::start);
    away.forEach(SimulatedMachine::start);
    mesh.publishRosterAt(mesh.seat(5));
    mesh.pass(40_000);
    mesh.start(mesh.seats(3, 5));

    expectItEverywhere(mesh.seats(0, 7));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aBlockOutlastsTheLostDisksOfSomeHolders(int wiped) {
    blockAndLift();
    blockWithoutThree();
    mesh.world().retire(mesh.seat(7));
    mesh.seats(3, 8).forEach(SimulatedMachine::kill);
    mesh.seats(3, 3 + wiped).forEach(it -> it.disk().damage(1));

    mesh.seats(0, 7).forEach(SimulatedMachine::start);
    mesh.publishRosterAt(mesh.seat(6));
    mesh.pass(40_000);

    expectItEverywhere(mesh.seats(0, 7));
  }

  /** Three holders are left among six seats, and nobody is absent. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlockOutlastsTheRetirementOfTwoHolders(boolean doesOneLie) {
    blockAndLift();
    blockWithoutThree();
    mesh.seats(6, 8).forEach(mesh.world()::retire);
    mesh.seats(3, 8).forEach(SimulatedMachine::kill);

    mesh.seats(0, 6).forEach(SimulatedMachine::start);
    if (doesOneLie) {
      hideTheBlock(mesh.seat(3));
    }
    mesh.publishRosterAt(mesh.seat(4));
    mesh.pass(40_000);

    expectItEverywhere(List.of(mesh.seat(0), mesh.seat(4), mesh.seat(5)));
  }

  private void blockAndLift() {
    post(mesh.seats(0, 2), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(3_000);
    post(mesh.seats(2, 4), Kind.CLEAR, ATTACKER, 100);
    mesh.pass(PROMISED_MILLIS);
    assertThat(listing(mesh.seats(0, 8), ATTACKER)).as("set-up").isEmpty();
  }

  private void blockWithoutThree() {
    blockWithoutThree(15_000);
  }

  private void blockWithoutThree(long ageMillis) {
    away.forEach(SimulatedMachine::kill);
    mesh.pass(5_000);
    post(mesh.seats(6, 8), Kind.ATTACK, ATTACKER, 100);
    mesh.pass(ageMillis);
    assertThat(blocking(mesh.seats(3, 8), ATTACKER)).as("set-up").hasSize(5);
  }

  /** It says to each node that it holds just what that node does. */
  private void hideTheBlock(SimulatedMachine liar) {
    Colluders.of(mesh, List.of(liar));
  }

  private void expectItKept(List<SimulatedMachine> holders, long millis) {
    for (long passed = 0; passed < millis; passed += 200) {
      mesh.pass(200);
      assertThat(freshWithout(away, ATTACKER)).isEmpty();
      assertThat(freshWithout(holders, ATTACKER)).isEmpty();
    }
    assertThat(blocking(holders, ATTACKER)).isEqualTo(holders);
  }

  private void expectItEverywhere(List<SimulatedMachine> seats) {
    mesh.pass(2 * PROMISED_MILLIS);
    assertThat(blocking(seats, ATTACKER)).isEqualTo(seats);
    assertThat(seats).allMatch(ScriptedMesh::isFresh);
  }
}
