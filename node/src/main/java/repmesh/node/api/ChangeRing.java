package repmesh.node.api;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;

/**
 * The latest changes, numbered from 0 and packed into 18 bytes each, or 26 among prefixes longer
 * than /64. Memory is taken a segment at a time, so a quiet node pays for little.
 */
final class ChangeRing {
  private static final int SEGMENT = 1_024;
  private static final State[] STATES = State.values();

  /** Added to an IPv6 prefix's length, so that one byte also tells the family. */
  private static final int V6_OFFSET = 64;

  private static final int AWAITS_BIT = 1 << 8;
  private static final int STALE_BIT = 1 << 9;
  private static final int FROM_SHIFT = 10;
  private static final int TO_SHIFT = 14;

  private final int capacity;
  private final @Nullable Segment[] segments;
  private long end;

  private static final class Segment {
    final long[] high = new long[SEGMENT];
    final long[] atMillis = new long[SEGMENT];
    final int[] shape = new int[SEGMENT];
    long @Nullable [] low;
  }

  ChangeRing(int capacity) {
    this.capacity = capacity;
    this.segments = new Segment[Math.ceilDiv(capacity, SEGMENT)];
  }

  /** The number that the next change will have. */
  long end() {
    return end;
  }

  /** Whether every change from this number on is still here. */
  boolean reaches(long number) {
    return number >= Math.max(0, end - capacity) && number <= end;
  }

  void add(Change change) {
    int slot = (int) (end++ % capacity);
    Segment segment = segments[slot / SEGMENT];
    if (segment == null) {
      segment = new Segment();
      segments[slot / SEGMENT] = segment;
    }
    Prefix prefix = change.prefix();
    if (segment.low == null && prefix.low() != 0) {
      segment.low = new long[SEGMENT];
    }
    if (segment.low != null) {
      segment.low[slot % SEGMENT] = prefix.low();
    }
    segment.high[slot % SEGMENT] = prefix.high();
    segment.atMillis[slot % SEGMENT] = change.atMillis();
    segment.shape[slot % SEGMENT] =
        (prefix.length() + (prefix.v6() ? V6_OFFSET : 0))
            | (change.awaitsCertificate() ? AWAITS_BIT : 0)
            | (change.stale() ? STALE_BIT : 0)
            | change.from().ordinal() << FROM_SHIFT
            | change.to().ordinal() << TO_SHIFT;
  }

  Change get(long number) {
    int slot = (int) (number % capacity);
    Segment segment = Objects.requireNonNull(segments[slot / SEGMENT]);
    int shape = segment.shape[slot % SEGMENT];
    long low = segment.low == null ? 0 : segment.low[slot % SEGMENT];
    int length = shape & 0xff;
    boolean isV6 = length >= V6_OFFSET;
    return new Change(
        new Prefix(isV6, segment.high[slot % SEGMENT], low, isV6 ? length - V6_OFFSET : length),
        STATES[(shape >> FROM_SHIFT) & 15],
        STATES[shape >> TO_SHIFT],
        (shape & AWAITS_BIT) != 0,
        (shape & STALE_BIT) != 0,
        segment.atMillis[slot % SEGMENT]);
  }
}
