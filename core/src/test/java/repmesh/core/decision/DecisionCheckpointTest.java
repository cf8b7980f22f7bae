package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.decision.TestNode.START_MILLIS;
import static repmesh.core.log.Kind.ATTACK;
import static repmesh.core.log.Kind.CLEAR;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.host.Disk;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Sample;

class DecisionCheckpointTest {
  private final Map<String, byte[]> saved = new HashMap<>();
  private final Disk disk = diskOf(saved);
  private final TestNode before = TestNode.open(Rules.DEFAULT, 10);
  private final DecisionCheckpoint checkpoint = before.engine.restore(disk, START_MILLIS);
  private final TestNode after = new TestNode(Rules.DEFAULT, TestNode.roster(10), 0, 1);

  @Test
  void blocksComeBackFromTheDiskEvenIfTheClockStartsOutWrong() {
    blockAndSave(0, 100);
    after.nowMillis += 86_400_000;
    after.engine.restore(disk, after.nowMillis);
    after.pass(2_000);
    after.nowMillis = START_MILLIS + 1_000_000;
    after.open();

    assertThat(after.blocks()).hasSize(100).isEqualTo(before.blocks());
    assertThat(after.changes).hasSize(100);
  }

  @Test
  void aNewBlockAmongManyIsSavedWithoutThem() {
    int allBytes = blockAndSave(0, 1_000);

    assertThat(blockAndSave(1_000, 1_001)).isLessThan(allBytes / 100);
    assertThat(restoredFrom(disk)).hasSize(1_001);
  }

  /** A crash keeps or loses each value's last write by itself. */
  @Test
  void anyMixOfTheLastTwoSavesHoldsAllThatTheEarlierDid() {
    for (int blocks = 1; blocks < 60; blocks++) {
      var earlier = new HashMap<>(saved);
      blockAndSave(blocks - 1, blocks);
      for (String name : saved.keySet()) {
        var mixed = new HashMap<>(earlier);
        mixed.put(name, saved.get(name));
        assertThat(restoredFrom(diskOf(mixed))).hasSizeGreaterThanOrEqualTo(blocks - 1);
      }
      assertThat(restoredFrom(disk)).isEqualTo(before.blocks());
    }
  }

  @Test
  void clearsThatCameWhileItWasDownEndARestoredBlockBeforeItShows() {
    before.tell(ATTACK, 0, 3);
    checkpoint.save(before.nowMillis);
    after.engine.restore(disk, START_MILLIS);
    after.pass(15_000);
    after.tell(CLEAR, 3, 6);
    after.pass(15_000);
    after.open();

    assertThat(after.history()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, false, 0", "1, false, 1", "0, true, 1"})
  void aRecentBlockFromTheDiskNeedsPeersOrItsEvidence(int holders, boolean hasNews, int blocks) {
    before.tell(ATTACK, 0, 3);
    checkpoint.save(before.nowMillis);
    after.engine.restore(disk, START_MILLIS);
    after.tell(ATTACK, 1, hasNews ? 4 : 2);
    after.engine.lane().restart(Sample.draw(TestNode.roster(10), 0, 9, new SplittableRandom(1)));
    TestNode empty = TestNode.open(Rules.DEFAULT, 10);
    boolean wasDenied = false;
    for (int tick = 0; tick < 120; tick++) {
      after.pass(TestNode.TICK_MILLIS);
      after.read(peer -> peer <= 2 * holders ? before : empty);
      wasDenied |= after.engine.lane().holdsADeniedDecision(after.nowMillis);
    }
    after.open();

    assertThat(after.blocks()).hasSize(blocks);
    assertThat(wasDenied).isEqualTo(blocks == 0);
  }

  @ParameterizedTest
  @CsvSource({"100, true", "10000, false"})
  void withHalfThePeersAwayABlockWithoutVotesIsDeniedOnlyIfTheNodeStoppedJustAfterIt(
      long ranOnMillis, boolean isDenied) {
    after.engine.lastRanAt(START_MILLIS + ranOnMillis);
    before.tell(ATTACK, 0, 3);
    checkpoint.save(before.nowMillis);
    after.engine.restore(disk, START_MILLIS);
    after.engine.lane().restart(Sample.draw(TestNode.roster(10), 0, 9, new SplittableRandom(1)));
    TestNode empty = TestNode.open(Rules.DEFAULT, 10);
    for (int tick = 0; tick < 20; tick++) {
      after.pass(TestNode.TICK_MILLIS);
      after.read(peer -> peer <= 4 ? empty : null);
    }

    assertThat(after.engine.lane().holdsADeniedDecision(after.nowMillis)).isEqualTo(isDenied);
  }

  /** Three peers suffice to be current, and the others answer a moment later. */
  @Test
  void theFirstFewAnswersDoNotLetANodeTurnFreshWithABlockThatTheyLack() {
    blockAndSave(0, 1);
    after.engine.restore(disk, START_MILLIS);
    after.engine.lane().restart(Sample.draw(TestNode.roster(10), 0, 9, new SplittableRandom(1)));
    TestNode empty = TestNode.open(Rules.DEFAULT, 10);
    for (int tick = 0; tick < 6; tick++) {
      after.pass(TestNode.TICK_MILLIS);
      after.read(peer -> peer <= 3 ? empty : null);
    }

    assertThat(after.engine.lane().holdsADeniedDecision(after.nowMillis)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoTheyIfTheOthersAreInReachAndSecondsLate(boolean areInReach) {
    blockAndSave(0, 1);
    after.engine.restore(disk, START_MILLIS);
    after.engine.lane().restart(Sample.draw(TestNode.roster(10), 0, 9, new SplittableRandom(1)));
    after.engine.lane().setLinked(peer -> areInReach || peer <= 3);
    TestNode empty = TestNode.open(Rules.DEFAULT, 10);
    for (int tick = 0; tick < 100; tick++) {
      after.pass(TestNode.TICK_MILLIS);
      after.read(peer -> peer <= 3 ? empty : null);
    }

    assertThat(after.engine.lane().holdsADeniedDecision(after.nowMillis)).isEqualTo(areInReach);
  }

  @Test
  void peersThatAreBehindTakeNoBlockFromANodeWhoseEvidenceIsStillComing() {
    blockAndSave(0, 1);
    after.engine.restore(disk, START_MILLIS);
    after.engine.lane().restart(Sample.draw(TestNode.roster(10), 0, 9, new SplittableRandom(1)));
    TestNode behind = TestNode.open(Rules.DEFAULT, 10);
    behind.lagMillis = 60_000;
    for (int tick = 0; tick < 400; tick++) {
      after.pass(TestNode.TICK_MILLIS);
      after.read(_ -> behind);
    }
    after.open();

    assertThat(after.blocks()).hasSize(1);
  }

  private int blockAndSave(int from, int to) {
    IntStream.range(from, to)
        .forEach(n -> before.tell(ATTACK, Prefix.v4(n << 8, 24), 0, 3, START_MILLIS));
    return checkpoint.save(before.nowMillis);
  }

  private static List<Block> restoredFrom(Disk disk) {
    var node = new TestNode(Rules.DEFAULT, TestNode.roster(10), 0, 1);
    node.engine.restore(disk, START_MILLIS);
    node.open();
    return node.blocks();
  }

  /** A disk that has only named values, and syncs at once. */
  private static Disk diskOf(Map<String, byte[]> values) {
    InvocationHandler handler =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "save" -> values.put((String) arguments[0], (byte[]) arguments[1]);
              case "load" -> values.get((String) arguments[0]);
              case "syncSoon" -> {
                ((Runnable) arguments[0]).run();
                yield null;
              }
              default -> null;
            };
    return (Disk)
        Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, handler);
  }
}
