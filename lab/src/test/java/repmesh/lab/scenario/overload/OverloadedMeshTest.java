package repmesh.lab.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.accuse;
import static repmesh.lab.scenario.ScriptedMesh.blocks;
import static repmesh.lab.scenario.ScriptedMesh.freshWithout;
import static repmesh.lab.scenario.Tampering.tamper;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.testing.KnownBug;

/** Slow links stand for the queues of busy nodes. */
class OverloadedMeshTest {
  private static final Prefix ATTACKER = Prefix.v4(50 << 24, 24);

  private final ScriptedMesh mesh = ScriptedMesh.started(11);
  private final List<SimulatedMachine> all = mesh.seats(0, 11);

  @Test
  void aMeshThatHasStalledBlocksAgainWhileItIsStillLate() {
    slowDown(3_000);
    all.forEach(SimulatedMachine::pause);
    mesh.pass(3_000);
    all.forEach(SimulatedMachine::resume);
    mesh.pass(1_000);

    keepAccusing(60_000);

    assertThat(all).allMatch(it -> blocks(it, ATTACKER));
  }

  @Test
  void aNodeThatStartsShortOfCpuShowsItsPeersBlocks() {
    SimulatedMachine starved = mesh.seat(0);
    starved.kill();
    accuse(mesh.seats(1, 11), ATTACKER);
    mesh.pass(2_000);
    starved.start();
    for (int turn = 0; turn < 18; turn++) {
      starve(starved, 2_000);
    }

    assertThat(blocks(starved, ATTACKER)).isTrue();
  }

  @Test
  void aNodeThatStartsAndGetsNoRefillShowsItsPeersBlocks() {
    SimulatedMachine late = mesh.seat(0);
    late.kill();
    accuse(mesh.seats(1, 11), ATTACKER);
    for (SimulatedMachine peer : mesh.seats(1, 11)) {
      tamper(
          peer,
          (to, sent) ->
              to.number() == 0
                  ? Tampering.without(
                      (_, stampMillis) -> mesh.meshMillis() - stampMillis > 30_000, sent)
                  : sent);
    }
    mesh.pass(40_000);
    late.start();
    mesh.pass(20_000);

    assertThat(blocks(late, ATTACKER)).isTrue();
  }

  @Test
  void aMeshWhoseRoundTripsTakeTwelveSecondsStillBlocks() {
    slowDown(3_000);
    slowDown(6_000);
    mesh.pass(40_000);
    keepAccusing(120_000);

    assertThat(all)
        .allMatch(it -> it.core().support(ATTACKER) > 0.5)
        .allMatch(it -> blocks(it, ATTACKER));
  }

  @Test
  void aNodeWhoseTurnsAreSevenSecondsApartStillGetsItsBlocks() {
    SimulatedMachine starved = mesh.seat(0);

    for (int turn = 0; turn < 20; turn++) {
      if (turn == 10) {
        accuse(mesh.seats(1, 11), ATTACKER);
      }
      starve(starved, 7_000);
    }

    assertThat(blocks(starved, ATTACKER)).isTrue();
  }

  @Test
  void aMeshThatIsOverEightSecondsBehindSaysStaleAndLiftsOnceItIsFresh() {
    accuse(all, ATTACKER);
    slowDown(3_000);
    slowDown(5_000);
    for (int i = 0; i < 15; i++) {
      clear(mesh.seats(0, 4));
      mesh.pass(4_000);
    }

    assertThat(all)
        .allMatch(it -> it.core().status().sync().lagMillis() > 8_000)
        .allMatch(ScriptedMesh::isStale);

    slowDown(0);
    assertThat(freshWithout(all, ATTACKER)).isEqualTo(all);
  }

  @Test
  @KnownBug("short-of-cpu")
  void aMeshThatIsOverEightSecondsBehindStillLifts() {
    accuse(all, ATTACKER);
    slowDown(3_000);
    slowDown(5_000);
    for (int i = 0; i < 15; i++) {
      clear(mesh.seats(0, 4));
      mesh.pass(4_000);
    }

    assertThat(all).noneMatch(it -> blocks(it, ATTACKER));
  }

  /** The clears of one honest seat are older than the accusations, and two liars top them up. */
  @Test
  void butNotWhileItHasYetToHearSeatsThatCanOutdoTheClears() {
    accuse(all, ATTACKER);
    mesh.pass(2_000);
    clear(mesh.seats(1, 2));
    slowDown(3_000);
    slowDown(5_000);
    SimulatedMachine deaf = mesh.seat(0);
    List<SimulatedMachine> accusers = mesh.seats(8, 11);
    all.forEach(it -> tamper(it, (to, sent) -> to.equals(deaf) ? withoutTheAccusers(sent) : sent));
    for (int i = 0; i < 20; i++) {
      accuse(accusers, ATTACKER);
      clear(i < 5 ? List.of() : mesh.seats(2, 4));
      mesh.pass(4_000);
      assertThat(blocks(deaf, ATTACKER)).isTrue();
    }

    assertThat(deaf.core().decide(ATTACKER).clear()).isGreaterThan(0.21);
    slowDown(0);
    assertThat(blocks(deaf, ATTACKER)).isTrue();
  }

  private static void clear(List<SimulatedMachine> voters) {
    var verdict = new Entry(Kind.CLEAR, ATTACKER, Category.SCAN, 100);
    voters.forEach(it -> it.ask(node -> node.post(List.of(verdict), null, _ -> {})));
  }

  private void starve(SimulatedMachine machine, int millis) {
    machine.pause();
    mesh.pass(millis);
    machine.resume();
    mesh.pass(1);
  }

  private void slowDown(int millis) {
    mesh.world().network().setSlower(millis);
    mesh.pass(20_000);
  }

  /** A request that waits too long for a page is refused, so a sensor tries again. */
  private void keepAccusing(long millis) {
    for (long left = millis; left > 0; left -= 4_000) {
      accuse(all, ATTACKER);
      mesh.pass(4_000);
    }
  }

  private static @Nullable Message withoutTheAccusers(Message sent) {
    return sent.type() == MessageType.STORE || sent.type() == MessageType.PROOF
        ? null
        : Tampering.without((log, _) -> log >= 8, sent);
  }
}
