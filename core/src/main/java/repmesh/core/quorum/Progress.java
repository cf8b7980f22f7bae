package repmesh.core.quorum;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Tells whether this node's weights are of the present. They are learned from the news, so after a
 * cut or a pause they lag, and new verdicts on old weights could make a block that no other node
 * would follow.
 */
final class Progress {
  /** A log is followed if its last page is this recent. */
  private static final long RECENT_MILLIS = 5_000;

  /** How long a node stays current after it last followed most logs. */
  private static final long LEASE_MILLIS = 3_000;

  /** How long weights take to reflect the news. */
  private static final long LEARNING_MILLIS = 1_500;

  private static final long SURVEY_MILLIS = 500;

  private long[] stampBySeat = new long[0];
  private long[] ageBySeat = new long[0];
  private long delayMillis;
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

  /** From now on a gap in the news may be too long for the news itself to make up for. */
  void turnedStale() {
    stale = true;
  }

  /** The node holds all that it missed, and its weights too. */
  void caughtUp(Seats seats, long nowMillis) {
    stampBySeat = new long[seats.limit()];
    Arrays.fill(stampBySeat, nowMillis);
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
      long[] ages =
          IntStream.range(0, seats.limit())
              .filter(seats::has)
              .mapToLong(seat -> ageBySeat[seat])
              .sorted()
              .toArray();
      delayMillis = Math.clamp(ages[ages.length / 2], 0, RECENT_MILLIS);
    }
    int followed = 0;
    for (int seat = 0; seat < stampBySeat.length; seat++) {
      followed += seats.has(seat) && stampBySeat[seat] > nowMillis - RECENT_MILLIS ? 1 : 0;
    }
    if (2 * followed > seats.count() && (!stale || nowMillis < untilMillis)) {
      fromMillis = nowMillis < untilMillis ? fromMillis : nowMillis + LEARNING_MILLIS;
      untilMillis = nowMillis + LEASE_MILLIS;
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
}
