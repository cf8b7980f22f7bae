package repmesh.node.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.State;
import repmesh.core.explain.PastState;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;

final class HistoryFilesTest {
  private static final Rules RULES = new Rules(0.21, 20_000, 40_000);
  private static final long START = 1_800_000_000_000L;
  private static final Prefix NETWORK = Prefix.parse("198.51.100.0/24");
  private static final Prefix ADDRESS = Prefix.parse("198.51.100.7/32");

  private final Path folder;
  private HistoryWriter writer;

  HistoryFilesTest(@TempDir Path folder) {
    this.folder = folder;
    writer = new HistoryWriter(folder, RULES, HistoryWriter.MAX_BYTES);
  }

  @Test
  void everyMomentReadsAsItWasAndHasAQuorumThatBearsItOut() throws IOException {
    var random = new Random(1);
    var wasBlocked = new TreeMap<Long, Boolean>();
    start(START);
    Block block = null;
    for (long now = START + 1_000; now < START + 1_500_000; now += 1_000) {
      if (block != null && (now >= block.untilMillis() || random.nextInt(200) == 0)) {
        block = null;
        writer.add(new HistoryRecord.Decided(now, NETWORK, State.NONE, null));
      } else if (random.nextInt(30) == 0) {
        block = block == null ? block(now) : new Block(NETWORK, block.sinceMillis(), now + 60_000);
      }
      for (Prefix renewed : writer.outlived(now + 900, 10)) {
        writer.add(new HistoryRecord.Decided(now + 900, renewed, State.BLOCK, block));
      }
      writer.write(now + 900);
      wasBlocked.put(now + 500, block != null);
    }

    for (long at : wasBlocked.keySet()) {
      PastState past = at(at);
      assertThat(past.condition()).isEqualTo(Condition.FRESH);
      assertThat(past.enforced())
          .hasSize(wasBlocked.getOrDefault(at, false) ? 1 : 0)
          .map(it -> Objects.requireNonNull(it.block()).untilMillis())
          .allMatch(until -> until > at && until <= at + 60_000);
    }
  }

  @Test
  void noDamageTurnsABlockIntoAKnownAbsence() throws IOException {
    start(START);
    writer.write(START + 1_000);
    block(START + 1_500);
    writer.write(START + 2_000);
    writer.write(START + 9_000);
    Path file = HistoryFile.allIn(folder).getFirst().path();
    byte[] whole = Files.readAllBytes(file);

    for (int i = 0; i < whole.length; i++) {
      byte[] flipped = whole.clone();
      flipped[i] ^= 4;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, i))) {
        Files.write(file, damaged);
        assertThat(at(START + 5_000).condition()).isEqualTo(Condition.SYNCING);
      }
    }
  }

  @Test
  void aTimeAwayIsUnknownButForTheBlocksThatOutlastedIt() throws IOException {
    start(START);
    writer.write(START + 10_000);
    start(START + 50_000);
    writer.add(
        new HistoryRecord.Decided(
            START + 50_100,
            NETWORK,
            State.BLOCK,
            new Block(NETWORK, START + 30_000, START + 90_000)));
    writer.write(START + 51_000);

    assertThat(at(START + 9_999).condition()).isEqualTo(Condition.FRESH);
    for (long away : List.of(START - 1, START + 10_000, START + 29_000, START + 52_000)) {
      assertThat(at(away))
          .matches(it -> it.condition() == Condition.SYNCING && it.enforced().isEmpty());
    }
    assertThat(at(START + 31_000).enforced())
        .singleElement()
        .matches(it -> it.state() == State.BLOCK);
  }

  @Test
  void aBlockThatIsLearntAfterACutDoesNotReplaceWhatTheNodeSaidInIt() throws IOException {
    start(START);
    writer.became(START + 10_000, Condition.STALE);
    writer.became(START + 50_000, Condition.FRESH);
    var block = new Block(NETWORK, START + 30_000, START + 90_000);
    writer.add(new HistoryRecord.Decided(START + 50_100, NETWORK, State.BLOCK, block));
    writer.write(START + 51_000);

    assertThat(at(START + 31_000))
        .matches(it -> it.condition() == Condition.STALE && it.enforced().isEmpty());
  }

  @Test
  void aBlockFromAnOldDiskSaysNothingOfTheTimeAway() throws IOException {
    writer.add(
        new HistoryRecord.Decided(
            START, NETWORK, State.BLOCK, new Block(NETWORK, START - 20_000, START + 40_000)));
    writer.became(START, Condition.STALE);
    writer.write(START);
    writer.became(START + 1_000, Condition.FRESH);
    writer.write(START + 2_000);

    assertThat(at(START - 5_000).enforced()).isEmpty();
  }

  @Test
  void whatHeldBeforeAPauseIsNotKnownToHaveHeldInIt() throws IOException {
    start(START);
    block(START + 1);
    writer.list(START + 1, List.of(new PastState.Rule(ADDRESS, true, "")));
    writer.became(START + 1_000, Condition.SYNCING);
    writer.became(START + 30_000, Condition.FRESH);
    writer.write(START + 31_000);

    assertThat(at(START + 20_000)).matches(it -> it.enforced().isEmpty() && it.listed().isEmpty());
    assertThat(at(START + 30_500).enforced()).hasSize(1);
  }

  @Test
  void anAllowOutlivesItsFirstFileAndNinetyDaysAreKept() throws IOException {
    var rule =
        new PastState.Rule(
            Prefix.parseAnyLength("198.0.0.0/8"), true, "The key night allowed it (f\u00fcr).");
    start(START);
    writer.list(START + 1, List.of(rule));
    for (int day = 1; day <= 100; day++) {
      if (day == 50) {
        writer.list(day(49) + 5, List.of());
      }
      writer.expire(day(day) - HistoryWriter.KEPT_MILLIS);
      writer.write(day(day));
    }

    assertThat(at(day(10) - 1).condition()).isEqualTo(Condition.SYNCING);
    assertThat(at(day(10)).listed()).containsExactly(rule);
    assertThat(at(day(49) + 4).listed()).containsExactly(rule);
    assertThat(at(day(49) + 5).listed()).isEmpty();
  }

  @Test
  void aWrongClockAtAStaleNodeDeletesNothing() throws IOException {
    start(START);
    writer.write(day(1));
    writer.became(day(1) + 1, Condition.STALE);
    writer.write(day(1_000));
    assertThat(at(START).condition()).isEqualTo(Condition.FRESH);
    assertThat(at(day(2)).condition()).isEqualTo(Condition.STALE);
  }

  @Test
  void aWrongDateInTheWholeMeshDeletesNothing() throws IOException {
    start(START);
    writer.write(day(1));
    writer.write(day(1_000));
    writer.write(day(1_001));
    assertThat(at(START).condition()).isEqualTo(Condition.FRESH);
  }

  @Test
  void pastItsRoomTheOldestDaysGo() throws IOException {
    writer = new HistoryWriter(folder, RULES, 300);
    writer.became(START, Condition.FRESH);
    for (int day = 0; day <= 20; day++) {
      writer.write(day(day));
    }
    assertThat(HistoryFile.allIn(folder)).hasSizeBetween(3, 7);
    assertThat(at(day(19)).condition()).isEqualTo(Condition.FRESH);
    assertThat(at(day(1)).condition()).isEqualTo(Condition.SYNCING);
  }

  private void start(long nowMillis) throws IOException {
    writer = new HistoryWriter(folder, RULES, HistoryWriter.MAX_BYTES);
    writer.became(nowMillis, Condition.FRESH);
    writer.write(nowMillis);
  }

  private Block block(long nowMillis) {
    var block = new Block(NETWORK, nowMillis, nowMillis + 60_000);
    writer.add(new HistoryRecord.Decided(nowMillis, NETWORK, State.BLOCK, block));
    return block;
  }

  private static long day(int day) {
    return START + day * HistoryWriter.DAY_MILLIS;
  }

  private PastState at(long millis) throws IOException {
    return HistoryLookup.find(folder, ADDRESS, millis, RULES);
  }
}
