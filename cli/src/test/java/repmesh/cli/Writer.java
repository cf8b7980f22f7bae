package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.cluster.Wait;

/** A sensor that posts without pause, and retries each request under its key until it gets 200. */
final class Writer {
  private static final int ENTRIES_PER_REQUEST = 5;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  record Acknowledged(List<String> prefixes, Api.Receipt receipt) {}

  private final Api node;
  private final List<String> prefixes;
  private final List<Acknowledged> acknowledged = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> done;
  private volatile boolean stopping;

  Writer(Api node, int group) {
    this.node = node;
    this.prefixes = Mesh.addresses(group, 65_535);
    this.done = CompletableFuture.runAsync(this::write, Thread::startVirtualThread);
  }

  /** Posts until the answer is 200. Only what invites a retry may come before it. */
  static Api.Receipt postUntilAcknowledged(Api node, List<String> prefixes, String key) {
    var receipts = new ArrayList<Api.Receipt>();
    if (!Wait.until(PATIENCE, () -> tryPost(node, prefixes, key).map(receipts::add).isPresent())) {
      throw new AssertionError(node.name() + " never acknowledged " + key);
    }
    return receipts.getFirst();
  }

  void awaitMore(int requests) {
    int goal = acknowledged.size() + requests;
    Mesh.within(PATIENCE).until(() -> acknowledged.size() >= goal || done.isDone());
    done.getNow(null);
  }

  /** Lets the request in flight finish. */
  List<Acknowledged> stop() {
    stopping = true;
    done.join();
    return acknowledged;
  }

  private void write() {
    for (int from = 0; !stopping; from += ENTRIES_PER_REQUEST) {
      List<String> request = prefixes.subList(from, from + ENTRIES_PER_REQUEST);
      acknowledged.add(
          new Acknowledged(request, postUntilAcknowledged(node, request, request.getFirst())));
    }
  }

  private static Optional<Api.Receipt> tryPost(Api node, List<String> prefixes, String key) {
    Api.Reply reply;
    try {
      reply = node.post("/v1/verdicts", Api.verdicts(prefixes, "attack", 0.1), key);
    } catch (ClusterException _) {
      return Optional.empty();
    }
    assertThat(reply.status()).as("%s", reply).isIn(200, 429, 503);
    return reply.status() == 200 ? Optional.of(Api.Receipt.of(reply.body())) : Optional.empty();
  }
}
