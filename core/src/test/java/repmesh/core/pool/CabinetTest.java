package repmesh.core.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.log.Kind.ATTACK;
import static repmesh.core.log.Kind.CLEAR;
import static repmesh.core.pool.State.BLOCK;
import static repmesh.core.pool.State.NONE;
import static repmesh.core.pool.State.WATCH;
import static repmesh.core.pool.TestNode.PREFIX;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import repmesh.core.evidence.Stance;
import repmesh.core.host.MemoryScratch;
import repmesh.core.host.Scratch;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.trust.Weights;

/** Evidence on the disk must decide just as evidence in memory does. */
class CabinetTest {
  private static final Rules RULES = new Rules(0.21, 60_000, 120_000);

  private static final long LIFE = Rules.DEFAULT.lifeMillis();

  private final CountingScratch scratch = new CountingScratch(1 << 20);

  /** A mesh of this size starts with its evidence on the disk. */
  private final TestNode node = TestNode.open(Rules.DEFAULT, 400, scratch);

  private static final class CountingScratch implements Scratch {
    final MemoryScratch chunks;
    int reads;
    boolean damaged;

    CountingScratch(long memoryBytes) {
      chunks = new MemoryScratch(memoryBytes);
    }

    @Override
    public long memoryBytes() {
      return chunks.memoryBytes();
    }

    @Override
    public long append(long[] words, int length) {
      return chunks.append(words, length);
    }

    @Override
    public boolean read(long position, long[] words, int length) {
      reads++;
      return !damaged && chunks.read(position, words, length);
    }

    @Override
    public void dropBefore(long position) {
      chunks.dropBefore(position);
    }
  }

  @Property(tries = 60)
  void littleMemoryBlocksTheSamePrefixesAtTheSameVerdictsAsMuch(@ForAll long seed) {
    var random = new Random(seed);
    int seats = random.nextInt(6, 40);
    TestNode much = TestNode.open(RULES, seats);
    TestNode little = TestNode.open(RULES, seats, new MemoryScratch(1L << random.nextInt(8, 16)));
    List<TestNode> both = List.of(much, little);
    int prefixes = random.nextInt(10, 1_000);
    for (int step = 0; step < 3_000; step++) {
      boolean isFlood = random.nextInt(3) == 0;
      int seat = isFlood ? 0 : random.nextInt(seats);
      Prefix prefix =
          prefix(isFlood ? prefixes + step : random.nextInt(1 + random.nextInt(prefixes)));
      News news = TestNode.news(ATTACK, prefix, random.nextInt(40, 101));
      long passMillis = random.nextInt(500) == 0 ? 100_000 : random.nextInt(2) * 50L;
      for (TestNode next : both) {
        next.changes.clear();
        next.pool.count(seat, next.nowMillis, news, next.nowMillis);
      }
      assertThat(blockedNow(little)).isEqualTo(blockedNow(much));
      both.forEach(next -> next.pass(passMillis));
      // It is a lower bound, so it may never claim more room than there is.
      double room = (0.21 - much.pool.decide(prefix, much.nowMillis).support()) * seats * 100;
      if (little.pool.headroom(prefix) != Demand.BLOCKED) {
        assertThat((double) little.pool.headroom(prefix)).isLessThanOrEqualTo(room + 1e-6);
      }
    }
    for (int n = 0; n < prefixes; n++) {
      assertThat(little.pool.decide(prefix(n), little.nowMillis))
          .isEqualTo(much.pool.decide(prefix(n), much.nowMillis));
    }
    assertThat(little.blocks()).isEqualTo(much.blocks());
  }

  @Property(tries = 40)
  void aReplayComesToWhatWasHeardWithoutDelay(@ForAll long seed) {
    var random = new Random(seed);
    int seats = random.nextInt(6, 40);
    TestNode present = TestNode.open(RULES, seats);
    var scratch = new MemoryScratch(1L << random.nextInt(8, 21));
    var away = new TestNode(RULES, TestNode.roster(seats), seats - 1, 1, scratch);
    int prefixes = random.nextInt(10, 500);
    for (int step = 0; step < 3_000; step++) {
      int seat = random.nextInt(seats);
      long stampMillis = TestNode.START_MILLIS - random.nextInt(50_000);
      Prefix prefix = prefix(random.nextInt(1 + random.nextInt(prefixes)));
      News news = TestNode.news(ATTACK, prefix, random.nextInt(40, 101));
      present.pool.count(seat, stampMillis, news, present.nowMillis);
      away.pool.count(seat, stampMillis, news, away.nowMillis);
    }
    away.pool.open(away.nowMillis);
    present.pass(1_000);

    assertThat(away.blocks().stream().map(Block::prefix))
        .isNotEmpty()
        .containsExactlyElementsOf(present.blocks().stream().map(Block::prefix).toList());
    for (int n = 0; n < prefixes; n++) {
      assertThat(away.pool.decide(prefix(n), present.nowMillis))
          .isEqualTo(present.pool.decide(prefix(n), present.nowMillis));
    }
  }

  @Test
  void aLongRoundOfSettlingIsFollowedByAnotherOnlyWhileTheyShorten() {
    var away = new TestNode(Rules.DEFAULT, TestNode.roster(10), 9, 1);
    assertThat(away.pool.settle(away.nowMillis)).isTrue();
    away.pass(20_000);
    assertThat(away.pool.settle(away.nowMillis)).isFalse();
    away.pass(10_000);
    assertThat(away.pool.settle(away.nowMillis)).isFalse();
    away.pass(9_000);
    assertThat(away.pool.settle(away.nowMillis)).isTrue();
  }

  @Test
  void aStaleNodeAnswersWithWhatItHasJustReplayed() {
    node.cutOff = true;
    node.pass(30_000);
    node.pool.lag();
    node.tell(ATTACK, PREFIX, 0, 40, node.nowMillis - 20_000);

    assertThat(node.decide().support()).isEqualTo(0.1);
  }

  @Test
  void coldPrefixesAreNeverReadAndTheirChunksGoInTime() {
    flood(20_000, 400);
    node.pass(1_000);
    assertThat(scratch.reads).isZero();
    assertThat(scratch.chunks.chunkCount()).isGreaterThan(50);

    node.pass(Rules.DEFAULT.memoryMillis() + 15_000);
    assertThat(scratch.chunks.chunkCount()).isZero();
  }

  @Test
  void aFloodByOneSeatCausesNoReadsAndEvictsNoEvidence() {
    node.pass(50);
    node.tell(ATTACK, 1, 60);
    flood(1_500_000, 1);
    assertThat(scratch.reads).isZero();
    node.tell(ATTACK, 60, 84);
    assertThat(node.heard()).isEqualTo(WATCH);
    node.tell(ATTACK, 84, 85);
    assertThat(node.heard()).isEqualTo(BLOCK);
  }

  @Test
  void aFloodByNearlyAQuorumCostsAStartingNodeAFewReadingsOfItsDiskAndHidesNoBlock() {
    var small = new CountingScratch(2 << 10);
    var starting = new TestNode(Rules.DEFAULT, TestNode.roster(11), 10, 1, small);
    for (int n = 0; n < 4_000; n++) {
      starting.tell(ATTACK, prefix(n), 0, n % 100 == 0 ? 3 : 2, starting.nowMillis);
    }
    while (!starting.pool.settle(starting.nowMillis)) {
      starting.pass(TestNode.TICK_MILLIS);
    }
    starting.pool.open(starting.nowMillis);

    assertThat(starting.blocks()).hasSize(40);
    assertThat(small.reads).isLessThan(10 * small.chunks.chunkCount());
  }

  @Test
  void aLiarsCallsOnAFloodDoNotHoldUpABlockThatIsCalledAfterThem() {
    TestNode small = TestNode.open(Rules.DEFAULT, 74, new MemoryScratch(2 << 10));
    for (int n = 0; n < 12_000; n++) {
      small.tell(ATTACK, prefix(n), 0, 14, small.nowMillis);
    }
    small.pass(5_000);
    for (int n = 0; n < 600; n++) {
      call(small, 0, prefix(n));
    }
    call(small, 20, PREFIX);
    for (int seat = 20; seat < 40; seat++) {
      small.tell(ATTACK, prefix(12_000 + seat), 0, 14, small.nowMillis);
      small.tell(ATTACK, seat, seat + 1);
    }
    small.pass(3_000);

    assertThat(small.heard()).isEqualTo(BLOCK);
  }

  @Test
  void aLiarsClaimsOnBlocksCannotKeepSendingTheNodeToItsDisk() {
    for (int n = 0; n < 500; n++) {
      node.tell(ATTACK, prefix(n), 0, 90, node.nowMillis);
      call(node, n % 90, prefix(n));
    }
    node.pass(30_000);
    int before = scratch.reads;
    for (int question = 0; question < 1_000; question++) {
      List<Snapshot.Row> claims =
          IntStream.range(32 * question, 32 * (question + 1))
              .mapToObj(n -> new Snapshot.Row(prefix(n % 500), Stance.NEVER, node.nowMillis, 0))
              .toList();
      node.pool.doubts().answer(0, Snapshot.write(claims), node.nowMillis);
      node.pass(TestNode.TICK_MILLIS);
    }

    assertThat(scratch.reads - before).isLessThan(1_000);
  }

  @Test
  void noticesOnColdPrefixesCauseNoReads() {
    flood(20_000, 400);
    for (int n = 0; n < 1_000; n++) {
      node.tell(ATTACK, prefix(n), 0, 20, node.nowMillis);
      var notice = new Notice(prefix(n), true, true, node.nowMillis);
      node.pool.count(0, node.nowMillis, new News(List.of(), List.of(notice)), node.nowMillis);
    }
    node.pass(5_000);
    assertThat(scratch.reads).isZero();
  }

  @Test
  void aWatchWithAShortLifeEndsAsSoonAfterIt() {
    TestNode brief = TestNode.open(RULES, 400, scratch);
    List.of(0, 10, 20, 1, 11).forEach(seat -> brief.tell(ATTACK, seat, seat + 1));
    brief.tell(ATTACK, 2, 3);
    brief.pass(RULES.lifeMillis() - 1_000);
    assertThat(announced(brief)).isEqualTo(Map.of(PREFIX, WATCH));
    brief.pass(20_000);
    assertThat(brief.history()).containsExactly(WATCH, NONE);
  }

  @Test
  void aWatchTakesThreeSitesAndAPointAndEndsAfterALife() {
    List.of(0, 10, 20, 1, 11).forEach(seat -> node.tell(ATTACK, seat, seat + 1));
    node.tell(ATTACK, prefix(1), 0, 3, node.nowMillis);
    assertThat(node.changes).isEmpty();
    node.tell(ATTACK, 2, 3);
    node.pass(LIFE - 1_000);
    assertThat(announced(node)).isEqualTo(Map.of(PREFIX, WATCH));
    node.pass(75_000);
    assertThat(node.history()).containsExactly(WATCH, NONE);
  }

  @Test
  void aWeightThatRisesBlocksAPrefixWhoseDossierIsShelved() {
    int[] weights = TestNode.fullWeights(400);
    weights[0] = Weights.FULL / 2;
    node.reweigh(weights);
    for (int n = 0; n < 1_000; n++) {
      node.tell(ATTACK, prefix(n), 0, 84, node.nowMillis);
    }
    node.pass(1_000);
    assertThat(node.blocks()).isEmpty();
    node.reweigh(TestNode.fullWeights(400));
    node.pass(7_000 + 2_000);
    assertThat(node.blocks()).hasSize(1_000);
  }

  @Test
  void aPrefixThatStaysJustUnderTheThresholdIsNotReadForEveryVerdict() {
    // 79 of 400 seats in any life, but more than 84 in all that is held.
    int reads = 0;
    for (int n = 0; n < 400; n++) {
      for (int other = 0; other < 500; other++) {
        node.tell(ATTACK, prefix(other), n, n + 1, node.nowMillis);
      }
      node.pass(LIFE / 78);
      reads = n == 200 ? scratch.reads : reads;
    }

    assertThat(node.blocks()).isEmpty();
    assertThat(scratch.reads - reads).isLessThan(500 * 200);
  }

  @Test
  void aDossierThatHasCooledGoesBackToTheCellarWithAllItsEvidence() {
    node.tell(ATTACK, 0, 70);
    node.pass(LIFE / 2);
    node.tell(ATTACK, 100, 110);
    flood(50_000, 400);
    node.pass(LIFE - 10_000);
    assertThat(announced(node)).containsEntry(PREFIX, WATCH);

    node.tell(ATTACK, 200, 273);
    assertThat(node.heard()).isEqualTo(WATCH);
    node.tell(ATTACK, 273, 274);
    assertThat(node.heard()).isEqualTo(BLOCK);
  }

  @Test
  void lostEvidenceIsOwnedUpToForAsLongAsItWouldCount() {
    node.tell(ATTACK, 0, 50);
    flood(50_000, 400);
    scratch.damaged = true;
    node.tell(ATTACK, 50, 84);
    assertThat(node.heard()).isNotEqualTo(BLOCK);
    node.pass(Rules.DEFAULT.memoryMillis());
    assertThat(node.pool.isWhole(node.nowMillis)).isFalse();
    node.pass(10_000);
    assertThat(node.pool.isWhole(node.nowMillis)).isTrue();
  }

  @Test
  void aSatedPrefixIsWantedAgainBeforeItsSupportFallsAndWhenClearsGather() {
    var wanted = new ArrayList<Prefix>();
    node.pool.onWanted(wanted::add);
    node.tell(ATTACK, 0, 163);
    node.pass(1_000);
    assertThat(node.pool.isSated(PREFIX)).isFalse();
    node.tell(ATTACK, 163, 180);
    node.pass(1_000);
    assertThat(node.pool.isSated(PREFIX)).isTrue();
    assertThat(node.pool.headroom(PREFIX)).isEqualTo(Demand.BLOCKED);
    node.pass(LIFE - 7_000);
    assertThat(wanted).containsExactly(PREFIX);
    node.pass(Rules.DEFAULT.memoryMillis());
    node.tell(ATTACK, 0, 180);
    node.pass(1_000);
    assertThat(node.pool.isSated(PREFIX)).isTrue();
    node.tell(CLEAR, 200, 280);
    node.pass(200);
    assertThat(wanted).containsExactly(PREFIX, PREFIX);
  }

  private static void call(TestNode at, int seat, Prefix prefix) {
    var call = new Notice(prefix, true, false, at.nowMillis);
    at.pool.count(seat, at.nowMillis, new News(List.of(), List.of(call)), at.nowMillis);
  }

  private void flood(int prefixes, int seats) {
    for (int first = 0; first < prefixes; first += 100) {
      List<News.Item> items =
          IntStream.range(first, first + 100)
              .mapToObj(n -> TestNode.news(ATTACK, prefix(1_000_000 + n), 100).items().getFirst())
              .toList();
      node.pool.count(
          first / 100 % seats, node.nowMillis, new News(items, List.of()), node.nowMillis);
    }
  }

  private static Set<Prefix> blockedNow(TestNode node) {
    return node.changes.stream()
        .filter(change -> change.to() == BLOCK)
        .map(TestNode.Change::prefix)
        .collect(Collectors.toSet());
  }

  private static Map<Prefix, State> announced(TestNode node) {
    var states = new HashMap<Prefix, State>();
    node.pool.forEachDecided(EnumSet.allOf(State.class), states::put);
    return states;
  }

  /** Of every shape that the tables treat differently. */
  private static Prefix prefix(int number) {
    return switch (number % 4) {
      case 0 -> new Prefix(true, 0x2001L << 48 | number, 0, 64);
      case 1 -> new Prefix(true, 0x2001L << 48, number, 128);
      default -> Prefix.v4(number, 32);
    };
  }
}
