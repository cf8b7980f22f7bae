package repmesh.node.api;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import repmesh.node.http.Answer;

/**
 * The last 429 for a large post. Clients that do not wait get it again for as large a body, which
 * is then not parsed. Not for a post with a key, which may be the retry of one that was logged.
 */
final class LastRefusal {
  private static final long HOLDS_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int LARGE_BYTES = 16 << 10;

  private @Nullable Answer answer;
  private int leastBytes;
  private long refusedNanos;

  Answer keep(Answer refusal, int bodyBytes, long nowNanos) {
    answer = refusal;
    leastBytes = Math.max(LARGE_BYTES, bodyBytes - bodyBytes / 8);
    refusedNanos = nowNanos;
    return refusal;
  }

  @Nullable Answer repeatFor(int bodyBytes, long nowNanos) {
    return bodyBytes >= leastBytes && nowNanos - refusedNanos < HOLDS_NANOS ? answer : null;
  }
}
