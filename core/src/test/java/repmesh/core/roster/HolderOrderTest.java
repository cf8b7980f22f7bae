package repmesh.core.roster;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.testing.TestMesh;

class HolderOrderTest {
  @ParameterizedTest
  @CsvSource({"3,3", "16,16", "84,21", "181,43", "400,92", "3000,677"})
  void everyNodeKnowsOfWhichLogsItIsAHolder(int seats, int count) {
    Holders holders = new Directory(TestRosters.roster(seats)).holders();

    for (int log : new int[] {0, 1, seats / 2, seats - 1, Reporter.FIRST_GUEST + 7}) {
      assertThat(holders.order(log).intStream().sorted().toArray())
          .isEqualTo(IntStream.range(0, seats).toArray());
      assertThat(holders.of(log).toIntArray())
          .isEqualTo(holders.order(log).subList(0, count).toIntArray());
      assertThat(IntStream.range(0, seats).filter(seat -> holders.includes(seat, log)).toArray())
          .isEqualTo(holders.of(log).intStream().sorted().toArray());
      assertThat(holders.includes(Reporter.FIRST_GUEST, log)).isFalse();
    }
  }

  @Test
  void aNewKeyHoldsWhatItsSeatHeldAndTheOldKeysLog() {
    Roster before = TestRosters.roster(400);
    Roster after = before.rotate(before.rows().get(9).name(), TestMesh.applicant(4_000).key());
    Holders old = new Directory(before).holders();
    Holders now = new Directory(after).holders();

    for (int log = 0; log < 400; log++) {
      assertThat(now.includes(400, log)).isEqualTo(old.includes(9, log));
      assertThat(now.includes(9, log)).isFalse();
    }
  }

  @Test
  void aSeatMostlyServesTheSeatsThatServeIt() {
    Holders holders = new Directory(TestRosters.roster(1_000)).holders();
    var linked = new IntOpenHashSet(holders.order(0).subList(0, 675));

    IntStream.range(0, 1_000)
        .filter(log -> holders.order(log).indexOf(0) < 675)
        .forEach(linked::add);

    assertThat(linked.size()).isLessThan(700);
  }
}
