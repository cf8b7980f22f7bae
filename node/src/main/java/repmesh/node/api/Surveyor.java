package repmesh.node.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import repmesh.core.Status;
import repmesh.core.decision.state.State;
import repmesh.core.status.Condition;
import repmesh.node.enforce.Enforcement;
import repmesh.node.logbook.Logbook;
import repmesh.node.monitor.Chronicle;
import repmesh.node.monitor.History;
import repmesh.node.monitor.Outliers;
import repmesh.node.monitor.Roll;
import repmesh.node.monitor.Survey;
import repmesh.node.seam.Core;

/**
 * Surveys the mesh at a steady pace, and answers from the last survey. So the core does the same
 * work however many consoles, scrapers and probes are asking. For the API's thread only.
 */
final class Surveyor {
  private static final Logbook LOG = Logbook.of(Surveyor.class);
  private static final long PROBE_GAP_MILLIS = 10;

  /** Supervisors commonly give a probe one second. */
  private static final long PROBE_PATIENCE_MILLIS = 500;

  private final CoreCalls core;
  private final Events events;
  private final Enforcement enforcement;
  private final History history = new History();
  private final Chronicle chronicle = new Chronicle(LOG);
  private CompletableFuture<Survey> latest = new CompletableFuture<>();
  private boolean waiting;

  /** For the core's thread. */
  private @Nullable Outliers outliers;

  private volatile Map<Integer, List<String>> outlierReasons = Map.of();
  private boolean hasDiskFailed;
  private Optional<String> unreadyReason = Optional.of("it has only just started");
  private CompletableFuture<Optional<String>> nextReadiness =
      CompletableFuture.completedFuture(unreadyReason);
  private long askedNanos = System.nanoTime();
  private long answeredNanos = askedNanos;

  private record Glance(
      Roll roll, boolean hasDiskFailed, boolean hasWholeEvidence, @Nullable String unreadyReason) {}

  Surveyor(CoreCalls core, Events events, Enforcement enforcement) {
    this.enforcement = enforcement;
    this.core = core;
    this.events = events;
  }

  /** Starts a survey, unless the core still owes one. */
  void survey() {
    if (!waiting) {
      waiting = true;
      askedNanos = System.nanoTime();
      var _ =
          core.ask(this::glance)
              .thenAccept(this::take)
              .whenComplete((_, failure) -> {
                waiting = false;
                if (failure != null) {
                  LOG.error("a bug: a survey failed", failure);
                }
              });
    }
  }

  /** Completes at once, except just after the start. */
  CompletableFuture<Survey> latest() {
    return latest;
  }

  /** Why seats are outliers, by reporter number. For any thread. */
  Map<Integer, List<String>> outliers() {
    return outlierReasons;
  }

  History history() {
    return history;
  }

  /** How long the last survey waited for the core's thread, or has waited so far. */
  long coreWaitMillis() {
    return TimeUnit.NANOSECONDS.toMillis(
        Math.max(0, (waiting ? System.nanoTime() : answeredNanos) - askedNanos));
  }

  /** Unlike the wait, this counts the time for which the whole process was paused. */
  long coreSilenceMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - answeredNanos);
  }

  /** As of the last survey. */
  boolean isReady() {
    return !hasDiskFailed && unreadyReason.isEmpty();
  }

  /** As of the last survey. */
  boolean hasDiskFailed() {
    return hasDiskFailed;
  }

  /**
   * As of now, or of the last survey if the core is slow. Probes need no token, so those that come
   * together share one question, and the next is asked only after a pause.
   */
  CompletableFuture<Optional<String>> unreadyReason() {
    if (nextReadiness.isDone()) {
      nextReadiness =
          core.resume(after(PROBE_GAP_MILLIS)).thenCompose(_ -> core.ask(this::whyUnready));
    }
    return nextReadiness.applyToEither(
        core.resume(after(PROBE_PATIENCE_MILLIS)).thenApply(_ -> unreadyReason), reason -> reason);
  }

  private static CompletableFuture<Boolean> after(long millis) {
    return new CompletableFuture<Boolean>().completeOnTimeout(true, millis, TimeUnit.MILLISECONDS);
  }

  private Optional<String> whyUnready(Core node) {
    return enforcement.unreadyReason().or(() -> Optional.ofNullable(node.unreadyReason()));
  }

  private Glance glance(Core node) {
    Status status = node.status();
    Roll roll = Roll.call(node, status);
    outliers = outliers == null ? Outliers.listeningTo(node) : outliers;
    outliers.advance(
        roll.seats().stream().map(seat -> seat.standing().reporter().number()).toList(),
        !node.isPartial(),
        node.meshMillis());
    outlierReasons = outliers.reasons();
    return new Glance(
        roll, status.diskFailure() != null, node.hasWholeEvidence(), whyUnready(node).orElse(null));
  }

  private void take(Glance glance) {
    unreadyReason = Optional.ofNullable(glance.unreadyReason);
    hasDiskFailed = glance.hasDiskFailed;
    answeredNanos = System.nanoTime();
    Events.Census census = events.census();
    Survey survey =
        Survey.of(
            System.currentTimeMillis(),
            glance.roll,
            census.prefixesIn(State.BLOCK),
            census.prefixesIn(State.WATCH));
    if (census.condition() != Condition.SYNCING) {
      history.add(survey);
    }
    // Seats seem silent to a node that is behind with their logs.
    if (census.condition() == Condition.FRESH && glance.hasWholeEvidence) {
      chronicle.note(survey, census.blocksBegun());
    }
    latest.complete(survey);
    latest = CompletableFuture.completedFuture(survey);
  }
}
