package repmesh.node.api;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import repmesh.core.status.Condition;
import repmesh.node.http.Answer;
import repmesh.node.http.Json;
import repmesh.node.http.Problem;
import repmesh.node.http.Route;

/**
 * Probes for supervisors and load balancers. They need no token, so their number must not add to
 * the core's work.
 */
final class HealthRoutes {
  /** By then the node may be stale, and unable to say so. */
  private static final long READY_SILENCE_MILLIS = 10_000;

  /** A restart costs much, so a core that is only busy gets far longer. */
  private static final long LIVE_SILENCE_MILLIS = 60_000;

  private final Supplier<Condition> condition;
  private final LongSupplier coreSilenceMillis;
  private final BooleanSupplier hasDiskFailed;
  private final Supplier<CompletableFuture<Optional<String>>> unreadyReason;

  HealthRoutes(
      Supplier<Condition> condition,
      LongSupplier coreSilenceMillis,
      BooleanSupplier hasDiskFailed,
      Supplier<CompletableFuture<Optional<String>>> unreadyReason) {
    this.unreadyReason = unreadyReason;
    this.hasDiskFailed = hasDiskFailed;
    this.condition = condition;
    this.coreSilenceMillis = coreSilenceMillis;
  }

  List<Route> routes() {
    return List.of(Route.open("/healthz", _ -> health()), Route.open("/readyz", _ -> readiness()));
  }

  private CompletableFuture<Answer> health() {
    requireCoreWithin(LIVE_SILENCE_MILLIS, "Restart the node.");
    return ok();
  }

  private CompletableFuture<Answer> readiness() {
    requireCoreWithin(READY_SILENCE_MILLIS, "Ask another node.");
    if (hasDiskFailed.getAsBoolean()) {
      throw Problem.unavailable("The node cannot write to its data folder. Ask another node.");
    }
    Condition now = condition.get();
    if (now != Condition.FRESH) {
      throw Problem.unavailable("The node is " + Json.word(now) + ". Ask another node.");
    }
    return unreadyReason
        .get()
        .thenCompose(reason -> {
          if (reason.isPresent()) {
            throw Problem.unavailable(
                "The node is not ready: %s. Ask another node.".formatted(reason.get()));
          }
          return ok();
        });
  }

  private void requireCoreWithin(long millis, String advice) {
    long silenceMillis = coreSilenceMillis.getAsLong();
    if (silenceMillis > millis) {
      throw Problem.unavailable(
          "The node's core has not answered for %d s. %s".formatted(silenceMillis / 1_000, advice));
    }
  }

  private CompletableFuture<Answer> ok() {
    return CompletableFuture.completedFuture(
        Answer.object(out -> out.writeStringProperty("state", Json.word(condition.get()))));
  }
}
