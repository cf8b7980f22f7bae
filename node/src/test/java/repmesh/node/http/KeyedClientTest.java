package repmesh.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class KeyedClientTest {
  @Test
  void strangersDoNotCutALongAnswerOfAnOpenRoute() throws IOException {
    List<String> items = Collections.nCopies(20_000, "x".repeat(1_000));
    Route list =
        Route.open(
            "/",
            _ ->
                CompletableFuture.completedFuture(
                    Listing.array(
                        new Budget(0),
                        items,
                        (item, out) -> out.writeStringProperty("item", item))));
    var limits = new Limits(32, 1, 1 << 10, 1 << 20, 1 << 20, 2_000, 15, 15);
    try (var served = new Served(new Server(limits), List.of(list))) {
      RawClient bouncer = served.connect().send(RawClient.head("GET", "/"));
      Served.await("the answer begins", bouncer::hasInput);

      for (int i = 0; i < 2 * limits.lesserConnections(); i++) {
        served.connect();
      }
      served.connect().send(RawClient.head("GET", "/after-the-strangers")).reply();

      assertThat(bouncer.reply().json().size()).isEqualTo(items.size());
    }
  }
}
