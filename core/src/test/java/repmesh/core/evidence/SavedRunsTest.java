package repmesh.core.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.testing.MemoryFolder;

class SavedRunsTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final Hash SECRET = new Hash(1, 2, 3, 4);
  private static final Prefix TARGET = prefix(0);

  private final List<Runnable> awaitingSync = new ArrayList<>();
  private final MemoryFolder disk = new MemoryFolder(awaitingSync::add);
  private final List<String> told = new ArrayList<>();
  private final Weights weights =
      new Weights(
          EvidenceStoreTest.roster(10, 5),
          Rules.DEFAULT.threshold(),
          IntStream.range(0, 10).map(_ -> Weights.FULL).toArray());
  private long mostBytes = Long.MAX_VALUE;
  private EvidenceStore store = start(SECRET, key -> key);

  @Test
  void aStartOwesTheAlertsAndWatchesOfWhatItHasLoadedAndGetsItsConfirmations() {
    IntStream.range(0, 3).forEach(seat -> store.file(seat, 1, START_MILLIS, accusations(1)));
    var confirmation = new Entry(Kind.CONFIRM_ATTACK, TARGET, Category.OTHER, Entry.CERTAIN);
    store.file(4, 7, START_MILLIS, List.of(accusations(2).getLast(), confirmation));
    save();
    told.clear();

    store = start(SECRET, key -> key);

    assertThat(told).containsExactly("4 " + START_MILLIS + " " + List.of(confirmation));
    assertThat(store.owedSinceMillis()).isLessThan(START_MILLIS);
    assertThat(store.hasLoaded(4, 7)).isTrue();
    assertThat(store.hasLoaded(4, 6) || store.hasLoaded(4, 8) || store.hasLoaded(5, 7)).isFalse();
    settle();
    assertThat(told).contains("watch " + TARGET, "quorum " + TARGET).hasSize(3);
  }

  @Test
  void aFileIsNotWholeUntilTheSpoolHasBeenSynced() {
    store.file(0, 1, START_MILLIS, accusations(1));
    store.seal();
    settle();

    assertLoadsNothing(start(SECRET, key -> key));
  }

  @Test
  void filesOfAnotherKeyAreNotLoaded() {
    store.file(0, 1, START_MILLIS, accusations(1));
    save();

    assertLoadsNothing(start(new Hash(1, 2, 3, 5), key -> key));
  }

  @Test
  void norArePagesOfANumberThatAnotherKeyHasNow() {
    store.file(0, 1, START_MILLIS, accusations(1));
    save();

    assertLoadsNothing(start(SECRET, key -> key + 1));
  }

  @Test
  void whatDoesNotFitIsLeftToTheReplay() {
    store.file(0, 1, START_MILLIS, accusations(20_000));
    save();
    mostBytes = 100_000;

    store = start(SECRET, key -> key);

    assertThat(store.takenBytes()).isLessThan(mostBytes + mostBytes / 8);
    assertLoadsNothing(store);
  }

  @Test
  void aPageThatIsFiledAgainCountsOnceTowardItsShareAtEveryStart() {
    store.file(0, 1, START_MILLIS, accusations(1_000));
    for (int starts = 0; starts < 3; starts++) {
      save();
      store = start(SECRET, key -> key);
      store.shareOut(1_000, 0);
      store.file(0, 1, START_MILLIS, accusations(1_000));

      assertThat(store.overdrafts()).isZero();
    }
    store.file(0, 2, START_MILLIS, accusations(1));
    assertThat(store.overdrafts()).isOne();
  }

  @Test
  void filesLeaveTheDiskBehindTheHorizon() {
    store.file(0, 1, START_MILLIS, accusations(1));
    save();
    store = start(SECRET, key -> key);
    store.file(0, 2, START_MILLIS + 1, accusations(1));
    save();

    store.expire(START_MILLIS + 1);
    settle();

    assertThat(disk.runs().earlier()).containsExactly(2L);
  }

  private static void assertLoadsNothing(EvidenceStore started) {
    assertThat(started.hasLoaded(0, 1)).isFalse();
    assertThat(IntStream.range(0, 1_000))
        .allMatch(number -> started.support(prefix(number), START_MILLIS).attack() == 0);
  }

  private EvidenceStore start(Hash secret, IntToLongFunction keyOf) {
    var next = new EvidenceStore(Rules.DEFAULT, weights, EvidenceStore.saltOf(secret));
    next.limitTo(mostBytes);
    next.load(
        disk,
        secret,
        keyOf,
        (reporter, stampMillis, entries) -> told.add(reporter + " " + stampMillis + " " + entries));
    return next;
  }

  private void save() {
    store.seal();
    settle();
    awaitingSync.forEach(Runnable::run);
    awaitingSync.clear();
  }

  private void settle() {
    var listener =
        new EvidenceStore.Listener() {
          @Override
          public void quorum(Prefix prefix, Stance stance, long quorumMillis) {
            told.add("quorum " + prefix);
          }

          @Override
          public void watched(Prefix prefix, boolean isWatched) {
            told.add("watch " + prefix);
          }
        };
    for (boolean hasMore = true; hasMore; ) {
      hasMore = store.step(START_MILLIS, listener);
    }
  }

  private static List<Entry> accusations(int count) {
    return IntStream.range(0, count)
        .mapToObj(number -> new Entry(Kind.ATTACK, prefix(number), Category.SCAN, Entry.CERTAIN))
        .toList();
  }

  private static Prefix prefix(int number) {
    return Prefix.v4((11 << 24) + number, 32);
  }
}
