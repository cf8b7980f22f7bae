package repmesh.core.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.evidence.Stance.ATTACK;

import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Reporter;
import repmesh.core.trust.Weights;

class EvidenceStoreTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");
  private static final long LIFE = Rules.DEFAULT.lifeMillis();
  private static final long MEMORY = Rules.DEFAULT.memoryMillis();
  private static final long CERTAIN = 100L * Weights.FULL;

  private final TestStore node = new TestStore(Rules.DEFAULT, 400, 1);

  @Test
  void aWatchTakesThreeSitesAndAPointAndEndsAfterALife() {
    List.of(0, 10, 20, 1, 11).forEach(seat -> node.accuse(PREFIX, seat));
    List.of(0, 1, 2).forEach(seat -> node.accuse(prefix(1), seat));
    assertThat(node.announced).isEmpty();

    node.accuse(PREFIX, 2);
    assertThat(node.announced).containsExactly(PREFIX);
    node.pass(LIFE - 1_000);
    assertThat(node.announced).containsExactly(PREFIX);
    node.pass(3_000);
    assertThat(node.announced).isEmpty();
  }

  @Test
  void aWatchBeginsWithTheVerdictThatMakesAPointHoweverItsRowWasPacked() {
    for (int seat = 0; seat < 4; seat++) {
      assertThat(node.announced).isEmpty();
      node.pass(2_000);
      node.accuse(PREFIX, seat);
    }
    assertThat(node.announced).containsExactly(PREFIX);
  }

  @Test
  void aWatchInALargeStoreEndsWithinATwelfthOfALife() {
    var brief = new TestStore(new Rules(0.21, 60_000, 120_000), 400, 1);
    flood(brief, 0, 300_000);
    IntStream.range(0, 4).forEach(seat -> brief.accuse(PREFIX, seat));
    brief.pass(59_000);
    assertThat(brief.announced).containsExactly(PREFIX);
    brief.pass(6_100);
    assertThat(brief.announced).isEmpty();
  }

  @Test
  void aWeightThatRisesBeginsAWatchWithNoFurtherVerdict() {
    node.reweigh(seat -> seat == 0 ? 0 : Weights.FULL);
    IntStream.range(0, 4).forEach(seat -> node.accuse(PREFIX, seat));
    assertThat(node.announced).isEmpty();
    node.reweigh(_ -> Weights.FULL);
    node.pass(2_000);
    assertThat(node.announced).containsExactly(PREFIX);
  }

  @Test
  void aGuestAddsNothingToTheBoundAndARepeatOnlyUntilTheSweep() {
    assertThat(node.accuse(PREFIX, Reporter.FIRST_GUEST)).isZero();
    node.accuse(PREFIX, 1);
    node.accuse(PREFIX, 1);
    node.pass(2_000);
    assertThat(node.store.bound(PREFIX, ATTACK)).isEqualTo(100);
  }

  @Test
  void aSeatThatRepeatsItselfTakesBoundedRoom() {
    for (long end = node.nowMillis + MEMORY; node.nowMillis < end; node.pass(100)) {
      node.accuse(PREFIX, 1);
      assertThat(node.store.read(PREFIX, node.nowMillis).size()).isLessThanOrEqualTo(3);
    }
  }

  @Test
  void onePrefixAtManyAgesAndConfidencesTakesBoundedRoomEvenBetweenTicks() {
    var random = new Random(1);
    for (int n = 0; n < 500_000; n++) {
      long stampMillis = node.nowMillis - (n % 2 == 0 ? n : random.nextLong(MEMORY));
      node.store.add(PREFIX, ATTACK, 1, random.nextInt(1, 101), stampMillis, node.nowMillis);
      assertThat(node.store.bytes()).isLessThanOrEqualTo(8 << 10);
    }
    assertThat(node.store.read(PREFIX, node.nowMillis).size()).isLessThanOrEqualTo(400);
  }

  @Test
  void aFloodTakesFewBytesEachLosesNoEvidenceAndIsForgotten() {
    IntStream.range(0, 60).forEach(seat -> node.accuse(PREFIX, seat));
    flood(node, 0, 1_000_000);
    node.pass(LIFE / 10);
    long floodedBytes = node.store.bytes();
    assertThat(floodedBytes).isLessThan(13_000_000);
    assertThat(node.store.read(PREFIX, node.nowMillis).live(ATTACK)).isEqualTo(60 * CERTAIN);
    assertThat(node.reaching(101)).containsExactly(PREFIX);

    node.pass(MEMORY);
    assertThat(node.reaching(1)).isEmpty();
    // A table is sized before its rows expire, so it shrinks one sweep later.
    node.pass(LIFE / 10);
    assertThat(node.store.bytes()).isLessThan(floodedBytes / 8);
  }

  @Test
  void aBusyPrefixTakesLittleOverFourBytesAVerdict() {
    for (int seat = 0; seat < 400; seat += 2) {
      for (int n = 0; n < 2_000; n++) {
        node.accuse(prefix(n), seat);
      }
    }
    node.pass(LIFE / 10);
    assertThat(node.store.bytes()).isLessThan(200 * 2_000 * 9 / 2);
  }

  @Test
  void aSuddenAttackTakesUnderThreeBytesAVerdict() {
    var random = new Random(1);
    for (int seat = 0; seat < 400; seat += 2) {
      for (int n = 0; n < 2_000; n++) {
        long stampMillis = node.nowMillis - random.nextInt(2_000);
        node.store.add(
            prefix(n), ATTACK, seat, random.nextInt(60, 101), stampMillis, node.nowMillis);
      }
    }
    node.pass(LIFE / 10);
    assertThat(node.store.bytes()).isLessThan(200 * 2_000 * 3);
  }

  @Test
  void aScanMissesNothingWhileShardsSplit() {
    flood(node, 0, 50_000);
    var found = new TreeSet<Prefix>();
    int before = node.store.shardCount();
    for (int shard = 0, next = 50_000; shard < node.store.shardCount(); shard++) {
      node.store.forEachReaching(shard, 100, found::add);
      for (int count = node.store.shardCount();
          shard < before && node.store.shardCount() == count; ) {
        node.accuse(prefix(next++), 399);
      }
    }
    assertThat(node.store.shardCount()).isGreaterThan(before);
    assertThat(IntStream.range(0, 50_000).allMatch(n -> found.contains(prefix(n)))).isTrue();
  }

  @Test
  void aClockThatIsSetBackForAWhileLosesNothing() {
    node.accuse(PREFIX, 1);
    node.nowMillis -= 86_400_000;
    node.accuse(prefix(1), 2);
    node.pass(2_000);
    assertThat(node.store.read(prefix(1), node.nowMillis).live(ATTACK)).isEqualTo(CERTAIN);
    node.nowMillis += 86_400_000;
    node.pass(2_000);
    assertThat(node.store.read(PREFIX, node.nowMillis).live(ATTACK)).isEqualTo(CERTAIN);
  }

  @Test
  void aVerdictDoesNotComeBackToLifeHoweverLongNothingTicks() {
    node.accuse(PREFIX, 1);
    for (int bits = 20; bits < 40; bits++) {
      assertThat(node.store.read(PREFIX, node.nowMillis + (1L << bits)).size()).isZero();
    }
  }

  private static void flood(TestStore into, int first, int count) {
    IntStream.range(first, first + count).forEach(n -> into.accuse(prefix(n), 399));
  }

  private static Prefix prefix(int number) {
    return Prefix.v4(number, 32);
  }
}
