package repmesh.core.route;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.core.host.Timing;

class GatheringTest {
  private static final int SEATS = 3_000;
  private static final long START_MILLIS = 1_000;
  private static final TaggedFrame FRAME = new TaggedFrame(1, 1, 1, new byte[1]);

  private final Gathering gathering = new Gathering(0);

  @Test
  void aCellsReceiptsGoTogetherAsSoonAsTheLastHasCome() {
    gathering.await(3, START_MILLIS);
    gathering.add(FRAME, true, SEATS, START_MILLIS);
    gathering.add(FRAME, true, SEATS, START_MILLIS + 10);
    assertThat(gathering.dueMillis()).isGreaterThan(START_MILLIS + 20);

    gathering.add(FRAME, true, SEATS, START_MILLIS + 20);

    assertThat(gathering.dueMillis()).isLessThanOrEqualTo(START_MILLIS + 20);
    assertThat(gathering.take(SEATS, START_MILLIS + 20).getFirst().frames()).hasSize(3);
  }

  @Test
  void aSilentCellmateCostsOneWaitAndALateReceiptNoSecond() {
    gathering.await(5, START_MILLIS);
    gathering.add(FRAME, true, SEATS, START_MILLIS);
    gathering.await(5, START_MILLIS + 100);
    gathering.add(FRAME, true, SEATS, START_MILLIS + 100);
    long dueMillis = gathering.dueMillis();
    assertThat(dueMillis - START_MILLIS)
        .isLessThan(Timing.syncGapMillis(SEATS) + Timing.forwardMillis(SEATS, 0));
    gathering.take(SEATS, dueMillis);

    gathering.add(FRAME, true, SEATS, dueMillis);

    assertThat(gathering.dueMillis()).isEqualTo(dueMillis + Timing.forwardMillis(SEATS, 0));
  }

  @Test
  void noOtherFrameIsHeld() {
    gathering.await(5, START_MILLIS);
    gathering.add(FRAME, true, SEATS, START_MILLIS);
    gathering.add(FRAME, false, SEATS, START_MILLIS);

    assertThat(gathering.dueMillis()).isLessThanOrEqualTo(START_MILLIS);
  }
}
