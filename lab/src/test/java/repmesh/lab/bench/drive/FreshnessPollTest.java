package repmesh.lab.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.lab.bench.recording.Recording.Outage;

class FreshnessPollTest {
  private final FreshnessPoll poll = new FreshnessPoll();

  @BeforeEach
  void beginFresh() {
    poll.status(7, true, 1_000);
  }

  @Test
  void aNodeThatIsSlowToSayFreshAgainWasFreshMeanwhile() {
    poll.event(7, false, 15_000);

    assertThat(poll.notFresh(16_000)).isEmpty();
  }

  @Test
  void aNodeThatIsSlowToSayStaleIsNotTakenForFreshAfterItsLastWord() {
    poll.event(7, false, 1_400);
    poll.status(7, false, 9_000);
    poll.event(7, true, 9_100);
    poll.event(7, false, 9_200);

    assertThat(poll.notFresh(10_000)).containsExactly(new Outage(7, 1_400, 9_200));
  }

  @Test
  void theMarksOfEventsTellWhileNoStatusComes() {
    poll.event(7, true, 2_000);
    poll.event(7, false, 8_000);

    assertThat(poll.notFresh(9_000)).containsExactly(new Outage(7, 1_000, 8_000));
  }

  @Test
  void onePrefixInDoubtDoesNotMakeItsNodeStale() {
    poll.event(7, true, 1_500);
    poll.status(7, true, 2_000);

    assertThat(poll.notFresh(3_000)).isEmpty();
  }

  @Test
  void aNodeThatNeverSpeaksAgainIsNotFresh() {
    assertThat(poll.notFresh(60_000)).containsExactly(new Outage(7, 1_000, 60_000));
  }
}
