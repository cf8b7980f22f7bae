package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Head;
import repmesh.core.replication.WaitingReceipts.Due;
import repmesh.core.roster.Reporter;

class WaitingReceiptsTest {
  private static final int[] LOGS = {0, 1, 2_999, Reporter.FIRST_GUEST + 5};

  @Test
  void itAnswersAsAListDoesRoundAfterRound() {
    var random = new SplittableRandom(1);
    var packed = new WaitingReceipts();
    for (int term = 1; term < 200; term++) {
      var plain = new ArrayList<Due>();
      for (int left = random.nextInt(40); left > 0; left--) {
        int log = LOGS[random.nextInt(LOGS.length)];
        var page = new Head(1 + random.nextInt(3), new Hash(1, 2, 3, random.nextInt(2)));
        Receipt.Synced synced = Receipt.SORTS.get(random.nextInt(2));
        var due = new Due(log, new Receipt(page, synced, term));
        long ofLog = plain.stream().filter(it -> it.log() == log).count();

        assertThat(packed.hasRoomFor(log, new Receipt(page, synced), 4))
            .isEqualTo(ofLog < 4 && !plain.contains(due));
        packed.add(log, new Receipt(page, synced));
        if (!plain.contains(due)) {
          plain.add(due);
        }
      }
      assertThat(packed.isEmpty()).isEqualTo(plain.isEmpty());
      assertThat(packed.logs().toIntArray())
          .isEqualTo(plain.stream().mapToInt(Due::log).distinct().toArray());
      assertThat(packed.takeAll(term)).isEqualTo(plain);
    }
  }
}
