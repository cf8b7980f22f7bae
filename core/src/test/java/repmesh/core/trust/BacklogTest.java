package repmesh.core.trust;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.log.Prefix;

class BacklogTest {
  private static final long NOW = 1_000_000;

  private final Backlog backlog = new Backlog();

  @BeforeEach
  void makeRoom() {
    backlog.resize(4);
  }

  @Test
  void thoseThatAreDueComeByTheirStampsAndTheOthersWait() {
    add(3, NOW - 200, NOW);
    add(1, NOW - 100, NOW);
    add(3, NOW - 50, NOW);
    add(1, NOW + 500, NOW + 500);

    assertThat(seatsHeardAt(NOW + 700)).isEmpty();
    assertThat(seatsHeardAt(NOW + 1_000)).containsExactly(3, 1, 3);
    assertThat(seatsHeardAt(NOW + 1_499)).isEmpty();
    assertThat(seatsHeardAt(NOW + 1_500)).containsExactly(1);
  }

  @Test
  void aFloodDelaysOnlyItself() {
    for (int i = 0; i < 16_000; i++) {
      add(0, NOW + i / 100, NOW + 200);
    }
    add(2, NOW, NOW + 200);

    assertThat(seatsHeardAt(NOW + 2_000).indexOf(2)).isEqualTo(100);
  }

  @Test
  void oldOnesStopWaitingOnceTheNodeHasCaughtUp() {
    add(2, NOW - 50_000, NOW);
    assertThat(seatsHeardAt(NOW + 1_000)).isEmpty();

    backlog.caughtUp(NOW + 1_000);

    assertThat(seatsHeardAt(NOW + 1_000)).containsExactly(2);
  }

  @Test
  void aClockThatIsSetBackLeavesNoneWaiting() {
    add(2, NOW, NOW);

    assertThat(seatsHeardAt(NOW - 60_000)).containsExactly(2);
  }

  private void add(int seat, long stampMillis, long nowMillis) {
    backlog.add(seat, Prefix.v4(0, 24), true, stampMillis, nowMillis);
  }

  private List<Integer> seatsHeardAt(long nowMillis) {
    var seats = new ArrayList<Integer>();
    backlog.drain(nowMillis, confirmation -> seats.add(confirmation.seat()));
    return seats;
  }
}
