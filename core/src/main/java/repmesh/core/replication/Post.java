package repmesh.core.replication;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.RequestKey;
import repmesh.core.roster.Reporter;

/**
 * A client's request, until it has its one answer.
 *
 * @param restates whether its verdicts are entries already, and are only to count anew
 */
record Post(
    List<Entry> entries,
    @Nullable RequestKey key,
    boolean confirms,
    boolean restates,
    long arrivedMillis,
    Consumer<Outcome> done) {
  /** Under the five seconds that the API promises, by more than a tick. */
  static final long TIMEOUT_MILLIS = 4_500;

  static Post of(
      List<Entry> entries, @Nullable String key, long uptimeMillis, Consumer<Outcome> done) {
    return new Post(
        entries,
        key == null ? null : RequestKey.of(key),
        entries.stream().anyMatch(entry -> !entry.kind().isVerdict()),
        false,
        uptimeMillis,
        done);
  }

  /** Its verdicts once more, within the same time. */
  Post restatement(Consumer<Outcome> restated) {
    List<Entry> verdicts = entries.stream().filter(entry -> entry.kind().isVerdict()).toList();
    return new Post(verdicts, null, false, true, arrivedMillis, restated);
  }

  /** The same, but its numbers are in the log of that earlier key. */
  Post inLogOf(Reporter author) {
    Consumer<Outcome> named =
        outcome ->
            answer(
                outcome instanceof Outcome.Acknowledged numbers
                    ? new Outcome.InFormerLog(author, numbers)
                    : outcome);
    return new Post(entries, key, confirms, restates, arrivedMillis, named);
  }

  boolean hasTimedOut(long uptimeMillis) {
    return uptimeMillis - arrivedMillis >= TIMEOUT_MILLIS;
  }

  void answer(Outcome outcome) {
    done.accept(outcome);
  }
}
