package repmesh.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.policy.Operators.ALICE;
import static repmesh.core.policy.Operators.BOB;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.testing.KnownBug;

/** Each of the five seats is a site of its own, and it takes four to block. */
class PauseAfterRestartTest {
  private static final long MINUTE = 60_000;

  /** A block of each kind: certified, by a sure sensor, by a sensor and a watch, and early. */
  private record Blocks(int first) {
    List<Prefix> prefixes() {
      return IntStream.range(0, 4)
          .mapToObj(i -> Prefix.v4((45 << 24) + ((first + i) << 8), 24))
          .toList();
    }
  }

  private static final Blocks OLD = new Blocks(0);
  private static final Blocks NEW = new Blocks(4);
  private static final List<State> ENFORCED =
      List.of(State.BLOCK, State.LOCAL, State.LOCAL, State.EARLY);

  private final TestMesh mesh = new TestMesh(5, 5, new Rules(0.7, 2 * MINUTE, MINUTE));
  private final TestNode node = mesh.node(4);
  private final Operators operators;

  PauseAfterRestartTest() {
    mesh.awaitAll(20_000, it -> it.core().unreadyReason() == null);
    operators = new Operators(mesh);
    publish(PolicyChange.PROMOTE, "3 sites");
  }

  @Test
  void theBlocksFromBeforeThePauseStayWhenAllThatBeganThemHasExpired() {
    accuse(OLD);
    publish(PolicyChange.PAUSE, "*");
    for (int minute = 0; minute < 17; minute++) {
      mesh.run(MINUTE - 8_000);
      accuse(OLD);
      accuse(NEW);
    }
    assertOnlyTheNewArePaused();
    for (boolean isWiped : List.of(false, true)) {
      node.kill();
      node.changes().clear();
      start(isWiped);
      assertOnlyTheNewArePaused();
      assertThat(node.changes())
          .noneMatch(it -> NEW.prefixes().contains(it.prefix()) && ENFORCED.contains(it.to()));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatWasDownAsThePauseBeganGoesByTheEvidence(boolean isWiped) {
    accuse(OLD);
    node.kill();
    publish(PolicyChange.PAUSE, "*");
    accuse(OLD);
    accuse(NEW);
    start(isWiped);
    accuse(OLD);
    accuse(NEW);
    assertOnlyTheNewArePaused();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @KnownBug("pause-after-absence")
  void aNodeThatWasDownForSeveralLivesKeepsAnOlderEarlyBlock(boolean hasSeenThePause) {
    beDownForSeveralLives(hasSeenThePause);

    Prefix early = OLD.prefixes().getLast();
    assertThat(List.of(mesh.node(3), node)).map(it -> it.stateOf(early)).containsOnly(State.EARLY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orSaysThatItCannotTellOfThatOneAlone(boolean hasSeenThePause) {
    beDownForSeveralLives(hasSeenThePause);
    mesh.run(15_000);
    accuse(OLD);
    accuse(NEW);

    Prefix early = OLD.prefixes().getLast();
    assertThat(node.stateOf(early) == State.EARLY || node.core().decisions().isInDoubt(early))
        .isTrue();
    assertThat(NEW.prefixes()).map(node::stateOf).containsOnly(State.PAUSED);
    assertThat(NEW.prefixes()).noneMatch(node.core().decisions()::isInDoubt);
    assertThat(mesh.node(3).core().decisions().isInDoubt(early)).isFalse();
  }

  private void beDownForSeveralLives(boolean hasSeenThePause) {
    accuse(OLD);
    if (!hasSeenThePause) {
      node.kill();
    }
    publish(PolicyChange.PAUSE, "*");
    mesh.run(5_000);
    if (hasSeenThePause) {
      node.kill();
    }
    for (int minute = 0; minute < 6; minute++) {
      mesh.run(MINUTE - 4_000);
      accuse(OLD);
    }
    start(false);
  }

  @Test
  void aNodeThatWasDownUntilTheFirstClaimsHadGoneKeepsAnOlderCertifiedBlock() {
    accuse(OLD);
    node.kill();
    publish(PolicyChange.PAUSE, "*");
    for (int minute = 0; minute < 17; minute++) {
      mesh.run(MINUTE - 8_000);
      accuse(OLD);
      accuse(NEW);
    }
    start(true);
    assertThat(List.of(OLD, NEW))
        .map(it -> node.stateOf(it.prefixes().getFirst()))
        .containsExactly(State.BLOCK, State.PAUSED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"expired", "lifted"})
  void whatEndedWhileTheNodeWasDownBeginsAnew(String how) {
    accuse(OLD);
    publish(PolicyChange.PAUSE, "*");
    mesh.run(5_000);
    node.kill();
    if (how.equals("lifted")) {
      OLD.prefixes().forEach(it -> publish(PolicyChange.LIFT, it.toString()));
    } else {
      mesh.run(mesh.rules().spanMillis());
    }
    accuse(OLD);
    start(false);
    accuse(OLD);
    assertThat(OLD.prefixes()).map(node::stateOf).containsOnly(State.PAUSED);
  }

  @Test
  void anAccusationThatGotItsWatchInThePauseStaysPaused() {
    Prefix prefix = OLD.prefixes().getFirst();
    say(prefix, 80, 4);
    mesh.run(1_000);
    publish(PolicyChange.PAUSE, "*");
    say(prefix, 20, 0, 1);
    mesh.run(4_000);
    node.kill();
    start(false);
    assertThat(node.stateOf(prefix)).isEqualTo(State.PAUSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatMissedTheClearsPausesTheBlocksThatFollowThem(boolean isPausedFirst) {
    accuse(OLD);
    if (isPausedFirst) {
      publish(PolicyChange.PAUSE, "*");
    }
    mesh.cut(seat -> seat == 4);
    Entry[] clears =
        OLD.prefixes().stream()
            .map(it -> new Entry(Kind.CLEAR, it, Category.SCAN, 100))
            .toArray(Entry[]::new);
    mesh.nodes().subList(0, 4).forEach(it -> it.post(null, clears));
    mesh.run(8_000);
    if (!isPausedFirst) {
      publish(PolicyChange.PAUSE, "*");
    }
    accuse(OLD);
    mesh.heal();
    mesh.run(20_000);

    assertThat(OLD.prefixes()).map(node::stateOf).containsOnly(State.PAUSED);
  }

  private void assertOnlyTheNewArePaused() {
    assertThat(OLD.prefixes()).map(node::stateOf).isEqualTo(ENFORCED);
    assertThat(NEW.prefixes()).map(node::stateOf).containsOnly(State.PAUSED);
  }

  private void start(boolean isWiped) {
    if (isWiped) {
      node.data().wipe();
    }
    node.start();
    mesh.await(30_000, () -> node.core().hasCaughtUp());
  }

  private void accuse(Blocks blocks) {
    List<Prefix> prefixes = blocks.prefixes();
    say(prefixes.get(0), 100, 0, 1, 2, 3);
    say(prefixes.get(1), 100, 4);
    say(prefixes.get(2), 80, 4);
    say(prefixes.get(2), 20, 0, 1);
    say(prefixes.get(3), 60, 0, 1, 2);
    mesh.run(4_000);
  }

  private void say(Prefix prefix, int confidence, int... seats) {
    IntStream.of(seats)
        .mapToObj(mesh::node)
        .filter(TestNode::isRunning)
        .forEach(it -> it.post(null, new Entry(Kind.ATTACK, prefix, Category.SCAN, confidence)));
  }

  private void publish(String kind, String subject) {
    long now = mesh.nowMillis();
    var change =
        new PolicyChange(kind, subject, ALICE.key(), false, now, now + 60 * MINUTE, 0, "", "");
    operators.publish(operators.sign(change, ALICE, BOB));
  }
}
