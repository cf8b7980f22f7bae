package repmesh.node.api;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import repmesh.core.roster.RefusedException;
import repmesh.node.http.Gate;
import repmesh.node.http.Problem;
import repmesh.node.http.Route;
import repmesh.node.net.Unhurried;
import repmesh.node.seam.Core;

/** Carries a call to the core's thread, and its result back to the API's. */
final class CoreCalls {
  private static final int DISK_SECONDS = 5;

  /** No more calls for read tokens are ever ahead of a post or of an operator's request. */
  static final int READERS_AT_ONCE = 8;

  private final Core node;
  private final Executor coreThread;
  private final Executor apiThread;
  private final Gate readers = new Gate(READERS_AT_ONCE);

  /** While the API's thread is in the handler of a request with a read token, or with none. */
  private boolean isForReader;

  CoreCalls(Core node, Executor coreThread, Executor apiThread) {
    this.node = node;
    this.coreThread = coreThread;
    this.apiThread = apiThread;
  }

  /** A call that follows the answer to another is not counted: its route has a gate of its own. */
  Route withLineForReaders(Route route) {
    return route.handledBy(request -> {
      isForReader = !request.mayReport();
      try {
        return route.handler().handle(request);
      } finally {
        isForReader = false;
      }
    });
  }

  /** The result crosses threads, so it must be immutable or a copy. */
  <T> CompletableFuture<T> ask(Function<Core, T> question) {
    return await((mesh, done) -> done.accept(question.apply(mesh)));
  }

  /** For a call that the node answers later. */
  <T> CompletableFuture<T> await(BiConsumer<Core, Consumer<T>> call) {
    var result = new CompletableFuture<T>();
    if (isForReader) {
      var _ = readers.pass(1, () -> handAndWait(call, result));
    } else {
      coreThread.execute(() -> callNode(call, result));
    }
    return result;
  }

  /** The same, for calls that come too often to wake the node for each. */
  <T> CompletableFuture<T> awaitUnhurried(BiConsumer<Core, Consumer<T>> call) {
    var result = new CompletableFuture<T>();
    coreThread.execute((Unhurried) () -> callNode(call, result));
    return result;
  }

  /** For a call that the node answers after a sync, which a failed disk never completes. */
  <T> CompletableFuture<T> awaitDisk(BiConsumer<Core, Consumer<T>> call) {
    CompletableFuture<T> result = await(call);
    CompletableFuture.delayedExecutor(DISK_SECONDS, TimeUnit.SECONDS, apiThread)
        .execute(() ->
            result.completeExceptionally(
                Problem.unavailable(
                    "The node could not save this in time. Look at its disk and its links, and try again.")));
    return result;
  }

  /** Brings the result of some other thread back to the API's. */
  <T> CompletableFuture<T> resume(CompletableFuture<T> elsewhere) {
    return elsewhere.whenCompleteAsync((_, _) -> {}, apiThread);
  }

  /** Until the core has had the call, which may be long before it answers. */
  private <T> CompletableFuture<Boolean> handAndWait(
      BiConsumer<Core, Consumer<T>> call, CompletableFuture<T> result) {
    var made = new CompletableFuture<Boolean>();
    coreThread.execute(() -> {
      try {
        callNode(call, result);
      } finally {
        apiThread.execute(() -> made.complete(true));
      }
    });
    return made;
  }

  private <T> void callNode(BiConsumer<Core, Consumer<T>> call, CompletableFuture<T> result) {
    try {
      call.accept(node, value -> apiThread.execute(() -> result.complete(value)));
    } catch (RefusedException e) {
      fail(result, new Problem(409, "Refused: " + e.getMessage() + "."));
    } catch (Problem e) {
      fail(result, e);
    } catch (RuntimeException e) {
      // The node's state may be half changed. What becomes of it is for its thread to decide.
      fail(result, e);
      throw e;
    }
  }

  private void fail(CompletableFuture<?> result, RuntimeException cause) {
    apiThread.execute(() -> result.completeExceptionally(cause));
  }
}
