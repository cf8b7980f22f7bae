package repmesh.core.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.host.Timing.NEVER;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Worker;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.log.PackedEntries;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.table.Salt;
import repmesh.core.testing.MemoryFolder;

class EvidenceStoreTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final Rules RULES = Rules.DEFAULT;
  private static final long LIFE_MILLIS = RULES.lifeMillis();

  /** Keeps what a store has said. */
  private static final class Heard implements EvidenceStore.Listener {
    final List<String> quorums = new ArrayList<>();
    final Set<Prefix> watched = new TreeSet<>();

    @Override
    public void quorum(Prefix prefix, Stance stance, long quorumMillis) {
      quorums.add(prefix + " " + stance + " " + quorumMillis);
    }

    @Override
    public void watched(Prefix prefix, boolean isWatched) {
      assertThat(isWatched ? watched.add(prefix) : watched.remove(prefix)).isTrue();
    }
  }

  private final Heard heard = new Heard();

  @Property(tries = 80, seed = "1", shrinking = ShrinkingMode.OFF)
  void doesWhatPlainListsDo(@ForAll long seed) {
    compareWithPlainLists(seed, false, false);
  }

  @Property(tries = 200, seed = "2", shrinking = ShrinkingMode.OFF)
  void doesSoWithManyRarePrefixesAndSealsAtAnyMoment(@ForAll long seed) {
    compareWithPlainLists(seed, true, false);
  }

  @Property(tries = 60, seed = "3", shrinking = ShrinkingMode.OFF)
  void doesSoAcrossRestartsThatFindFilesDamaged(@ForAll long seed) {
    compareWithPlainLists(seed, true, true);
  }

  private record Filed(int reporter, long number, long stampMillis, List<Entry> entries) {
    void into(EvidenceStore store) {
      store.file(reporter, number, stampMillis, entries);
    }
  }

  /** Loses a file, cuts one short, flips a bit, or leaves all as it is. */
  private static void damage(MemoryFolder disk, SplittableRandom random) {
    List<List<byte[]>> files = List.copyOf(disk.runs().files().values());
    List<byte[]> file = files.isEmpty() ? List.of() : files.get(random.nextInt(files.size()));
    if (!file.isEmpty()) {
      int at = random.nextInt(file.size());
      switch (random.nextInt(5)) {
        case 0 -> file.clear();
        case 1 -> file.subList(at, file.size()).clear();
        case 2 -> file.get(at)[random.nextInt(file.get(at).length)] ^= 1;
        default -> {}
      }
    }
  }

  private static void compareWithPlainLists(long seed, boolean isCrowded, boolean restarts) {
    var random = new SplittableRandom(seed);
    var sealing = new SplittableRandom(~seed);
    int seats = List.of(3, 7, 20, 60, 400).get(random.nextInt(5));
    int prefixes = 1 + random.nextInt(isCrowded ? 60 : 12);
    int speakers = 1 + random.nextInt(seats);
    int mostConfidence = random.nextBoolean() ? 100 : 30;
    // Coarse times make ties, and verdicts that are exactly a life apart.
    long unit = random.nextBoolean() ? 1 : LIFE_MILLIS / 10;
    long pace = LIFE_MILLIS / (1 + random.nextInt(40));
    var rules = new Rules(seats > 100 ? 0.03 : 0.21, LIFE_MILLIS, RULES.holdMillis());
    int[] byKey = full(seats);
    var weights = new Weights(roster(seats), rules.threshold(), byKey);
    var packed = new EvidenceStore(rules, weights, new Salt(seed), new LatestWorker());
    if (isCrowded) {
      SmallEvidence.crowd(packed);
    }
    var plain = new PlainEvidenceStore(rules, weights, new Salt(seed));
    var ofPacked = new Heard();
    var ofPlain = new Heard();
    var disk = new MemoryFolder(Runnable::run);
    var filed = new ArrayList<Filed>();
    long clock = START_MILLIS;
    for (int round = 0; round < 100; round++) {
      if (restarts && (round == 0 || sealing.nextInt(12) == 0)) {
        long horizon = packed.horizonMillis();
        damage(disk, sealing);
        packed = new EvidenceStore(rules, weights, new Salt(seed), new LatestWorker());
        SmallEvidence.crowd(packed);
        packed.load(disk, Hash.NONE, reporter -> reporter, (_, _, _) -> {});
        plain = new PlainEvidenceStore(rules, weights, new Salt(seed));
        packed.expire(horizon);
        plain.expire(horizon);
        for (Filed page : filed) {
          if (!packed.hasLoaded(page.reporter, page.number) || sealing.nextInt(20) == 0) {
            page.into(packed);
          }
          plain.file(page.reporter, page.stampMillis, page.entries);
        }
        ofPacked.watched.clear();
        ofPlain.watched.clear();
      }
      clock += random.nextInt(60) == 0 ? random.nextLong(20 * LIFE_MILLIS) : random.nextLong(pace);
      long now = clock / unit * unit;
      for (int moves = random.nextInt(8); moves > 0; moves--) {
        long time =
            (now + 2_000 - random.nextLong(random.nextInt(4) == 0 ? 3 * LIFE_MILLIS : 4_000))
                / unit
                * unit;
        if (isCrowded && sealing.nextInt(4) == 0) {
          packed.seal();
        }
        switch (random.nextInt(14)) {
          case 0 -> {
            long horizon = time - (random.nextInt(8) == 0 ? 0 : rules.memoryMillis());
            packed.expire(horizon);
            plain.expire(horizon);
          }
          case 1 -> {
            byKey[random.nextInt(speakers)] =
                Math.clamp(random.nextInt(-20_000, 100_000), 0, Weights.FULL);
            Roster roster =
                random.nextInt(8) == 0 ? roster(seats + random.nextInt(seats)) : weights.roster();
            weights = new Weights(roster, rules.threshold(), byKey);
            packed.weigh(weights);
            plain.weigh(weights);
          }
          case 2, 3, 4 -> {
            Prefix prefix = prefix(random.nextInt(prefixes));
            Stance stance = random.nextInt(4) == 0 ? Stance.CLEAR : Stance.ATTACK;
            long after =
                random.nextBoolean()
                    ? time
                    : plain.quorumMillis(prefix, stance, weights, weights.findBar());
            packed.alertAfter(prefix, stance, after);
            plain.alertAfter(prefix, stance, after);
          }
          default -> {
            int reporter = random.nextInt(12) == 0 ? Reporter.LIMIT - 1 : random.nextInt(speakers);
            var entries = new ArrayList<Entry>();
            for (int left = random.nextInt(40) == 0 ? 130 : 1 + random.nextInt(4);
                left > 0;
                left--) {
              Kind kind = random.nextBoolean() ? Kind.ATTACK : Kind.values()[random.nextInt(4)];
              entries.add(
                  new Entry(
                      kind,
                      prefix(random.nextInt(prefixes)),
                      Category.SCAN,
                      random.nextInt(mostConfidence + 1)));
            }
            filed.add(new Filed(reporter, filed.size() + 1, time, entries));
            filed.getLast().into(packed);
            plain.file(reporter, time, entries);
          }
        }
      }
      settle(packed, now, ofPacked);
      plain.step(now, ofPlain);
      assertThat(ofPacked.quorums).containsExactlyInAnyOrderElementsOf(ofPlain.quorums);
      assertThat(ofPacked.watched).isEqualTo(ofPlain.watched);
      ofPacked.quorums.clear();
      ofPlain.quorums.clear();

      if (isCrowded) {
        // Each question gives a prefix a record, so each gets its own.
        Prefix one = prefix(random.nextInt(prefixes));
        assertThat(packed.hasAttackSince(one, 1, weights, 1))
            .isEqualTo(plain.quorumMillis(one, Stance.ATTACK, weights, 1) != NEVER);
        Prefix other = prefix(random.nextInt(prefixes));
        assertThat(packed.attackMillisBetween(other, NEVER, Long.MAX_VALUE, weights, 1))
            .isEqualTo(plain.quorumMillis(other, Stance.ATTACK, weights, 1));
      }
      Prefix prefix = prefix(random.nextInt(prefixes));
      EvidenceStore store = packed;
      PlainEvidenceStore lists = plain;
      long liveFrom = Math.max(packed.horizonMillis(), now - LIFE_MILLIS);
      assertThat(highestInLife(visitor -> store.forEachVerdict(prefix, visitor), liveFrom))
          .isEqualTo(highestInLife(visitor -> lists.forEachVerdict(prefix, visitor), liveFrom));
      long floorMillis = packed.floorMillis(prefix);
      packed.forEachKeptVerdict(
          prefix,
          (_, _, _, stampMillis) -> assertThat(stampMillis).isGreaterThanOrEqualTo(floorMillis));
      assertThat(packed.support(prefix, now)).isEqualTo(plain.support(prefix, now));
      long bar = 1 + random.nextLong(2 * weights.findBar());
      for (Stance stance : Stance.values()) {
        assertThat(packed.quorumMillis(prefix, stance, weights, bar))
            .isEqualTo(plain.quorumMillis(prefix, stance, weights, bar));
      }
      long from = Math.max(packed.horizonMillis(), now - random.nextLong(2 * LIFE_MILLIS));
      long attackMillis = plain.quorumMillis(prefix, Stance.ATTACK, weights, bar);
      for (long since : List.of(from, Math.max(1, attackMillis), attackMillis + 1)) {
        assertThat(packed.hasAttackSince(prefix, since, weights, bar))
            .isEqualTo(attackMillis >= since);
      }
      long completed = packed.attackCompletedMillis(prefix, from, weights, bar);
      assertThat(packed.newestAttackMillis(prefix)).isGreaterThanOrEqualTo(completed);
      for (long until : List.of(completed - 1, completed, from + LIFE_MILLIS - 1, now)) {
        assertThat(packed.isAttackCompleteBy(prefix, from, until, weights, bar))
            .isEqualTo(completed != NEVER && completed <= until);
      }
      assertThat(highestInLife(visitor -> store.forEachVerdict(prefix, visitor), from))
          .isEqualTo(highestInLife(visitor -> lists.forEachVerdict(prefix, visitor), from));
    }
  }

  @Test
  void manyPrefixesComeAndGoAndLeaveNothingBehind() {
    Weights weights = weights(4);
    var store = new EvidenceStore(RULES, weights, new Salt(1));
    assertThat(store.takenBytes()).isZero();
    for (int round = 0; round < 4; round++) {
      long now = START_MILLIS + round * LIFE_MILLIS;
      store.file(round, now, accusations(30_000 * round, 40_000));
      store.expire(now);
      settle(store, now, heard);
      for (int number = 0; number < 140_000; number += 7) {
        boolean isHeld = number >= 30_000 * round && number < 30_000 * round + 40_000;
        assertThat(store.quorumMillis(prefix(number), Stance.ATTACK, weights, weights.findBar()))
            .isEqualTo(isHeld ? now : NEVER);
      }
    }
    store.expire(START_MILLIS + 5 * LIFE_MILLIS);
    settle(store, START_MILLIS + 5 * LIFE_MILLIS, heard);
    assertThat(store.takenBytes()).isZero();
  }

  /** Of 1,000 seats, 199 lie, and with 10 honest ones they are one vote short. */
  @ParameterizedTest
  @ValueSource(longs = {1, 650_000})
  void repeatsAtTheEdgeOfTheBarBuyFewTalliesAndDelayNoOtherPrefix(long mostAgeMillis) {
    var store = new EvidenceStore(RULES, weights(1_000), new Salt(1));
    var random = new SplittableRandom(1);
    List<Entry> page = accusations(0, 500);
    long now = START_MILLIS;
    IntStream.range(0, 209).forEach(seat -> store.file(seat, START_MILLIS, page));
    long workBefore = 0;
    for (int repeat = 0; repeat < 1_200; repeat++) {
      workBefore = repeat == 200 ? store.work() : workBefore;
      store.file(repeat % 199, now - random.nextLong(mostAgeMillis), page);
      settle(store, ++now, heard);
    }
    long oneTallyEach = 1_000L * page.size() * 209;
    assertThat(store.work() - workBefore).isLessThan(oneTallyEach / 8);
    assertThat(store.owedSinceMillis()).isBetween(now - Alerts.MOST_DEFERRED_MILLIS, now);
    assertThat(heard.quorums).isEmpty();

    for (int seat = 500; seat < 710; seat++) {
      store.file(seat, now, accusations(9_000, 1));
    }
    store.step(now, heard);
    assertThat(heard.quorums).hasSize(1);

    store.file(999, now, page);
    settle(store, now + Alerts.MOST_DEFERRED_MILLIS, heard);
    assertThat(heard.quorums).hasSize(1 + page.size());
    assertThat(store.owedSinceMillis()).isEqualTo(Long.MAX_VALUE);
  }

  /** Of 1,000 seats, 209 accused it over a life ago, which is one vote short. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLifeThatIsOverIsTalliedAgainOnlyForALateVerdictOrAWeight(boolean byWeight) {
    int[] byKey = full(1_000);
    byKey[209] = 1;
    var store =
        new EvidenceStore(RULES, new Weights(roster(1_000), RULES.threshold(), byKey), new Salt(1));
    List<Entry> page = accusations(0, 1);
    IntStream.range(0, 210).forEach(seat -> store.file(seat, START_MILLIS, page));
    long now = START_MILLIS + LIFE_MILLIS + 20_000;
    settle(store, now, heard);
    long workBefore = store.work();
    for (int seat = 300; seat < 400; seat++) {
      store.file(seat, now, page);
      now += 10_000 / 100;
      settle(store, now, heard);
    }
    assertThat(store.work() - workBefore).isLessThan(1_000);
    assertThat(heard.quorums).isEmpty();

    if (byWeight) {
      store.weigh(weights(1_000));
    } else {
      store.file(999, START_MILLIS, page);
    }
    settle(store, now, heard);
    assertThat(heard.quorums).containsExactly(prefix(0) + " ATTACK " + START_MILLIS);
  }

  @Test
  void theEndOfAWatchTalliesNoQuorumAgain() {
    var store = new EvidenceStore(RULES, weights(1_000), new Salt(1));
    IntStream.range(0, 300)
        .forEach(seat -> store.file(seat % 200, START_MILLIS + seat, accusations(0, 1)));
    settle(store, START_MILLIS + 300, heard);
    long workBefore = store.work();

    settle(store, START_MILLIS + 300 + LIFE_MILLIS, heard);

    assertThat(heard.watched).isEmpty();
    assertThat(store.work() - workBefore).isLessThan(500);
  }

  @Test
  void aChangeOfWeightsIsTalliedInShortStepsAndNewsGoesAhead() {
    int[] byKey = full(1_000);
    Arrays.fill(byKey, 0, 100, 1);
    var store =
        new EvidenceStore(RULES, new Weights(roster(1_000), RULES.threshold(), byKey), new Salt(1));
    List<Entry> page = accusations(0, 4_000);
    IntStream.range(0, 250).forEach(seat -> store.file(seat, START_MILLIS, page));
    settle(store, START_MILLIS, heard);

    store.weigh(weights(1_000));
    IntStream.range(0, 250).forEach(seat -> store.file(seat, START_MILLIS, accusations(9_000, 1)));
    assertThat(store.step(START_MILLIS, heard)).isTrue();
    assertThat(heard.quorums)
        .hasSizeLessThan(500)
        .anyMatch(quorum -> quorum.startsWith(prefix(9_000) + " "));
    assertThat(store.owedSinceMillis()).isEqualTo(START_MILLIS);
    settle(store, START_MILLIS, heard);
    assertThat(heard.quorums).hasSize(4_001);
  }

  /** A pass over so many records is paced, and the clock stands still. */
  @Test
  void aQuorumUnderRisenWeightsDoesNotWaitForThePassOverTheWatches() {
    int[] byKey = full(1_000);
    Arrays.fill(byKey, 0, 100, 1);
    var store =
        new EvidenceStore(RULES, new Weights(roster(1_000), RULES.threshold(), byKey), new Salt(1));
    IntStream.range(0, 12).forEach(seat -> store.file(seat, START_MILLIS, accusations(2, 40_000)));
    IntStream.range(0, 250).forEach(seat -> store.file(seat, START_MILLIS, accusations(0, 1)));
    IntStream.range(0, 209).forEach(seat -> store.file(seat, START_MILLIS, accusations(1, 1)));
    settle(store, START_MILLIS, heard);

    store.weigh(weights(1_000));
    store.file(999, START_MILLIS, accusations(1, 1));
    settle(store, START_MILLIS, heard);

    assertThat(heard.quorums).hasSize(2);
    assertThat(store.owedSinceMillis()).isEqualTo(Long.MAX_VALUE);
    assertThat(heard.watched).hasSizeLessThan(40_000);
    for (long millis = 0; millis < 5_000; millis += 100) {
      settle(store, START_MILLIS + millis, heard);
    }
    assertThat(heard.watched).hasSize(40_002);
  }

  @Test
  void whileTheHorizonStandsStillAReporterLosesOnlyItsOwnOldestVerdicts() {
    Weights weights = weights(3_000);
    var store = new EvidenceStore(RULES, weights, new Salt(1));
    int guest = Reporter.FIRST_GUEST;
    long most = new EvidenceBudget(weights.roster()).shareOf(guest);
    store.file(1, START_MILLIS, accusations(0, 1));
    for (int minute = 0; minute < 300; minute++) {
      store.file(guest, START_MILLIS + minute * 60_000L, accusations(2_000 * minute, 2_000));
      settle(store, START_MILLIS + minute * 60_000L, heard);
      assertThat(store.takenBytes()).isLessThan(most * 128 * 3 / 2);
    }
    int minutesKept = (int) (most / 2_000);
    assertThat(reportersOf(store, 0)).containsExactly(1);
    assertThat(reportersOf(store, 2_000 * (299 - minutesKept))).isEmpty();
    assertThat(reportersOf(store, 2_000 * (300 - minutesKept))).containsExactly(guest);
  }

  /** Liars who take a little less than the busiest honest seats make those lose verdicts first. */
  @ParameterizedTest
  @ValueSource(ints = {0, 19})
  void aFloodThatStaysBelowTheBusiestSeatsCostsThemNoVerdict(int liars) {
    assertBusySeatsLoseNothing(liars, 4 << 20);
  }

  private void assertBusySeatsLoseNothing(int liars, long mostBytes) {
    var store = new EvidenceStore(RULES, weights(100), new Salt(1));
    store.limitTo(mostBytes);
    int busy = 21;
    IntStream.range(0, busy).forEach(seat -> store.file(seat, START_MILLIS, accusations(0, 1)));
    int next = 1;
    for (long now = START_MILLIS; now < START_MILLIS + LIFE_MILLIS; now += LIFE_MILLIS / 100) {
      for (int seat = 0; seat < busy + liars; seat++) {
        int count = seat < busy ? 14 : 13;
        store.file(seat, now, accusations(next, count));
        next += count;
      }
      settle(store, now, heard);
    }

    assertThat(reportersOf(store, 0)).hasSize(busy);
  }

  /** The sizing rests on this. Each prefix gets so many verdicts, each from another liar. */
  @ParameterizedTest
  @CsvSource({
    "3000, 1, 24",
    "3000, 4, 24",
    "3000, 5, 24",
    "3000, 9, 24",
    "3000, 30, 24",
    "900, 9, 24",
    "700, 7, 28",
    "600, 6, 32",
    "500, 5, 37",
    "400, 4, 45",
    "100, 1, 24",
    "100, 2, 24",
    "100, 3, 59",
    "9, 2, 54"
  })
  void noShapeOfFloodTakesOverSoManyBytesAVerdict(int seats, int accusers, int mostBytes) {
    var store = new EvidenceStore(RULES, weights(seats), new Salt(1));
    SmallEvidence.crowd(store);
    int prefixes = 180_000 / accusers;
    for (int first = 0; first < prefixes; first += 100) {
      for (int seat = 0; seat < accusers; seat++) {
        store.file(seat, START_MILLIS, accusations(first, 100));
      }
    }
    store.expire(START_MILLIS);
    settle(store, START_MILLIS, heard);

    assertThat(store.takenBytes()).isLessThanOrEqualTo(180_000L * mostBytes + 1_800 * Long.BYTES);
    assertThat(new EvidenceBudget(roster(seats)).mostBytesPerVerdict())
        .isGreaterThanOrEqualTo(mostBytes);
    assertThat(IntStream.range(0, prefixes))
        .allMatch(number -> reportersOf(store, number).size() == accusers);

    store.expire(START_MILLIS + LIFE_MILLIS);
    settle(store, START_MILLIS + 2 * LIFE_MILLIS, heard);
    store.expire(START_MILLIS + 2 * LIFE_MILLIS);
    settle(store, START_MILLIS + 3 * LIFE_MILLIS, heard);
    assertThat(store.takenBytes()).isZero();
  }

  @Test
  void verdictsWithoutARecordThatASmallerRosterMakesAQuorumRaiseItsAlertBeforeNoneIsOwed() {
    var store = new EvidenceStore(RULES, weights(10), new Salt(1));
    SmallEvidence.crowd(store);
    store.file(0, START_MILLIS, accusations(0, 20_000));
    store.file(1, START_MILLIS, accusations(0, 10_000));
    settle(store, START_MILLIS, heard);
    store.seal();
    assertThat(heard.quorums).isEmpty();

    store.weigh(weights(9));
    for (long now = START_MILLIS; store.owedSinceMillis() <= START_MILLIS; ) {
      store.step(++now, heard);
    }

    assertThat(heard.quorums).hasSize(10_000);
  }

  /** A replay files far more between two steps than one step purges. */
  @Test
  void filingThatOutrunsThePurgeStillStaysNearTheBound() {
    long mostBytes = 16 << 20;
    var store = new EvidenceStore(RULES, weights(5), new Salt(1));
    store.limitTo(mostBytes);
    for (int step = 0; step < 60; step++) {
      long now = START_MILLIS + 10_000L * step;
      List<Entry> page = accusations(15_000 * step, 15_000);
      store.file(Reporter.FIRST_GUEST, now, page);
      store.file(Reporter.FIRST_GUEST + 1, now, page);
      store.step(now, heard);
      assertThat(store.takenBytes()).isLessThan(mostBytes + mostBytes / 8);
    }
  }

  @Test
  void aFewDeadVerdictsMakeRoomWithoutAnyLiveOne() {
    var store = new EvidenceStore(RULES, weights(100), new Salt(1));
    store.file(1, START_MILLIS, accusations(10_000, 1_000));
    long now = START_MILLIS + LIFE_MILLIS + 120_000;
    store.file(0, now, accusations(0, 8_000));
    store.seal();

    store.limitTo(store.takenBytes() - 1);
    settle(store, now, heard);

    assertThat(reportersOf(store, 10_000)).isEmpty();
    assertThat(store.lacksLiveVerdicts()).isFalse();
  }

  /** The horizon stands still while the mesh is stale, which the loss of live verdicts prolongs. */
  @Test
  void verdictsPastTheirLifeMakeRoomBeforeThoseOfTheBusiestSeat() {
    var store = new EvidenceStore(RULES, weights(100), new Salt(1));
    IntStream.range(1, 7)
        .forEach(seat -> store.file(seat, START_MILLIS, accusations(10_000 * seat, 1_000)));
    long now = START_MILLIS + LIFE_MILLIS + 120_000;

    store.file(0, now, accusations(0, 3_000));
    store.limitTo(1 << 20);
    settle(store, now, heard);

    assertThat(store.takenBytes()).isLessThan(1 << 20);
    assertThat(reportersOf(store, 0)).containsExactly(0);
    assertThat(store.lacksLiveVerdicts()).isFalse();
  }

  @Test
  void whileTheHorizonStandsStillPagesBeyondTheLastNumberPushOutOnlyDeadOnes() {
    var store = new EvidenceStore(RULES, weights(100), new Salt(1));
    List<Entry> nothing = PackedEntries.of(List.of());
    int pagesPerStep = 1 << 20;
    long now = START_MILLIS;
    for (int step = 0; step < 36; step++, now += LIFE_MILLIS / 4) {
      store.file(1, now, accusations(step, 1));
      for (int page = 0; page < pagesPerStep; page++) {
        store.file(2, now, nothing);
      }
      settle(store, now, heard);
    }

    assertThat(store.lacksLiveVerdicts()).isFalse();
    assertThat(store.hasKept(1, START_MILLIS)).isFalse();
    assertThat(IntStream.range(0, 14)).allMatch(step -> reportersOf(store, step).isEmpty());
    assertThat(IntStream.range(16, 36))
        .allMatch(step -> reportersOf(store, step).equals(Set.of(1)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1, 7_919})
  void repeatsInAnyOrderOfStampsTakeLittleRoom(int stride) {
    var store = new EvidenceStore(RULES, weights(100), new Salt(1));
    for (int page = 0; page < 200_000; page++) {
      long stampMillis = START_MILLIS + Math.floorMod(page * stride, 200_000);
      store.file(page % 7, stampMillis, accusations(0, 1));
    }
    store.seal();

    var kept = new ArrayList<Long>();
    store.forEachVerdict(prefix(0), (_, _, _, stampMillis) -> kept.add(stampMillis));
    assertThat(kept).hasSizeLessThan(10_000).contains(START_MILLIS, START_MILLIS + 199_999);
  }

  private static Set<Integer> reportersOf(EvidenceStore store, int number) {
    var reporters = new TreeSet<Integer>();
    store.forEachVerdict(prefix(number), (reporter, _, _, _) -> reporters.add(reporter));
    return reporters;
  }

  private static Map<String, Integer> highestInLife(
      Consumer<EvidenceStore.Visitor> verdicts, long fromMillis) {
    var highest = new TreeMap<String, Integer>();
    verdicts.accept((reporter, stance, confidence, stampMillis) -> {
      if (stampMillis >= fromMillis && stampMillis < fromMillis + LIFE_MILLIS) {
        highest.merge(reporter + " " + stance, confidence, Math::max);
      }
    });
    return highest;
  }

  private static void settle(EvidenceStore store, long nowMillis, Heard listener) {
    for (boolean hasMore = true; hasMore; ) {
      hasMore = store.step(nowMillis, listener);
    }
  }

  private static List<Entry> accusations(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(number -> new Entry(Kind.ATTACK, prefix(number), Category.SCAN, Entry.CERTAIN))
        .toList();
  }

  /** Neighbours differ only in length, family or the lower half. */
  private static Prefix prefix(int number) {
    long high = (number / 4 + 1L) << 40;
    return switch (number % 4) {
      case 0 -> new Prefix(false, high, 0, 24);
      case 1 -> new Prefix(false, high, 0, 32);
      case 2 -> new Prefix(true, high, 0, 32);
      default -> new Prefix(true, 1L << 40, number, 128);
    };
  }

  private static Weights weights(int seats) {
    return new Weights(roster(seats), RULES.threshold(), full(seats));
  }

  private static int[] full(int seats) {
    return IntStream.range(0, seats).map(_ -> Weights.FULL).toArray();
  }

  private static Roster roster(int seats) {
    return roster(seats, 5);
  }

  static Roster roster(int seats, int sites) {
    List<Roster.Applicant> founders =
        IntStream.range(0, seats)
            .mapToObj(number ->
                new Roster.Applicant(
                    new Key(ByteBuffer.allocate(Key.BYTES).putInt(number).array()),
                    "sensor-" + number,
                    "site-" + number % sites,
                    "host:1"))
            .toList();
    return Roster.found(new Charter("test", List.of(founders.getFirst().key()), 1), founders);
  }

  /** Shows any method that reads the store without letting the worker finish. */
  private static final class LatestWorker implements Worker {
    private final List<Runnable> tasks = new ArrayList<>();

    @Override
    public void submit(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void finish() {
      tasks.forEach(Runnable::run);
      tasks.clear();
    }
  }
}
