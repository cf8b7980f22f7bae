package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.Bursts;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** Slow nodes in a mesh so large that most pages come by relay. */
class OvertakenNodeTest {
  private static final int SEATS = 40;

  private final TestMesh mesh = TestMesh.ready(SEATS, 1);
  private final TestNode slow = mesh.node(SEATS - 1);
  private final List<Prefix> accused = new ArrayList<>();
  private final double usualChecks = checksPerSecond();

  @Test
  void aNodeWithTwoThirdsOfTheCpuThatItNeedsStaysFreshAndBlocksAndLiftsInTime() {
    withholdRefills();
    slowDown(slow, 0.67);
    staysFresh(20);
    sayOfTarget(Kind.ATTACK, 12);
    staysFresh(10);
    assertThat(slow.stateOf(Story.TARGET)).isEqualTo(State.BLOCK);

    sayOfTarget(Kind.CLEAR, 20);
    staysFresh(10);
    assertThat(Story.enforces(slow)).isFalse();
  }

  @Test
  void withATenthToSpareItIsFreshInTenSecondsAndThenFetchesWhatItSkipped() {
    fallBehind();
    slowDown(slow, 1.11);
    load(10);

    for (int second = 0; second < 150 && slow.core().isPartial(); second++) {
      staysFresh(1);
    }
    assertThat(slow.core().isPartial()).isFalse();
  }

  /** The refill gets only what the node can spare. One spell could go well by chance. */
  @Test
  void itIsWholeTwentySecondsAfterASpellOnAQuarterOfItsCpu() {
    for (int spell = 1; spell <= 6; spell++) {
      slowDown(slow, 0.3);
      load(15);
      Ring.require(slow.core().isPartial(), "it has fallen behind");

      slowDown(slow, 1.2);
      for (int second = 0; second < 20 && slow.core().isPartial(); second++) {
        load(1);
      }

      assertThat(slow.core().isPartial()).as("partial after spell %d", spell).isFalse();
    }
  }

  @Test
  void itFindsAQuorumThatItSkippedAndNobodyCertified() {
    withholdRefills();
    fallBehind();
    mesh.loseAll(MessageType.CLAIM);
    List<Prefix> targets =
        IntStream.range(0, 5).mapToObj(i -> Prefix.v4(0x33000000 + i, 32)).toList();
    for (Prefix target : targets) {
      say(Kind.ATTACK, target, 9);
      load(1);
    }
    load(9);
    Predicate<Prefix> isEnforced =
        it -> Set.of(State.LOCAL, State.BLOCK).contains(slow.stateOf(it));
    assertThat(targets).as("set-up").anyMatch(isEnforced.negate());

    mesh.filter((_, _, _) -> true);
    slowDown(slow, 5);

    mesh.await(20_000, () -> targets.stream().allMatch(isEnforced));
  }

  @Test
  void itLiftsNothingOverAccusationsThatItSkipped() {
    sayOfTarget(Kind.ATTACK, 12);
    fallBehind();
    sayOfTarget(Kind.CLEAR, 9);
    mesh.run(200);
    sayOfTarget(Kind.ATTACK, 9);
    load(10);
    slowDown(slow, 5);

    mesh.await(
        30_000,
        () -> {
          assertThat(Story.enforces(slow)).isTrue();
          return !slow.core().isPartial();
        });
  }

  @Test
  void whileAllAreLateNobodySkipsAPage() {
    mesh.nodes().forEach(node -> slowDown(node, 0.5));
    mesh.loseAll(MessageType.REFILL);
    load(30);

    mesh.awaitAll(60_000, node -> accused.stream().allMatch(it -> hasVerdict(node, it)));
  }

  private void fallBehind() {
    slowDown(slow, 0.4);
    load(15);
  }

  /** One answer is seconds of work here, and 50 ms at a real node. */
  private void withholdRefills() {
    mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.REFILL);
  }

  private void staysFresh(int seconds) {
    for (int second = 1; second <= seconds; second++) {
      load(1);
      assertThat(Story.isFresh(slow)).as("fresh after %d s", second).isTrue();
      if (!slow.core().isPartial()) {
        assertThat(accused.subList(0, Math.max(0, accused.size() - 10 * SEATS)))
            .allMatch(it -> hasVerdict(slow, it));
      }
    }
  }

  private static boolean hasVerdict(TestNode node, Prefix prefix) {
    return node.core().hasVerdictFor(Entry.confirmation(prefix, true));
  }

  private void slowDown(TestNode node, double shareOfTheLoad) {
    node.readInTurns();
    node.checkEachSecond(shareOfTheLoad * usualChecks);
  }

  private void sayOfTarget(Kind kind, int seats) {
    say(kind, Story.TARGET, seats);
  }

  private void say(Kind kind, Prefix prefix, int seats) {
    mesh.nodes()
        .subList(0, seats)
        .forEach(node -> node.post(null, new Entry(kind, prefix, Category.SCAN, 100)));
  }

  private double checksPerSecond() {
    long before = slow.signaturesChecked();
    load(5);
    return (slow.signaturesChecked() - before) / 5.0;
  }

  /**
   * In each second one prefix is blocked, and each other seat accuses one of its own five times.
   */
  private void load(int seconds) {
    for (int second = 0; second < seconds; second++) {
      List<Prefix> own = Bursts.prefixes(accused.size(), SEATS - 1);
      accused.addAll(own);
      var attack =
          new Entry(Kind.ATTACK, Prefix.v4(0x32000000 + accused.size(), 32), Category.SCAN, 100);
      mesh.nodes().subList(0, 12).forEach(node -> node.post(null, attack));
      for (int step = 0; step < 5; step++) {
        for (TestNode node : mesh.nodes().subList(0, SEATS - 1)) {
          node.post(null, new Entry(Kind.ATTACK, own.get(node.number()), Category.SCAN, 10));
        }
        mesh.run(200);
      }
    }
  }
}
