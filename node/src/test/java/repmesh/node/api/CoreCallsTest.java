package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import repmesh.node.fuzz.MemoryMesh;
import repmesh.node.http.Answer;
import repmesh.node.http.Budget;
import repmesh.node.http.ByToken;
import repmesh.node.http.Presence;
import repmesh.node.http.Request;
import repmesh.node.http.Route;
import repmesh.node.seam.Core;

class CoreCallsTest {
  private final Queue<Runnable> coreThread = new ArrayDeque<>();
  private final CoreCalls calls =
      new CoreCalls(
          new Core(MemoryMesh.startedNode((_, _, _) -> {})), coreThread::add, Runnable::run);

  @Test
  void onlyAFewReadersAreEverAheadOfASensorAndAllAreAnswered() {
    List<Boolean> served = new ArrayList<>();
    Route route =
        calls.withLineForReaders(
            Route.get(
                "/",
                request ->
                    calls
                        .ask(_ -> served.add(request.mayReport()))
                        .thenApply(_ -> Answer.object(_ -> {}))));

    for (int i = 0; i <= 500; i++) {
      var _ = route.handler().handle(request(i == 500));
    }
    runCore();

    assertThat(served).hasSize(501);
    assertThat(served.indexOf(true)).isLessThanOrEqualTo(CoreCalls.READERS_AT_ONCE);
  }

  @Test
  void anOperatorsPreviewDoesNotWaitForTheReadersLists() {
    var walks = new DecisionWalks(calls, DecisionWalks.PREFIXES_PER_STEP);
    var offload = new Offload(Runnable::run, Runnable::run);
    List<Route> routes =
        new WatchRoutes(walks, offload, ByToken.each(() -> new Budget(0))).routes();
    List<Boolean> served = new ArrayList<>();

    for (int i = 0; i <= 200; i++) {
      Request request = request(i == 200);
      Route route = request.mayReport() ? routes.getLast() : routes.getFirst();
      var _ = route.handler().handle(request).thenRun(() -> served.add(request.mayReport()));
    }
    runCore();

    assertThat(served).hasSize(201);
    assertThat(served.indexOf(true)).isLessThanOrEqualTo(1);
  }

  private void runCore() {
    while (!coreThread.isEmpty()) {
      coreThread.remove().run();
    }
  }

  private static Request request(boolean mayReport) {
    return new Request(
        "",
        Map.of("promote", List.of("3")),
        EmptyHttpHeaders.INSTANCE,
        new byte[0],
        mayReport,
        new Request.Client(InetAddress.getLoopbackAddress(), 1),
        () -> Presence.WAITING);
  }
}
