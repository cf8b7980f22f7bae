package repmesh.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

  private CompletableFuture<String> start() {
    started.add(new CompletableFuture<>());
    return started.getLast();
  }
}
