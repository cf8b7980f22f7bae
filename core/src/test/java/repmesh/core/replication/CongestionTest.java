package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.Writes.is;
import static repmesh.core.replication.Writes.numbers;
import static repmesh.core.replication.Writes.verdict;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.State;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Entry;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** Sixteen seats, of which three may lie. Their heartbeats alone take 21 signatures a second. */
class CongestionTest {
  private TestMesh mesh = TestMesh.ready(16, 1);
  private final List<List<Outcome>> answers = new ArrayList<>();
  private int prefixes;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aMeshThatCannotCheckAllHeartbeatsStaysFreshAndBlocksInTimeAndThenSpeedsUpAgain(long seed) {
    mesh = TestMesh.ready(16, seed);
    mesh.nodes().forEach(node -> node.checkEachSecond(18));
    post(20_000);
    answers.clear();
    AtomicInteger repeats = count(MessageType.ASK_RECEIPT, MessageType.ASK_FINAL);

    keepsItsPromises(mesh.nodes());
    assertThat(answers)
        .filteredOn(it -> !it.isEmpty() && !(it.getFirst() instanceof Outcome.Acknowledged))
        .hasSizeLessThan(answers.size() / 10);
    assertThat(repeats).hasValue(0);

    mesh.nodes().forEach(node -> node.checkEachSecond(Double.POSITIVE_INFINITY));
    post(30_000);
    assertThat(mesh.nodes()).allMatch(node -> gapAt(node) == 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theGapOfAShortStallIsSoonOver(long seed) {
    mesh = TestMesh.ready(16, seed);
    post(5_000);
    mesh.nodes().forEach(node -> node.takeForEachFrame(12));
    post(2_000);
    mesh.nodes().forEach(node -> node.takeForEachFrame(0));
    post(1_500);
    assertThat(mesh.nodes()).allMatch(node -> gapAt(node) >= 1_250);

    post(3_000);
    assertThat(mesh.nodes()).allMatch(node -> gapAt(node) < Timing.USUAL_PAGE_MILLIS);
  }

  @Test
  void asFewSeatsAsMayLieSlowNobody() {
    mesh.nodes().subList(0, 3).forEach(node -> node.takeForEachFrame(30));
    post(20_000);

    assertThat(mesh.node(0).core().status().sync().reportedDelayMillis()).isPositive();
    assertThat(mesh.nodes()).allMatch(node -> gapAt(node) == 0);
  }

  @Test
  void oneMoreCanSlowTheOthersButNotMakeThemStaleOrLate() {
    mesh.nodes().subList(0, 4).forEach(node -> node.takeForEachFrame(200));
    post(20_000);
    List<TestNode> others = mesh.nodes().subList(4, 16);

    keepsItsPromises(others);
    assertThat(others).allMatch(node -> gapAt(node) == 1_250);
  }

  @Test
  void aSlowNetworkAloneLengthensNoGap() {
    mesh.delay(600);
    post(20_000);

    assertThat(mesh.nodes()).allMatch(node -> gapAt(node) == 0);
  }

  @Test
  void theRetryOfAPostThatTimedOutJustBeforeItWasStoredAsksNobodyUnlessItsHoldersHaveGone() {
    mesh.filter((_, to, _) -> to != 0);
    assertThat(Writes.post(mesh, 0, "key-1", verdict(1))).isInstanceOf(Outcome.NotDurable.class);
    mesh.filter((_, _, _) -> true);
    mesh.run(5_000);
    AtomicInteger questions = count(MessageType.STORE, MessageType.ASK_RECEIPT);
    assertThat(Writes.post(mesh, 0, "key-1", verdict(1))).isEqualTo(numbers(1, 1));
    assertThat(questions).hasValue(0);

    mesh.nodes().subList(1, 16).forEach(TestNode::kill);
    mesh.run(100);
    assertThat(Writes.post(mesh, 0, "key-1", verdict(1))).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void norIfOneHasGoneAndLaterReceiptsMakeUpForIt() {
    mesh.filter((_, to, _) -> to != 0);
    assertThat(Writes.post(mesh, 0, "key-1", verdict(1))).isInstanceOf(Outcome.NotDurable.class);
    mesh.filter((from, _, frame) -> from < 10 || MessageType.of(frame) != MessageType.RECEIPT);
    mesh.await(10_000, () -> mesh.node(0).core().status().counts().containsKey("pages_sealed"));
    mesh.filter((_, _, _) -> true);
    var page = Objects.requireNonNull(Writes.synced(mesh.node(0), 0, 1)).page().head();
    IntStream.range(10, 16).forEach(seat -> mesh.inject(0, seat, new AskReceipt(page, true)));
    mesh.run(1_000);
    mesh.node(1).kill();
    mesh.run(100);

    AtomicInteger questions = count(MessageType.STORE, MessageType.ASK_RECEIPT);
    assertThat(Writes.post(mesh, 0, "key-1", verdict(1))).isEqualTo(numbers(1, 1));
    assertThat(questions).hasValue(0);
  }

  private void keepsItsPromises(List<TestNode> nodes) {
    for (int i = 0; i < 6; i++) {
      Entry first = verdict(prefixes);
      for (int second = 0; second < 10; second++) {
        post(1_000);
        assertThat(nodes).allMatch(Attacks::isFresh);
      }
      assertThat(nodes).allMatch(node -> node.stateOf(first.prefix()) == State.BLOCK);
    }
  }

  private void post(long millis) {
    for (long left = millis; left > 0; left -= 250) {
      Entry entry = verdict(prefixes++);
      mesh.nodes().forEach(node -> answers.add(node.post(null, entry)));
      mesh.run(250);
    }
  }

  private AtomicInteger count(MessageType one, MessageType other) {
    var count = new AtomicInteger();
    mesh.filter((_, _, frame) -> {
      count.addAndGet(is(one, frame) || is(other, frame) ? 1 : 0);
      return true;
    });
    return count;
  }

  private static long gapAt(TestNode node) {
    return node.core().status().sync().congestedGapMillis();
  }
}
