package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.RunningMesh.accuse;
import static repmesh.lab.sim.RunningMesh.blocks;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.sync.Condition;
import repmesh.core.wire.Message;
import repmesh.lab.sim.world.Machine;

/** Slow links stand for the queues of busy nodes. */
class OverloadedMeshTest {
  private static final Prefix ATTACKER = Prefix.v4(50 << 24, 24);

  private final RunningMesh mesh = RunningMesh.of(11);
  private final List<Machine> all = mesh.machines(0, 11);

  @Test
  void aMeshThatHasGivenUpItsTallyBlocksAgainWhileItIsStillLate() {
    slowDown(3_000);
    all.forEach(Machine::pause);
    mesh.runFor(3_000);
    all.forEach(Machine::resume);
    mesh.runFor(1_000);
    assertThat(all).noneMatch(it -> it.node().hasWholeEvidence());

    keepAccusing(60_000);

    assertThat(all).allMatch(it -> blocks(it, ATTACKER));
  }

  /** It reads one log back in every fifth turn. */
  @Test
  void aNodeThatStartsShortOfCpuShowsItsPeersBlocksBeforeItHasReadItsVault() {
    Machine starved = mesh.machine(0);
    starved.kill();
    accuse(mesh.machines(1, 11), ATTACKER);
    mesh.runFor(2_000);
    starved.start();
    for (int turn = 0; turn < 18; turn++) {
      starve(starved, 2_000);
    }

    assertThat(starved.node().lastPage(10)).isZero();
    assertThat(starved.node().condition()).isEqualTo(Condition.STALE);
    assertThat(blocks(starved, ATTACKER)).isTrue();
  }

  @Test
  void aNodeThatStartsAndNeverGetsPromptEnoughToSayFreshShowsItsPeersBlocks() {
    Machine late = mesh.machine(0);
    late.kill();
    accuse(mesh.machines(1, 11), ATTACKER);
    for (Machine peer : mesh.machines(1, 11)) {
      peer.tamper((to, sent) -> to.number() == 0 ? withoutNewsAndLate(sent) : sent);
    }
    mesh.runFor(40_000);
    late.start();
    mesh.runFor(20_000);

    assertThat(late.node().hasWholeEvidence()).isFalse();
    assertThat(late.node().condition()).isEqualTo(Condition.STALE);
    assertThat(blocks(late, ATTACKER)).isTrue();
  }

  @Test
  void aMeshWhoseRoundTripsTakeTwelveSecondsStillBlocks() {
    slowDown(3_000);
    slowDown(6_000);
    mesh.runFor(40_000);
    keepAccusing(120_000);

    assertThat(all)
        .allMatch(it -> it.node().support(ATTACKER) > 0.5)
        .allMatch(it -> blocks(it, ATTACKER));
  }

  @Test
  void aNodeWhoseTurnsAreSevenSecondsApartStillGetsItsBlocksFromTheLane() {
    Machine starved = mesh.machine(0);

    for (int turn = 0; turn < 20; turn++) {
      if (turn == 10) {
        accuse(mesh.machines(1, 11), ATTACKER);
      }
      starve(starved, 7_000);
    }

    assertThat(blocks(starved, ATTACKER)).isTrue();
  }

  @Test
  void aMeshThatIsOverEightSecondsBehindStillLifts() {
    accuse(all, ATTACKER);
    slowDown(3_000);
    slowDown(5_000);
    for (int i = 0; i < 15; i++) {
      clear(mesh.machines(0, 4));
      mesh.runFor(4_000);
    }

    assertThat(all)
        .allMatch(it -> it.node().status().sync().lagMillis() > 8_000)
        .noneMatch(it -> blocks(it, ATTACKER));
  }

  /** The clears of one honest seat are older than the accusations, and two liars top them up. */
  @Test
  void butNotWhileItHasYetToHearSeatsThatCanOutdoTheClears() {
    accuse(all, ATTACKER);
    mesh.runFor(2_000);
    clear(mesh.machines(1, 2));
    slowDown(3_000);
    slowDown(5_000);
    Machine deaf = mesh.machine(0);
    List<Machine> accusers = mesh.machines(8, 11);
    all.forEach(it -> it.tamper((to, sent) -> to == deaf ? withoutLogsFrom(8, sent) : sent));
    for (int i = 0; i < 20; i++) {
      accuse(accusers, ATTACKER);
      clear(i < 5 ? List.of() : mesh.machines(2, 4));
      mesh.runFor(4_000);
      assertThat(blocks(deaf, ATTACKER)).isTrue();
    }

    assertThat(deaf.node().decide(ATTACKER).clear()).isGreaterThan(0.21);
    assertThat(deaf.node().hasWholeEvidence()).isTrue();
  }

  private static void clear(List<Machine> voters) {
    var verdict = new Entry(Kind.CLEAR, ATTACKER, Category.SCAN, 100);
    voters.forEach(it -> it.call(node -> node.post(List.of(verdict), null, _ -> {})));
  }

  private static @Nullable Message withoutLogsFrom(int first, Message sent) {
    return switch (sent) {
      case Message.Relay it ->
          new Message.Relay(it.pages().stream().filter(page -> page.reporter() < first).toList());
      case Message.Pulled it ->
          new Message.Pulled(
              it.bulletins().stream().filter(page -> page.reporter() < first).toList(),
              it.served());
      case Message.Hold it when it.draft().header().reporter() >= first -> null;
      case Message.Keep it when it.page().header().reporter() >= first -> null;
      case Message.Fetched _ -> null;
      default -> sent;
    };
  }

  private void starve(Machine machine, int millis) {
    machine.pause();
    mesh.runFor(millis);
    machine.resume();
    mesh.runFor(1);
  }

  private static @Nullable Message withoutNewsAndLate(Message sent) {
    return switch (sent) {
      case Message.Changes it ->
          new Message.Changes(
              it.request(), it.next(), it.rows(), 6_000, it.informedSinceMillis(), it.isAssured());
      case Message.Relay _, Message.Pulled _, Message.Seal _, Message.Keep _ -> null;
      default -> sent;
    };
  }

  private void slowDown(int millis) {
    mesh.world().network().setSlower(millis);
    mesh.runFor(20_000);
  }

  /** A request that waits too long for a page is refused, so a sensor tries again. */
  private void keepAccusing(long millis) {
    for (long left = millis; left > 0; left -= 4_000) {
      accuse(all, ATTACKER);
      mesh.runFor(4_000);
    }
  }
}
