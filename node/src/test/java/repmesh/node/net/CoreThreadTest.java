package repmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.net.Station.eventually;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import repmesh.node.ThreadWorker;

class CoreThreadTest {
  private final CompletableFuture<Throwable> death = new CompletableFuture<>();
  private final CoreThread thread = new CoreThread(death::complete);
  private final List<Long> turnsMillis = new CopyOnWriteArrayList<>();

  @AfterEach
  void stop() {
    thread.close();
  }

  @Test
  void aTurnFollowsEveryTaskEvenOneThatFails() {
    takeTurns(() -> Long.MAX_VALUE);
    eventually(() -> turnsMillis.size() == 1);

    thread.execute(() -> {
      throw new IllegalStateException("planted by the test");
    });

    eventually(() -> turnsMillis.size() == 2);
    assertThat(death).isNotDone();
  }

  @Test
  void anIdleThreadTakesATurnOnlyWhenOneIsDue() {
    takeTurns(() -> turnsMillis.size() < 3 ? turnsMillis.getLast() + 100 : Long.MAX_VALUE);

    eventually(() -> turnsMillis.size() >= 3);

    assertThat(turnsMillis).hasSize(3);
    assertThat(turnsMillis.getLast() - turnsMillis.getFirst()).isGreaterThanOrEqualTo(200);
  }

  @Test
  void anUnhurriedTaskWaitsForTheBeatAndAnyOtherEndsTheRest() {
    var unhurriedMillis = new CompletableFuture<Long>();
    var hurried = new CompletableFuture<Boolean>();
    var resting = new CompletableFuture<Thread>();
    thread.execute(
        (Unhurried)
            () -> {
              thread.keepBeat(TimeUnit.HOURS.toNanos(1));
              thread.takeTurns(() -> {
                resting.complete(Thread.currentThread());
                return Long.MAX_VALUE;
              });
            });
    eventually(() -> resting.isDone() && resting.join().getState() == Thread.State.TIMED_WAITING);

    thread.execute(
        (Unhurried)
            () -> {
              unhurriedMillis.complete(thread.uptimeMillis());
              thread.keepBeat(0);
            });
    long laterMillis = thread.uptimeMillis() + 50;
    eventually(() -> thread.uptimeMillis() >= laterMillis);
    thread.execute(() -> hurried.complete(true));

    eventually(hurried::isDone);
    assertThat(unhurriedMillis.join()).isGreaterThanOrEqualTo(laterMillis);
  }

  /** A tick that fails is followed by turns without one, which succeed. */
  @Test
  void oneTurnThatFailsEndsTheNode() {
    var failure = new IllegalStateException("planted by the test");
    takeTurns(() -> {
      if (turnsMillis.size() == 1) {
        throw failure;
      }
      return Long.MAX_VALUE;
    });

    eventually(death::isDone);

    assertThat(death.join()).isSameAs(failure);
  }

  @Test
  void soDoesATaskThatMeetsTheFailureOfAWorker() {
    var worker = new ThreadWorker();
    worker.submit(() -> {
      throw new IllegalStateException("planted by the test");
    });

    thread.execute(worker::finish);

    eventually(death::isDone);
  }

  private void takeTurns(LongSupplier turn) {
    thread.execute(() ->
        thread.takeTurns(() -> {
          turnsMillis.add(thread.uptimeMillis());
          return turn.getAsLong();
        }));
  }
}
