package repmesh.core.certification;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a seat has said of the findings of one claim. A mask is the words of a {@code BitSet}. None
 * is ever changed, so equal ones are shared.
 *
 * @param vouched endorsed, counted or named
 * @param counted counted or named
 * @param whole all the findings if it has endorsed or named them all, and otherwise none
 */
@SuppressWarnings("ArrayRecordComponent")
record SeatSupport(long[] vouched, long[] counted, long[] named, long[] whole) {
  static final long[] EMPTY = {};
  static final SeatSupport NONE = new SeatSupport(EMPTY, EMPTY, EMPTY, EMPTY);

  /** Of what the three lists of a vote have. */
  static SeatSupport of(long[] named, long[] onlyEndorsed, long[] onlyCounted, int ofClaim) {
    long[] endorsed = or(named, onlyEndorsed);
    long[] counted = or(named, onlyCounted);
    int findings = 0;
    for (long word : endorsed) {
      findings += Long.bitCount(word);
    }
    return new SeatSupport(
        or(endorsed, counted), counted, named, findings == ofClaim ? endorsed : EMPTY);
  }

  boolean covers(SeatSupport other) {
    return covers(named, other.named)
        && covers(counted, other.counted)
        && covers(whole, other.whole)
        && covers(vouched, other.vouched);
  }

  SeatSupport and(SeatSupport other) {
    return new SeatSupport(
        or(vouched, other.vouched),
        or(counted, other.counted),
        or(named, other.named),
        or(whole, other.whole));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SeatSupport that
        && Arrays.equals(named, that.named)
        && Arrays.equals(whole, that.whole)
        && Arrays.equals(counted, that.counted)
        && Arrays.equals(vouched, that.vouched);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(vouched);
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean covers(long[] all, long[] some) {
    if (all == some || some.length > all.length) {
      return all == some;
    }
    long beyond = 0;
    for (int word = 0; word < some.length; word++) {
      beyond |= some[word] & ~all[word];
    }
    return beyond == 0;
  }

  static long[] or(long[] some, long[] others) {
    if (covers(some, others)) {
      return some;
    }
    if (covers(others, some)) {
      return others;
    }
    long[] both = Arrays.copyOf(some, Math.max(some.length, others.length));
    for (int word = 0; word < others.length; word++) {
      both[word] |= others[word];
    }
    return both;
  }
}
