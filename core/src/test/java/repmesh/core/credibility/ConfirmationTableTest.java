package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.evidence.Stance;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.log.entry.Prefix;

class ConfirmationTableTest {
  private static final int SEATS = 7;

  private final ConfirmationTable table = new ConfirmationTable();
  private int nextPrefix;

  @Test
  void oneSeatOfThreeThousandCanConfirmAWholeBotnet() {
    table.resize(new EvidenceBudget(Observer.roster(3_000)).confirmationBytes(), 3_000);

    assertThat(kept(0, 400_000)).isEqualTo(400_000);
    assertThat(table.mayAcknowledge(0, 10_000)).isTrue();
  }

  @Test
  void aNodeRefusesLongBeforeAnyDropsAndUntilThereIsRoomAgain() {
    table.resize(32 << 20, SEATS);
    while (table.mayAcknowledge(0, 100)) {
      assertThat(kept(0, 100)).isEqualTo(100);
    }
    assertThat(kept(0, 4_000)).isEqualTo(4_000);

    expire(2);
    assertThat(table.mayAcknowledge(0, 100)).isTrue();
  }

  @Test
  void aFloodIsBoundedAndLeavesTheOthersTheirShares() {
    table.resize(8 << 20, SEATS);

    assertThat(kept(6, 20_000)).isLessThan(11_000);
    assertThat(table.mayAcknowledge(0, 500)).isTrue();
    assertThat(table.mayAcknowledge(0, 1_000)).isFalse();
    for (int seat = 0; seat < 6; seat++) {
      assertThat(kept(seat, 1_000)).isEqualTo(1_000);
    }
  }

  @Test
  void aLiarsRepeatsKeepNoPrefixAtTheCostOfTheSeatThatWasFirst() {
    table.resize(8 << 20, SEATS);
    assertThat(kept(0, 1_000)).isEqualTo(1_000);
    IntStream.range(0, 1_000).forEach(it -> table.add(prefix(it), 6, Stance.ATTACK, 5));
    IntStream.range(10_000, 30_000).forEach(it -> table.add(prefix(it), 6, Stance.ATTACK, 5));

    expire(2);

    assertThat(table.mayAcknowledge(0, 500)).isTrue();
    assertThat(table.of(prefix(999)).count()).isZero();
    assertThat(kept(0, 1_000)).isEqualTo(1_000);
  }

  private void expire(long horizonMillis) {
    for (boolean hasMore = true; hasMore; ) {
      hasMore = table.expire(horizonMillis, _ -> {});
    }
  }

  private int kept(int seat, int confirmations) {
    int kept = 0;
    for (int i = 0; i < confirmations; i++) {
      var filing = table.add(prefix(nextPrefix++), seat, Stance.ATTACK, 1);
      kept += filing == ConfirmationTable.Filing.NEW ? 1 : 0;
    }
    return kept;
  }

  private static Prefix prefix(int number) {
    return Prefix.v4(number << 8, 24);
  }
}
