package repmesh.core.host;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;

/**
 * Bounds the large answers that a node has asked for, to what its link brings in half a second and
 * a round trip, and says how long they will take. A late answer counts too, since it shows best
 * what the link can do.
 *
 * <p>It goes by the best rate of the last seconds, so liars cannot lower it by answering slowly. An
 * answer also waits for CPU at both ends, which would pass for a thin link. So the rate is at least
 * half of that at which all frames have just come.
 */
public final class AnswerWindow {
  private static final long TARGET_MILLIS = 500;
  private static final int LEAST_BYTES = 32 << 10;

  /** A link that brings so much in that time needs no bound. */
  private static final int MOST_BYTES = 2 << 20;

  /** Smaller answers fill no link that a mesh can run on. */
  private static final int LARGE_BYTES = 8 << 10;

  private static final long REMEMBERED_MILLIS = 3 * Timing.PROMISE_MILLIS;
  private static final int MOST_REMEMBERED = 1_024;

  private record Question(int peer, long id) {}

  /**
   * @param receivedBytes of all large answers until then
   * @param untilMillis an answer that has not come by then takes no more room
   * @param leastBytes the answer is taken to have so many, however small the others are
   * @param dueBytes of this answer and those before it
   */
  private record Asked(
      long atMillis, long receivedBytes, long untilMillis, int leastBytes, long dueBytes) {}

  private record Rate(long atMillis, double bytesPerMilli) {}

  private final Clock clock;
  private final Map<Question, Asked> open =
      new TreeMap<>(Comparator.comparingLong(Question::id).thenComparingInt(Question::peer));

  /** Each is better than all later ones. */
  private final Deque<Rate> rates = new ArrayDeque<>();

  private long receivedBytes;

  /** What the next answer is likely to have. After a rest that is unknown, so it begins slowly. */
  private int likelyBytes = LEAST_BYTES;

  private long lastAskedMillis;
  private long roundTripMillis;

  // The bytes of all frames since that uptime, and their rate in the span before.
  private long frameBytes;
  private long framesFromMillis;
  private double frameRate;

  AnswerWindow(Clock clock) {
    this.clock = clock;
    framesFromMillis = clock.uptimeMillis();
  }

  /** A frame of any kind has come over the link. */
  void received(int bytes) {
    frameBytes += bytes;
  }

  /** {@code transitMillis} is how long a small message takes over an idle link, one way. */
  public void tick(long transitMillis) {
    roundTripMillis = 2 * transitMillis;
    long nowMillis = clock.uptimeMillis();
    if (nowMillis - framesFromMillis >= 2 * TARGET_MILLIS) {
      frameRate = (double) frameBytes / (nowMillis - framesFromMillis);
      frameBytes = 0;
      framesFromMillis = nowMillis;
    }
    open.values().removeIf(it -> it.atMillis < nowMillis - REMEMBERED_MILLIS);
    rates.removeIf(it -> it.atMillis < nowMillis - REMEMBERED_MILLIS);
    if (lastAskedMillis < nowMillis - Timing.PROMISE_MILLIS) {
      likelyBytes = Math.max(likelyBytes, LEAST_BYTES);
    }
  }

  /**
   * Returns how much longer to wait: twice what the link needs for this and the earlier answers.
   */
  public long asked(int peer, long id) {
    return asked(peer, id, 0);
  }

  private long asked(int peer, long id, int leastBytes) {
    long nowMillis = clock.uptimeMillis();
    long dueBytes = inFlightBytes(0) + Math.max(leastBytes, likelyBytes);
    long busyMillis = busyMillis(dueBytes);
    lastAskedMillis = nowMillis;
    if (open.size() == MOST_REMEMBERED) {
      open.values().removeIf(it -> it.untilMillis <= nowMillis);
    }
    if (open.size() < MOST_REMEMBERED) {
      open.put(
          new Question(peer, id),
          new Asked(
              nowMillis,
              receivedBytes,
              nowMillis + TARGET_MILLIS + busyMillis,
              leastBytes,
              dueBytes));
    }
    return busyMillis;
  }

  /** The uptime until which to wait for an open question, by the link's rate as it is now. */
  public long dueMillis(int peer, long id) {
    Asked asked = open.get(new Question(peer, id));
    return asked == null ? Long.MAX_VALUE : asked.atMillis + busyMillis(asked.dueBytes);
  }

  private long busyMillis(long dueBytes) {
    return isWide() ? 0 : Math.min(Timing.PROMISE_MILLIS, Math.round(2 * dueBytes / bestRate()));
  }

  public void answered(int peer, long id, long bytes) {
    Asked asked = open.remove(new Question(peer, id));
    if (asked != null && bytes >= LARGE_BYTES) {
      long nowMillis = clock.uptimeMillis();
      receivedBytes += bytes;
      likelyBytes = (int) Math.min(bytes, MOST_BYTES);
      double rate = (receivedBytes - asked.receivedBytes) / (nowMillis - asked.atMillis + 1.0);
      rates.removeIf(
          it -> it.bytesPerMilli <= rate || it.atMillis < nowMillis - Timing.PROMISE_MILLIS);
      rates.add(new Rate(nowMillis, rate));
    } else if (asked != null && bytes > 0) {
      likelyBytes /= 2;
    }
  }

  /** Whether a large answer has lately come. Until then the link is only taken to be thin. */
  public boolean isMeasured() {
    return !rates.isEmpty();
  }

  /** Whether another question may be asked, besides so many that are about to be. */
  public boolean hasRoom(long comingQuestions) {
    return isWide() || inFlightBytes(comingQuestions) < bytes();
  }

  /** Blocks wait for such answers, and most are small. So they do not yield on a mere guess. */
  public boolean hasRoomForUrgent(long comingQuestions) {
    return !isMeasured() || hasRoom(comingQuestions);
  }

  /** As {@link #asked}, but on a guess it gives a silent peer no more time. */
  public long askedUrgently(int peer, long id) {
    return askedUrgently(peer, id, 0);
  }

  /** The same for an answer that is expected to have so many bytes at least. */
  public long askedUrgently(int peer, long id, int leastBytes) {
    long busyMillis = asked(peer, id, leastBytes);
    return isMeasured() ? busyMillis : 0;
  }

  /** The most that one answer should have. It is near what the window takes it to have. */
  public int batchBytes() {
    return isWide() ? MOST_BYTES : Math.clamp(2L * likelyBytes, LARGE_BYTES, bytes());
  }

  /** What all open answers together may have. */
  public int bytes() {
    return Math.clamp(
        Math.round(bestRate() * (TARGET_MILLIS + roundTripMillis)), LEAST_BYTES, MOST_BYTES);
  }

  private boolean isWide() {
    return bytes() == MOST_BYTES;
  }

  private double bestRate() {
    return Math.max(
        frameRate / 2,
        rates.isEmpty() ? (double) LEAST_BYTES / TARGET_MILLIS : rates.getFirst().bytesPerMilli);
  }

  private long inFlightBytes(long moreQuestions) {
    long nowMillis = clock.uptimeMillis();
    return moreQuestions * likelyBytes
        + open.values().stream()
            .filter(it -> it.untilMillis > nowMillis)
            .mapToLong(it -> Math.max(it.leastBytes, likelyBytes))
            .sum();
  }
}
