package repmesh.core;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.custody.Author;
import repmesh.core.custody.Outcome;
import repmesh.core.decision.LocalDecisions;
import repmesh.core.log.Entry;
import repmesh.core.log.RequestKey;

/**
 * Hands a request to the log, and its verdicts to the node's local decisions, which do not wait for
 * the log. A retry is as old as its first try, or it would undo the clears that came in between.
 */
final class OwnVerdicts {
  /** Far more than a sensor makes in the life of a verdict. */
  private static final int MAX_REQUESTS = 100_000;

  /** A slew is not worth going through every verdict for. */
  private static final long SLIGHT_MILLIS = 1_000;

  /** A key that never reached the log may be used again for other entries. */
  private record KeyedRequest(RequestKey key, int entriesHash) {}

  private final Author author;
  private final LocalDecisions local;

  /** Only of requests that have not been acknowledged. The author knows the others as retries. */
  private final SequencedMap<KeyedRequest, Long> firstTryMillis = new LinkedHashMap<>();

  private long correctedMillis;

  OwnVerdicts(Author author, LocalDecisions local) {
    this.author = author;
    this.local = local;
  }

  /** What was posted by the wrong time keeps its age. */
  void timeWasPutRight(long byMillis) {
    if (Math.abs(byMillis) > SLIGHT_MILLIS) {
      firstTryMillis.replaceAll((_, millis) -> millis + byMillis);
      correctedMillis += byMillis;
      local.redate(byMillis);
    }
  }

  void post(List<Entry> entries, @Nullable String key, long nowMillis, Consumer<Outcome> done) {
    KeyedRequest request =
        key == null ? null : new KeyedRequest(RequestKey.of(key), entries.hashCode());
    Long earlierMillis = request == null ? null : firstTryMillis.putIfAbsent(request, nowMillis);
    if (firstTryMillis.size() > MAX_REQUESTS) {
      firstTryMillis.pollFirstEntry();
    }
    long postedMillis = earlierMillis == null ? nowMillis : earlierMillis;
    Consumer<Outcome> answer =
        outcome -> {
          if (request != null && outcome instanceof Outcome.Acknowledged) {
            firstTryMillis.remove(request);
          }
          done.accept(outcome);
        };
    // A node that has just started learns only later which requests its log holds.
    long uncorrectedMillis = postedMillis - correctedMillis;
    LongConsumer ifLogged =
        stampMillis -> {
          long sensedMillis = uncorrectedMillis + correctedMillis;
          if (stampMillis < sensedMillis) {
            entries.forEach(entry -> local.retract(entry, sensedMillis));
          }
        };
    if (author.post(entries, key, answer, ifLogged)) {
      entries.forEach(entry -> local.sense(entry, postedMillis, nowMillis));
    }
  }
}
