package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.log.Head;
import repmesh.core.log.SignedHead;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Roster;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/** What clients of whole nodes see. Of 11 seats, 3 are a quorum, and seat 0 smears. */
class FallsTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final TestMesh mesh = TestMesh.ready(11, 1);

  @Test
  void aCaughtLiarLosesNineTenthsEverywhereWithinTwoSeconds() {
    smear();
    confirm(5);
    mesh.awaitAll(2_000, FallsTest::hasSunkTheLiar);
    assertThat(mesh.node(3).core().credibility().standings().stream().skip(1))
        .allMatch(standing -> standing.credibility() == 1);
  }

  @Test
  void aRepaymentShowsWithinItsMinute() {
    mesh.run(Minutes.MILLIS - mesh.nowMillis() % Minutes.MILLIS);
    smear();
    confirm(3);
    mesh.awaitAll(2_000, FallsTest::hasSunkTheLiar);
    mesh.run(2_000);
    double before = weightOfLiar(mesh.node(3));
    Function<Kind, Entry[]> on96Attackers =
        kind ->
            IntStream.range(0, 96)
                .mapToObj(number ->
                    new Entry(
                        kind,
                        Prefix.v4((12 << 24) + (number << 8), 24),
                        Category.OTHER,
                        Entry.CERTAIN))
                .toArray(Entry[]::new);
    mesh.node(0).post(null, on96Attackers.apply(Kind.ATTACK));
    mesh.run(1_000);
    IntStream.rangeClosed(1, 3)
        .forEach(seat -> mesh.node(seat).post(null, on96Attackers.apply(Kind.CONFIRM_ATTACK)));
    mesh.awaitAll(12_000, node -> weightOfLiar(node) > 1.3 * before);
  }

  @Test
  void aFallThatNobodyHadCertifiedSurvivesALongOutageOfAll() {
    smear();
    confirm(3);
    assertThat(mesh.nodes()).noneMatch(FallsTest::hasSunkTheLiar);
    mesh.nodes().forEach(TestNode::cutPower);
    mesh.run(3 * HOUR_MILLIS);
    mesh.nodes().forEach(TestNode::start);
    mesh.awaitAll(30_000, FallsTest::hasSunkTheLiar);
  }

  @Test
  void aFallWhoseEvidenceHasExpiredSurvivesADayWithoutPower() {
    smear();
    confirm(3);
    mesh.run(14 * Minutes.MILLIS);
    mesh.nodes().forEach(TestNode::cutPower);
    mesh.run(24 * HOUR_MILLIS);
    mesh.nodes().forEach(TestNode::start);
    mesh.run(4 * Minutes.MILLIS);
    assertThat(mesh.nodes())
        .allSatisfy(node -> assertThat(weightOfLiar(node)).isBetween(0.004, 0.007));
  }

  @Test
  void aNewKeyThatWaitsForItsRosterShowsNoDebtThatItsSeatWasExcused() {
    smear();
    confirm(5);
    mesh.awaitAll(2_000, FallsTest::hasSunkTheLiar);
    for (int forker : List.of(1, 2)) {
      var rival =
          SignedHead.sign(
              mesh.node(forker).signatures(),
              forker,
              mesh.nowMillis(),
              new Head(1, Hash.NONE),
              Hash.NONE);
      mesh.inject(forker, 3, new GossipMessage.Relay(List.of(Item.of(rival))));
    }
    mesh.await(2_000, () -> weightOfLiar(mesh.node(3)) == 1);
    Roster next = mesh.founders().roster().rotate("sensor-0", FakeSigner.numbered(11).key());

    mesh.node(3).core().enrol(TestMesh.sign(next), _ -> {});

    assertThat(mesh.node(3).core().credibility().standings())
        .filteredOn(standing -> standing.reporter().number() == 11)
        .map(Standing::credibility)
        .containsExactly(1.0);
  }

  private void smear() {
    List<Outcome> answers = mesh.node(0).post(null, entries(Kind.ATTACK));
    mesh.await(5_000, () -> !answers.isEmpty());
  }

  private void confirm(int seats) {
    List<List<Outcome>> answers =
        IntStream.rangeClosed(1, seats)
            .mapToObj(seat -> mesh.node(seat).post(null, entries(Kind.CONFIRM_BENIGN)))
            .toList();
    mesh.await(5_000, () -> answers.stream().noneMatch(List::isEmpty));
  }

  private static Entry[] entries(Kind kind) {
    return IntStream.range(0, 100)
        .mapToObj(number ->
            new Entry(
                kind, Prefix.v4((11 << 24) + (number << 8), 24), Category.OTHER, Entry.CERTAIN))
        .toArray(Entry[]::new);
  }

  private static boolean hasSunkTheLiar(TestNode node) {
    return weightOfLiar(node) < 0.1;
  }

  private static double weightOfLiar(TestNode node) {
    return node.core().credibility().standings().getFirst().credibility();
  }
}
