package repmesh.core.quorum;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Tells whether this node's weights are of the present. They are learned from the news, so after a
 * cut or a pause they lag, and new verdicts on old weights could make a block that no other node
 * would follow.
 */
final class Progress {
  /**
   * A node is current only while most logs are whole here up to a later time. A node that reads
   * says stale before that, so one that says fresh never sits on its quorums.
   */
  private static final long OLDEST_MILLIS = 8_000;

  private static final long LONGEST_DELAY_MILLIS = 5_000;

  /** How long a node stays current after it last looked. */
  private static final long LEASE_MILLIS = 3_000;

  /** How long weights take to reflect the news. */
  private static final long LEARNING_MILLIS = 1_500;

  private static final long SURVEY_MILLIS = 500;

  private long[] stampBySeat = new long[0];
  private long[] ageBySeat = new long[0];
  private long delayMillis;
  private long reachedMillis;
  private long surveyedMillis;
  private long fromMillis;
  private long untilMillis;
  private boolean stale = true;

  void heard(int seat, long stampMillis, long nowMillis) {
    if (seat < ageBySeat.length) {
      ageBySeat[seat] = nowMillis - stampMillis;
    }
    if (seat < stampBySeat.length) {
      stampBySeat[seat] = Math.max(stampBySeat[seat], stampMillis);
    }
  }

  /** The last page of a seat that has stopped writing says nothing of how late pages are now. */
  void wholeUntil(long meshMillis) {
    for (int seat = 0; seat < Math.min(stampBySeat.length, ageBySeat.length); seat++) {
      if (stampBySeat[seat] < meshMillis) {
        stampBySeat[seat] = meshMillis;
        ageBySeat[seat] = 0;
      }
    }
  }

  /** From now on a gap in the news may be too long for the news itself to make up for. */
  void turnedStale() {
    stale = true;
  }

  /** The node holds all that it missed, and its weights too. */
  void caughtUp(Seats seats, long nowMillis) {
    stampBySeat = new long[seats.limit()];
    Arrays.fill(stampBySeat, nowMillis);
    reachedMillis = nowMillis;
    stale = false;
    fromMillis = 0;
    untilMillis = nowMillis + LEASE_MILLIS;
  }

  void tick(Seats seats, long nowMillis) {
    if (stampBySeat.length < seats.limit()) {
      stampBySeat = Arrays.copyOf(stampBySeat, seats.limit());
    }
    if (Math.abs(nowMillis - surveyedMillis) >= SURVEY_MILLIS) {
      surveyedMillis = nowMillis;
      ageBySeat = Arrays.copyOf(ageBySeat, seats.limit());
      long[] ages = sorted(ageBySeat, seats);
      delayMillis = Math.clamp(ages[ages.length / 2], 0, LONGEST_DELAY_MILLIS);
      reachedMillis = sorted(stampBySeat, seats)[(ages.length - 1) / 2];
    }
    if (nowMillis < reachedMillis + OLDEST_MILLIS && (!stale || nowMillis < untilMillis)) {
      fromMillis = nowMillis < untilMillis ? fromMillis : nowMillis + LEARNING_MILLIS;
      untilMillis = Math.min(nowMillis + LEASE_MILLIS, reachedMillis + OLDEST_MILLIS);
    }
  }

  /** How old pages are when they arrive: the median over the seats, so not the liars' choice. */
  long delayMillis() {
    return delayMillis;
  }

  /** Whether the node has missed more news than the news itself can make up for. */
  boolean hasBeenAway(long nowMillis) {
    return stale && !isCurrent(nowMillis);
  }

  boolean isCurrent(long nowMillis) {
    return fromMillis <= nowMillis && nowMillis < untilMillis;
  }

  private static long[] sorted(long[] bySeat, Seats seats) {
    return IntStream.range(0, seats.limit())
        .filter(seats::has)
        .mapToLong(seat -> bySeat[seat])
        .sorted()
        .toArray();
  }
}
