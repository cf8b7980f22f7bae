package repmesh.node.api;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Does a request's long work where it holds up neither the core's thread nor the API's. */
record Offload(Executor worker, Executor apiThread) {
  /** Call it within a gate, which bounds the threads. The result comes on the API's thread. */
  <T> CompletableFuture<T> run(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, worker).whenCompleteAsync((_, _) -> {}, apiThread);
  }
}
