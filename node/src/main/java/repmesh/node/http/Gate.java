package repmesh.node.http;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets costly calls through to the core in order, only so much at a time. The line is bounded by
 * the budget for requests. For the API's thread only.
 */
public final class Gate {
  private final ArrayDeque<Turn> line = new ArrayDeque<>();
  private long room;
  private boolean admitting;

  private record Turn(long weight, CompletableFuture<Void> admitted) {}

  public Gate(long capacity) {
    this.room = capacity;
  }

  /**
   * Makes a call of weight 1, unless its client has left by its turn. One that may have left is
   * served only if nobody waits behind it.
   */
  public <T> CompletableFuture<T> pass(Request request, Supplier<CompletableFuture<T>> call) {
    return pass(
        1,
        () -> {
          Presence presence = request.presence().get();
          if (presence == Presence.GONE || (presence == Presence.UNSURE && !line.isEmpty())) {
            throw Problem.unavailable(
                "The node is busy. Ask again, and keep the connection open until it answers.");
          }
          return call.get();
        });
  }

  /** Makes the call when there is room for it. No weight may exceed the capacity. */
  public <T> CompletableFuture<T> pass(long weight, Supplier<CompletableFuture<T>> call) {
    var turn = new Turn(weight, new CompletableFuture<>());
    CompletableFuture<T> result =
        turn.admitted
            .thenCompose(_ -> call.get())
            .whenComplete((_, _) -> {
              room += weight;
              admit();
            });
    line.add(turn);
    admit();
    return result;
  }

  /** Not re-entered, or a long line of calls that fail at once would overflow the stack. */
  private void admit() {
    if (admitting) {
      return;
    }
    admitting = true;
    while (!line.isEmpty() && line.element().weight <= room) {
      Turn next = line.remove();
      room -= next.weight;
      next.admitted.complete(null);
    }
    admitting = false;
  }
}
