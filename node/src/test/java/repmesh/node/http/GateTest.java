package repmesh.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class GateTest {
  private final Gate gate = new Gate(10);
  private final List<CompletableFuture<String>> started = new ArrayList<>();

  @Test
  void aHeavyCallWaitsForRoomAndIsNotOvertaken() {
    var results = Stream.of(6, 6, 1).map(weight -> gate.pass(weight, this::start)).toList();
    assertThat(started).hasSize(1);
    started.getFirst().complete("first");
    assertThat(results.getFirst()).isCompletedWithValue("first");
    assertThat(started).hasSize(3);
  }

  @Test
  void callsThatFailGiveTheirRoomBack() {
    var _ = gate.pass(10, this::start);
    for (int i = 0; i < 30_000; i++) {
      var _ =
          gate.pass(
              10,
              () -> {
                throw Problem.unavailable("stopping");
              });
    }
    var _ = gate.pass(10, this::start);
    started.getFirst().completeExceptionally(Problem.unavailable("syncing"));
    assertThat(started).hasSize(2);
  }

  @Test
  void clientsWhoHangUpInTheLineCostNothingButALastOneThatHalfClosedIsServed() throws IOException {
    var asked = new ArrayList<Request>();
    var worked = new ArrayList<Request>();
    Route.Handler costly =
        request -> {
          asked.add(request);
          return gate.pass(
              request,
              () -> {
                worked.add(request);
                return CompletableFuture.completedFuture(Answer.object(_ -> {}));
              });
        };
    var _ = gate.pass(10, this::start);
    try (var served = new Served(new Server(Limits.DEFAULT), List.of(Route.get("/", costly)))) {
      Supplier<Long> silent =
          () -> asked.stream().filter(it -> it.presence().get() != Presence.WAITING).count();
      for (int i = 0; i < 5; i++) {
        served.connect().send(RawClient.head("GET", "/")).close();
      }
      Served.await("five have left", () -> served.onApiThread(silent) == 5);
      RawClient last = served.connect().send(RawClient.head("GET", "/"));
      last.finishSending();
      Served.await("the last is in line", () -> served.onApiThread(silent) == 6);

      served.onApiThread(() -> started.getFirst().complete("done"));

      assertThat(last.reply().status()).isEqualTo(200);
      assertThat(served.<Integer>onApiThread(worked::size)).isEqualTo(1);
    }
  }

  private CompletableFuture<String> start() {
    started.add(new CompletableFuture<>());
    return started.getLast();
  }
}
