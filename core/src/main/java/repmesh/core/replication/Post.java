package repmesh.core.replication;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.RequestKey;

/**
 * A client's request, until it has its one answer.
 *
 * @param mayPrecedeKey whether it may be a retry of one that was sent to the seat's earlier key
 */
record Post(
    List<Entry> entries,
    @Nullable RequestKey key,
    boolean mayPrecedeKey,
    boolean confirms,
    long arrivedMillis,
    long deadlineMillis,
    Consumer<Outcome> done) {
  /** Under the five seconds that the API promises, by more than a tick. */
  static final long TIMEOUT_MILLIS = 4_500;

  static Post of(
      List<Entry> entries,
      @Nullable String key,
      String ownId,
      long uptimeMillis,
      Consumer<Outcome> done) {
    return new Post(
        entries,
        key == null ? null : RequestKey.of(key),
        key != null && !key.startsWith(ownId),
        entries.stream().anyMatch(entry -> !entry.kind().isVerdict()),
        uptimeMillis,
        uptimeMillis + TIMEOUT_MILLIS,
        done);
  }

  boolean hasTimedOut(long uptimeMillis) {
    return uptimeMillis >= deadlineMillis;
  }

  /** Its wait so far was no sign of a backlog. */
  Post arrivingAt(long uptimeMillis) {
    long untilMillis = Math.min(deadlineMillis, uptimeMillis + TIMEOUT_MILLIS);
    return new Post(entries, key, mayPrecedeKey, confirms, uptimeMillis, untilMillis, done);
  }

  /** Its client has been told that the outcome is unknown. */
  Post answered() {
    return new Post(entries, key, mayPrecedeKey, confirms, arrivedMillis, Long.MAX_VALUE, _ -> {});
  }

  void answer(Outcome outcome) {
    done.accept(outcome);
  }
}
