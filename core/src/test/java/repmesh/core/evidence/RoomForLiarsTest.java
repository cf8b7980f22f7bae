package repmesh.core.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.table.Salt;

/** The store has just the memory that the roster states. */
class RoomForLiarsTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long STEP_MILLIS = 10_000;
  private static final int SEATS = 16;
  private static final int LIARS = 3;

  private static final EvidenceStore.Listener NOBODY =
      new EvidenceStore.Listener() {
        @Override
        public void quorum(Prefix prefix, Stance stance, long quorumMillis) {}

        @Override
        public void watched(Prefix prefix, boolean isWatched) {}
      };

  private final Roster roster =
      EvidenceStoreTest.roster(SEATS, 5).set(Map.of(EvidenceBudget.SETTING, List.of("48")));
  private final EvidenceBudget budget = new EvidenceBudget(roster);

  /** Three liars on one prefix make a watch, which is the dearest flood. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "10, false", "10, true"})
  void noFloodByLiarsCostsAnHonestSeatAVerdict(int timesTheQuota, boolean makesWatches) {
    EvidenceStore store = store();
    int usual = budget.quotaPerSecond() * 10;
    int next = 0;
    var firstOfEach = new ArrayList<Prefix>();
    long nowMillis = START_MILLIS;
    for (int step = 0; step < 90; step++, nowMillis += STEP_MILLIS) {
      int count = timesTheQuota * (step == 20 ? 15 * usual : usual);
      for (int liar = 0; liar < LIARS; liar++) {
        store.file(liar, nowMillis, accusations(next, count));
        next += makesWatches && liar < LIARS - 1 ? 0 : count;
      }
      for (int seat = LIARS; seat < SEATS; seat++, next += usual) {
        firstOfEach.add(prefix(next));
        store.file(seat, nowMillis, accusations(next, usual));
      }
      store.expire(nowMillis - Rules.DEFAULT.memoryMillis());
      settle(store, nowMillis);

      assertThat(store.lacksLiveVerdicts()).isFalse();
      assertThat(store.takenBytes()).isLessThanOrEqualTo(budget.bytes());
      assertThat(store.admits(usual, step * STEP_MILLIS)).isTrue();
    }

    assertThat(firstOfEach.subList(30 * (SEATS - LIARS), firstOfEach.size()))
        .allMatch(prefix -> holds(store, prefix));
    assertThat(store.overdrafts() > 0).isEqualTo(timesTheQuota > 1);
  }

  @Test
  void liarsWhoAddTheThirdVoteToEveryHonestPairCostNoVerdict() {
    EvidenceStore store = store();
    int usual = budget.quotaPerSecond() * 10;
    int next = 0;
    long nowMillis = START_MILLIS;
    for (int step = 0; step < 90; step++, nowMillis += STEP_MILLIS) {
      for (int liar = 0; liar < LIARS; liar++) {
        // They are at three sites.
        store.file(liar + 6, nowMillis, accusations(next + liar * usual, usual));
        store.file(liar + 12, nowMillis, accusations(next + liar * usual, usual));
        store.file(liar, nowMillis, accusations(next + liar * usual, usual));
      }
      next += LIARS * usual;
      for (int seat : List.of(3, 4, 5, 9, 10, 11, 15)) {
        store.file(seat, nowMillis, accusations(next, usual));
        next += seat == 3 || seat == 4 || seat == 9 || seat == 10 ? 0 : usual;
      }
      store.expire(nowMillis - Rules.DEFAULT.memoryMillis());
      settle(store, nowMillis);

      assertThat(store.lacksLiveVerdicts()).isFalse();
      assertThat(store.takenBytes()).isLessThanOrEqualTo(budget.bytes());
    }
  }

  @Test
  void whatASeatLosesBeyondItsShareDoesNotDependOnTheOrderOfItsPages() {
    int perPage = (int) (budget.shareOf(0) / 20);
    var pages = new ArrayList<>(IntStream.range(0, 60).boxed().toList());
    for (int seed = 0; seed < 8; seed++) {
      EvidenceStore store = store();
      for (int page : pages) {
        store.file(0, START_MILLIS + page * STEP_MILLIS, accusations(page * perPage, perPage));
        settle(store, START_MILLIS + 60 * STEP_MILLIS);
      }

      assertThat(IntStream.range(0, 60).filter(page -> holds(store, prefix(page * perPage))))
          .containsExactlyElementsOf(IntStream.range(42, 60).boxed().toList());
      assertThat(store.lacksLiveVerdicts()).isFalse();
      Collections.shuffle(pages, new Random(seed));
    }
  }

  @Test
  void aSeatThatKeepsToItsQuotaIsNoFlooderThoughTheHorizonStandsStill() {
    EvidenceStore store = store();
    int perStep = (int) (budget.quotaPerSecond() * STEP_MILLIS / 1_000);
    store.file(0, START_MILLIS, accusations(0, 14 * perStep));
    store.file(1, START_MILLIS, accusations(0, (int) budget.shareOf(1) + 1));
    for (int step = 0; step < 200; step++) {
      store.file(0, START_MILLIS + step * STEP_MILLIS, accusations(0, perStep));
    }

    var flooders = new ArrayList<Integer>();
    store.forEachFlooder(flooders::add);
    assertThat(store.hasKept(0, START_MILLIS)).isTrue();
    assertThat(flooders).containsExactly(1);
  }

  @Test
  void aFloodLongAgoCostsTheSameWheneverItIsHeard() {
    int perPage = (int) (budget.shareOf(0) / 20);
    var pages = new ArrayList<>(IntStream.range(0, 40).boxed().toList());
    for (int seed = 0; seed < 8; seed++) {
      EvidenceStore store = store();
      for (int page : pages) {
        // Thirty pages in five minutes, and then one in every third minute.
        long sinceMillis = page < 30 ? page * STEP_MILLIS : (page - 24) * 180_000L;
        store.file(0, START_MILLIS + sinceMillis, accusations(page * perPage, perPage));
      }

      assertThat(store.hasKept(0, START_MILLIS + 119_999)).isFalse();
      assertThat(store.hasKept(0, START_MILLIS + 120_000)).isTrue();
      Collections.shuffle(pages, new Random(seed));
    }
  }

  @Test
  void entriesThatAreNotFiledSpendTheQuotaToo() {
    EvidenceStore store = store();
    int beyond = (int) budget.shareOf(0) + 1;
    var confirmation = new Entry(Kind.CONFIRM_ATTACK, prefix(0), Category.OTHER, Entry.CERTAIN);
    store.file(0, START_MILLIS, Collections.nCopies(beyond - 1, confirmation));
    store.file(1, START_MILLIS, Collections.nCopies(beyond, confirmation));
    var unsure = new Entry(Kind.ATTACK, prefix(0), Category.SCAN, 0);
    store.file(2, START_MILLIS, Collections.nCopies(beyond, unsure));

    var flooders = new ArrayList<Integer>();
    store.forEachFlooder(flooders::add);
    assertThat(flooders).containsExactly(1, 2);
  }

  @Test
  void moreThanTheUsualLoadOfAllCostsTheOldestVerdictsAndIsMarked() {
    EvidenceStore store = store();
    store.limitTo(4 << 20);
    for (int step = 0; step < 60; step++) {
      store.file(step % SEATS, START_MILLIS + step * STEP_MILLIS, accusations(step * 3_000, 3_000));
      settle(store, START_MILLIS + step * STEP_MILLIS);
      assertThat(store.takenBytes()).isLessThanOrEqualTo(4 << 20);
    }

    assertThat(store.lacksLiveVerdicts()).isTrue();
    assertThat(holds(store, prefix(0))).isFalse();
    assertThat(IntStream.range(40, 60)).allMatch(step -> holds(store, prefix(step * 3_000)));
  }

  /** Three seats name each prefix, which is dearest. Each hears of the others' posts 2 s late. */
  @Test
  void seatsThatAllTryToUseTheirQuotaAreRefusedAndLoseNoVerdict() {
    Roster roomier = roster.set(Map.of(EvidenceBudget.SETTING, List.of("160")));
    var stated = new EvidenceBudget(roomier);
    EvidenceStore store = store(roomier);
    int perPost = 2 * stated.quotaPerSecond();
    int next = 0;
    long leastInAMinute = Long.MAX_VALUE;
    for (int minute = 0; minute < 15; minute++) {
      long admitted = 0;
      for (long millis = minute * 60_000L; millis < (minute + 1) * 60_000L; millis += 2_000) {
        if (store.admits(perPost, millis)) {
          for (int seat = 0; seat < SEATS; seat++) {
            store.file(seat, START_MILLIS + millis, accusations(next, perPost));
            next += seat % 3 == 2 || seat == SEATS - 1 ? perPost : 0;
          }
          admitted += perPost;
        }
        store.expire(START_MILLIS + millis - Rules.DEFAULT.memoryMillis());
        settle(store, START_MILLIS + millis);
        assertThat(store.lacksLiveVerdicts()).isFalse();
      }
      leastInAMinute = Math.min(leastInAMinute, admitted);
    }

    assertThat(leastInAMinute).isBetween(1L, 60L * stated.quotaPerSecond() / 2);
  }

  @Test
  void aSeatWithinItsEqualPartLosesNothingToSeatsThatHeedNoRefusal() {
    EvidenceStore store = store();
    store.limitTo(4 << 20);
    store.file(0, START_MILLIS, accusations(0, 1_000));
    for (int step = 1; step < 50; step++) {
      long nowMillis = START_MILLIS + step * STEP_MILLIS;
      store.file(1 + step % (SEATS - 1), nowMillis, accusations(step * 6_000, 6_000));
      settle(store, nowMillis);
    }

    assertThat(store.lacksLiveVerdicts()).isTrue();
    assertThat(holds(store, prefix(0))).isTrue();
  }

  private EvidenceStore store() {
    return store(roster);
  }

  private static EvidenceStore store(Roster roster) {
    int[] full = IntStream.range(0, SEATS).map(_ -> Weights.FULL).toArray();
    var weights = new Weights(roster, Rules.DEFAULT.threshold(), full);
    var store = new EvidenceStore(Rules.DEFAULT, weights, new Salt(1));
    store.limitTo(new EvidenceBudget(roster).bytes());
    return store;
  }

  private static boolean holds(EvidenceStore store, Prefix prefix) {
    var reporters = new ArrayList<Integer>();
    store.forEachVerdict(prefix, (reporter, _, _, _) -> reporters.add(reporter));
    return !reporters.isEmpty();
  }

  private static void settle(EvidenceStore store, long nowMillis) {
    for (boolean hasMore = true; hasMore; ) {
      hasMore = store.step(nowMillis, NOBODY);
    }
  }

  private static List<Entry> accusations(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(number -> new Entry(Kind.ATTACK, prefix(number), Category.SCAN, Entry.CERTAIN))
        .toList();
  }

  private static Prefix prefix(int number) {
    return Prefix.v4((11 << 24) + number, 32);
  }
}
