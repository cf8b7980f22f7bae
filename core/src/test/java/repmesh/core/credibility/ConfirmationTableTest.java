package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;

class ConfirmationTableTest {
  private static final int SEATS = 7;

  private int nextPrefix;

  @Test
  void oneSeatOfThreeThousandCanConfirmAWholeBotnet() {
    var table = new ConfirmationTable(ConfirmationTable.ROOM_BYTES);
    assertThat(kept(table, 0, 400_000, 3_000)).isEqualTo(400_000);
    assertThat(table.mayAcknowledge(0, 10_000, 3_000)).isTrue();
  }

  @Test
  void aNodeRefusesLongBeforeAnyDropsAndUntilThereIsRoomAgain() {
    var table = new ConfirmationTable(4 << 20);
    while (table.mayAcknowledge(0, 100, SEATS)) {
      assertThat(kept(table, 0, 100, SEATS)).isEqualTo(100);
    }
    assertThat(kept(table, 0, 4_000, SEATS)).isEqualTo(4_000);

    for (boolean hasMore = true; hasMore; ) {
      hasMore = table.expire(2);
    }
    assertThat(table.mayAcknowledge(0, 100, SEATS)).isTrue();
  }

  @Test
  void aFloodIsBoundedAndLeavesTheOthersTheirShares() {
    var table = new ConfirmationTable(4 << 20);
    assertThat(kept(table, 6, 20_000, SEATS)).isLessThan(11_000);

    assertThat(table.mayAcknowledge(0, 500, SEATS)).isTrue();
    assertThat(table.mayAcknowledge(0, 1_000, SEATS)).isFalse();
    assertThat(kept(table, 0, 1_000, SEATS)).isEqualTo(1_000);
  }

  private int kept(ConfirmationTable table, int seat, int confirmations, int seats) {
    int kept = 0;
    for (int i = 0; i < confirmations; i++) {
      var filing = table.add(Prefix.v4(nextPrefix++ << 8, 24), seat, Stance.ATTACK, 1, seats);
      kept += filing == ConfirmationTable.Filing.NEW ? 1 : 0;
    }
    return kept;
  }
}
