package repmesh.lab.central;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.central.Scorer.Change;

class ScorerTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");

  private final Scorer scorer = new Scorer(10);

  @Test
  void blocksOnceAtTwentyOnePercent() {
    assertThat(say(0, Kind.ATTACK, 100)).isEmpty();
    assertThat(say(1, Kind.ATTACK, 100)).isEmpty();
    assertThat(say(2, Kind.ATTACK, 9)).isEmpty();
    assertThat(say(2, Kind.ATTACK, 10)).contains(new Change(PREFIX, true));
    assertThat(say(3, Kind.ATTACK, 100)).isEmpty();
  }

  @Test
  void neitherRepeatsNorConfirmedAttacksAddSupport() {
    for (int seat = 0; seat < 10; seat++) {
      assertThat(say(0, Kind.ATTACK, 100)).isEmpty();
      assertThat(say(seat, Kind.CONFIRM_ATTACK, 100)).isEmpty();
    }
  }

  @Test
  void aQuorumOfClearsAndBenignConfirmationsLiftsABlock() {
    for (int seat = 0; seat < 3; seat++) {
      say(seat, Kind.ATTACK, 100);
    }
    assertThat(say(0, Kind.CLEAR, 100)).isEmpty();
    assertThat(say(1, Kind.CLEAR, 100)).isEmpty();
    assertThat(say(2, Kind.CONFIRM_BENIGN, 100)).contains(new Change(PREFIX, false));
  }

  private Optional<Change> say(int seat, Kind kind, int confidence) {
    return scorer.hear(seat, new Entry(kind, PREFIX, Category.SCAN, confidence));
  }
}
