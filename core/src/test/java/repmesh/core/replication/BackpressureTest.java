package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import repmesh.core.host.Timing;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

class BackpressureTest {
  @Test
  void aNodeThatIsBehindRefusesMoreThanASensorsRateAtOnceAndStillTakesSmallRequests() {
    TestMesh mesh = TestMesh.ready(7, 1);
    TestNode slow = mesh.node(0);
    slow.takeForEachFrame(150);
    mesh.await(20_000, () -> slow.backlogMillis() > Timing.PROMISE_MILLIS);

    assertThat(slow.post(null, Writes.verdicts(0, 4_000))).isEmpty();
    assertThat(slow.post(null, Writes.verdicts(0, 4_000)))
        .singleElement()
        .isInstanceOf(Outcome.Overloaded.class);
    assertThat(slow.post(null, Writes.verdicts(0, 10))).isEmpty();
  }

  @Test
  void theBusiestUsualSensorIsNeverRefused() {
    var backpressure = new Backpressure(() -> true, _ -> true);
    for (long millis = 0; millis < 600_000; millis += 100) {
      assertThat(backpressure.admits(75, 3_000, 4_000, 0, millis)).isTrue();
    }
  }

  @Test
  void norIsOneThatPostsAsMuchInTheLargestRequests() {
    var backpressure = new Backpressure(() -> true, _ -> true);
    for (long millis = 0; millis < 600_000; millis += 6_700) {
      assertThat(backpressure.admits(5_000, 0, 0, 0, millis)).isTrue();
      assertThat(backpressure.admits(5_000, 0, 0, 0, millis + 3_000)).isFalse();
    }
  }

  @Test
  void aFloodLeavesRoomForASmallRequest() {
    var backpressure = new Backpressure(() -> true, _ -> true);
    for (long millis = 0; millis < 60_000; millis += 10) {
      var _ = backpressure.admits(2_000, 10_000, 4_000, 0, millis);
      assertThat(backpressure.admits(1, 10_000, 4_000, 0, millis)).isTrue();
    }
  }

  @Test
  void nothingIsRefusedWhileAnswersAreQuick() {
    var backpressure = new Backpressure(() -> false, _ -> true);
    for (int waiting = 0; waiting < 40_000; waiting += 5_000) {
      assertThat(backpressure.admits(5_000, waiting, 300, 40, 0)).isTrue();
    }
  }

  @Test
  void tenTimesWhatCanBeStoredKeepsTheStoreBusyAndTheWaitShort() {
    var backpressure = new Backpressure(() -> false, _ -> true);
    var arrivals = new ArrayDeque<Long>();
    long stored = 0;
    for (long millis = 0; millis < 60_000; millis += 10) {
      long waitedMillis = arrivals.isEmpty() ? 0 : millis - arrivals.element();
      assertThat(waitedMillis).isLessThan(millis < 20_000 ? 5_000 : 1_500);
      if (backpressure.admits(400, 400 * arrivals.size(), waitedMillis, 0, millis)) {
        arrivals.add(millis);
      }
      if (millis % 100 == 0 && arrivals.poll() != null) {
        stored += 400;
        backpressure.stored(stored, millis);
      }
    }
    assertThat(stored).isEqualTo(240_000);
  }

  @Test
  void aDebtOfDecidingThatShowsLateDoesNotComeBackAsLarge() {
    int decidedPerMilli = 4;
    var debts = new ArrayDeque<>(Collections.nCopies(20, 0));
    var backpressure =
        new Backpressure(
            () -> debts.getFirst() > decidedPerMilli * Timing.SPREAD_MILLIS, _ -> true);
    long stored = 0;
    int mostDebt = 0;
    for (long millis = 0; millis < 300_000; millis += 100) {
      int admitted = backpressure.admits(2_000, 0, 0, 40, millis) ? 2_000 : 0;
      stored += admitted;
      backpressure.stored(stored, millis);
      debts.add(Math.max(0, debts.getLast() + admitted - 100 * decidedPerMilli));
      debts.remove();
      mostDebt = millis < 150_000 ? 0 : Math.max(mostDebt, debts.getLast());
    }

    assertThat(mostDebt / decidedPerMilli).isLessThan(5_000);
    assertThat(stored).isGreaterThan(decidedPerMilli * 300_000L * 9 / 10);
  }
}
