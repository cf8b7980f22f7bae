package repmesh.sensor.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.StandInNode;
import repmesh.sensor.follow.Bookmark;

class DurableOutboxTest {
  private static final Bookmark MARK = new Bookmark("inode", 120, 2, 77);

  @TempDir Path folder;

  private final StandInNode node;
  private final List<String> notes = new ArrayList<>();
  private long nowMillis = 1_000_000;

  DurableOutboxTest() throws IOException {
    node = new StandInNode();
  }

  @AfterEach
  void stopTheNode() {
    node.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 429, 503})
  void aRetryHasTheKeyAndBodyOfTheFirstTry(int failure) throws IOException {
    node.answerPostsWith(failure);
    try (DurableOutbox outbox = open()) {
      outbox.add(verdicts(1), MARK);
      tickUntil(outbox, () -> node.posts().size() >= 3);
      node.answerPostsWith(200);
      tickUntil(outbox, () -> outbox.waiting() == 0);
      assertThat(outbox.dropped()).isZero();
    }
    assertThat(node.logged()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateBatchWaitsForAReturningNodeToCatchUpButNotForACutToHeal(boolean catchesUp)
      throws IOException {
    var areKnown = new AtomicBoolean();
    try (DurableOutbox outbox = open()) {
      outbox.heed(liftsThatAreKnownIf(areKnown));
      outbox.holdForPolicy();
      outbox.add(verdicts(2), MARK);
      outbox.tick(nowMillis);
      nowMillis += 11_000;
      outbox.release(List.of(), Map.of(), new Allowlist(List.of()), nowMillis);
      outbox.add(verdicts(1), MARK);
      nowMillis += 1_000;
      settleWithNoTimePassing(outbox, 2);
      assertThat(node.posts()).hasSize(1);

      areKnown.set(catchesUp);
      nowMillis += catchesUp ? 0 : 19_000;
      settleWithNoTimePassing(outbox, 0);
      assertThat(outbox.dropped()).isZero();
    }
  }

  @Test
  void oneThatHasOnlyQueuedInACutDoesNotWait() throws IOException {
    try (DurableOutbox outbox = open()) {
      outbox.heed(liftsThatAreKnownIf(new AtomicBoolean()));
      node.answerPostsWith(429);
      outbox.add(verdicts(2), MARK);
      tickUntil(outbox, () -> !notes.isEmpty());
      node.answerPostsWith(200);
      nowMillis += 11_000;
      settleWithNoTimePassing(outbox, 0);
    }
  }

  private void settleWithNoTimePassing(DurableOutbox outbox, int waiting) {
    await()
        .pollInSameThread()
        .atMost(Duration.ofSeconds(30))
        .until(() -> {
          outbox.tick(nowMillis);
          return outbox.waiting() == waiting;
        });
  }

  private static Outlet.Lifts liftsThatAreKnownIf(AtomicBoolean areKnown) {
    return new Outlet.Lifts() {
      @Override
      public boolean voids(Prefix prefix, Category category, long madeMillis) {
        return false;
      }

      @Override
      public boolean areAllKnown() {
        return areKnown.get();
      }
    };
  }

  @Test
  void whatWasOnDiskWhenABatchWentOutIsEnoughToRetryItAfterACrash() throws IOException {
    node.answerPostsWith(0);
    Path survivor = folder.resolve("survivor");
    try (DurableOutbox outbox = open()) {
      outbox.add(verdicts(1), MARK);
      outbox.tick(nowMillis);
      Files.copy(folder.resolve("state"), survivor);
      await().until(() -> !node.posts().isEmpty());
    }
    node.answerPostsWith(200);
    try (var outbox = new DurableOutbox(node.api(), survivor, notes::add)) {
      assertThat(outbox.bookmark()).isEqualTo(MARK);
      assertThat(outbox.waiting()).isEqualTo(1);
      tickUntil(outbox, () -> outbox.waiting() == 0);
    }
    assertThat(node.posts()).hasSizeGreaterThan(1);
    assertThat(node.logged()).hasSize(1);
  }

  @Test
  void theBookmarkNeverGetsAheadOfTheBatches() throws IOException {
    try (DurableOutbox outbox = open()) {
      outbox.add(verdicts(1), MARK);
    }
    try (DurableOutbox outbox = open()) {
      assertThat(outbox.bookmark()).isNull();
    }
  }

  @Test
  void aNodeThatAcknowledgesNothingStillHearsOfEveryAttack() throws IOException {
    node.answerPostsWith(503);
    try (DurableOutbox outbox = open()) {
      for (int attacks = 1; attacks <= 20; attacks++) {
        int expected = attacks;
        outbox.add(verdicts(1), null);
        tickUntil(outbox, () -> node.logged().size() == expected);
      }
    }
    assertThat(notes).singleElement().asString().contains("503");
  }

  @Test
  void aVerdictIsGivenUpRatherThanPostedAfterItsLife() throws IOException {
    node.answerPostsWith(503);
    try (DurableOutbox outbox = open()) {
      outbox.add(verdicts(3), MARK);
      outbox.tick(nowMillis);
    }
    nowMillis += DurableOutbox.LIFE_MILLIS + 1;
    try (DurableOutbox outbox = open()) {
      outbox.tick(nowMillis);
      assertThat(outbox.waiting()).isZero();
      assertThat(outbox.dropped()).isEqualTo(3);
    }
    assertThat(notes).last().asString().contains("still logs them");
  }

  @Test
  void aFullOutboxHasNoRoomUntilTheNodeTakesIt() throws IOException {
    try (DurableOutbox outbox = open()) {
      outbox.add(verdicts(DurableOutbox.MAX_ENTRIES), MARK);
      assertThat(outbox.hasRoom()).isFalse();
      tickUntil(outbox, outbox::hasRoom);
    }
  }

  @Test
  void batchesThatACutOffNodeHasHeardLeaveRoomForNewOnes() throws IOException {
    node.answerPostsWith(503);
    try (DurableOutbox outbox = open()) {
      outbox.add(verdicts(DurableOutbox.MAX_ENTRIES), MARK);
      tickUntil(outbox, outbox::hasRoom);
      assertThat(outbox.waiting()).isEqualTo(DurableOutbox.MAX_ENTRIES);
    }
  }

  @Test
  void aFloodOfWeakVerdictsNeitherStopsALiveLogNorTakesTheAllowanceFromOthers() throws IOException {
    node.answerPostsWith(429);
    Prefix proven = Prefix.parse("198.51.100.0/24");
    try (DurableOutbox outbox = open()) {
      outbox.keepUp();
      outbox.add(List.of(new Entry(Kind.ATTACK, proven, Category.OTHER, 95)), null);
      outbox.addAnswers(List.of(new Entry(Kind.ATTACK, proven, Category.BRUTEFORCE, 65)));
      tickUntil(outbox, () -> node.posts().size() >= 2);

      outbox.add(verdicts(DurableOutbox.MAX_WEAK_ENTRIES + 3_000), MARK);
      assertThat(outbox.hasRoom()).isTrue();
      tickUntil(outbox, () -> node.posts().size() >= 5);
      assertThat(node.logged()).singleElement().asString().contains("0.95", "0.65");

      node.answerPostsWith(200);
      tickUntil(outbox, () -> outbox.waiting() == 0);
      assertThat(outbox.dropped()).isEqualTo(3_000);
    }
  }

  @Test
  void aWrongTokenStopsTheSensor() throws IOException {
    node.answerPostsWith(401);
    try (DurableOutbox outbox = open()) {
      outbox.add(verdicts(1), MARK);
      assertThatThrownBy(() -> tickUntil(outbox, () -> false)).hasMessageContaining("the token");
    }
  }

  @Test
  void twoSensorsCannotShareOneState() throws IOException {
    try (DurableOutbox _ = open()) {
      assertThatThrownBy(this::open).hasMessageContaining("another sensor");
    }
  }

  private DurableOutbox open() throws IOException {
    return new DurableOutbox(node.api(), folder.resolve("state"), notes::add);
  }

  private void tickUntil(DurableOutbox outbox, Callable<Boolean> condition) {
    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(10))
        .atMost(Duration.ofSeconds(30))
        .until(() -> {
          nowMillis += 100;
          outbox.tick(nowMillis);
          return condition.call();
        });
  }

  private static List<Entry> verdicts(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Entry(Kind.ATTACK, Prefix.v4(i << 8, 24), Category.SCAN, 70))
        .toList();
  }
}
