package repmesh.lab.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.bench.Staged;
import repmesh.lab.bench.recording.Problems;
import repmesh.lab.bench.recording.Recording.Fate;
import repmesh.lab.bench.recording.Recording.Setback;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.central.Central.Reporter;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Label;

class CentralPosterTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final RunClock clock = new RunClock();
  private final Problems problems = new Problems();

  @Test
  void aFailedRequestIsASetbackForVerdictsAndConfirmationsApart() throws InterruptedException {
    CentralPoster courier =
        courierTo(_ -> {
          throw new IOException("full");
        });
    courier.add(event(Kind.ATTACK));
    courier.add(event(Kind.CONFIRM_BENIGN));
    courier.add(event(Kind.CLEAR));
    Thread running = Thread.startVirtualThread(() -> courier.run(1, 0));
    assertThat(clock.await(courier::isIdle, 60_000)).isTrue();
    running.interrupt();
    running.join();
    assertThat(courier.setbacks())
        .map(CentralPosterTest::untimed)
        .containsExactly(
            new Setback(0, true, 0, 2, Fate.UNKNOWN, 0),
            new Setback(0, false, 0, 1, Fate.UNKNOWN, 0));
    assertThat(problems.list()).containsExactly("a request failed: full");
  }

  @Test
  void whatIsLeftAtTheEndIsNotTakenForAcknowledged() throws InterruptedException {
    var asked = new CountDownLatch(1);
    CentralPoster courier =
        courierTo(_ -> {
          asked.countDown();
          new CountDownLatch(1).await();
        });
    courier.add(event(Kind.ATTACK));
    Thread running = Thread.startVirtualThread(() -> courier.run(1, 0));
    asked.await();
    courier.add(event(Kind.ATTACK));
    running.interrupt();
    running.join();
    assertThat(courier.setbacks())
        .map(CentralPosterTest::untimed)
        .containsExactly(
            new Setback(0, true, 0, 1, Fate.UNKNOWN, 0),
            new Setback(0, true, 1, 1, Fate.REFUSED, 0));
  }

  private CentralPoster courierTo(Reporter reporter) {
    var terms = new RunTerms(true, 0, HOUR_MILLIS, 0.21, HOUR_MILLIS, HOUR_MILLIS, _ -> true);
    return new CentralPoster(reporter, clock, terms, problems);
  }

  private static Event event(Kind kind) {
    var entry = new Entry(kind, Prefix.parse(Staged.PREFIX), Category.SCAN, Entry.CERTAIN);
    return new Event(0, 0, entry, Label.SLOW);
  }

  private static Setback untimed(Setback of) {
    return new Setback(of.sensor(), of.verdicts(), of.first(), of.count(), of.fate(), 0);
  }
}
