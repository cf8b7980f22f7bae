package repmesh.core.evidence;

import static repmesh.core.evidence.PackedVerdict.CONFIDENCE_BITS;
import static repmesh.core.evidence.PackedVerdict.VOTER_BITS;

import repmesh.core.roster.Reporter;

/**
 * The code for one prefix's sorted verdicts, which is most of a node's memory. Accusers, clearers
 * and guests each have a block, whose fields are as wide as its values differ. Voters are in an
 * Elias-Fano code, so all fields are of one size, and reading one does not wait for the one before.
 *
 * <pre>
 * run:     each block after a 1, then a 0
 * block:   width of count (5)  count  last voter (21)  ranges, unless it is short  fields  steps
 * ranges:  least confidence (7)  width (3)  oldest time  width (6)
 * field:   low bits of the voter  confidence  time
 * step:    a 0 for each rise of the voter's high bits, then a 1
 * </pre>
 */
final class RunCode {
  private static final int COUNT_WIDTH_BITS = 5;
  private static final int CONFIDENCE_WIDTH_BITS = 3;
  private static final int TIME_WIDTH_BITS = 6;

  /** The voters of a block differ only in these bits, which any seat's number fits. */
  private static final int PLACE = Reporter.FIRST_GUEST - 1;

  /** Fewer verdicts would not pay for their ranges. */
  private static final int LEAST_WITH_RANGES = 8;

  private record Ranges(int leastConfidence, int confidenceBits, long oldestMillis, int ageBits) {}

  private final BitVector bits;
  private final long epochMillis;
  private final int timeBits;

  /** Keeps the compiler from dropping loads that only fill the cache. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  /** Every stamp must fit {@code timeBits} when it is counted from the epoch. */
  RunCode(BitVector bits, long epochMillis, int timeBits) {
    this.bits = bits;
    this.epochMillis = epochMillis;
    this.timeBits = timeBits;
  }

  /** Returns where it begins. */
  int append(VerdictList list) {
    int start = bits.size();
    for (int from = 0, to; from < list.size(); from = to) {
      to = list.firstAfter(PackedVerdict.voter(list.get(from)) | PLACE);
      bits.append(1, 1);
      appendBlock(list, from, to);
    }
    appendEmpty();
    return start;
  }

  void appendEmpty() {
    bits.append(0, 1);
  }

  void read(int start, VerdictList list) {
    for (int at = start; bits.get(at, 1) == 1; ) {
      at = readBlock(at + 1, list);
    }
  }

  private void appendBlock(VerdictList list, int from, int to) {
    int count = to - from;
    int lastVoter = PackedVerdict.voter(list.get(to - 1));
    bits.append(widthOf(count), COUNT_WIDTH_BITS);
    bits.append(count, widthOf(count));
    bits.append(lastVoter, VOTER_BITS);
    Ranges ranges = count < LEAST_WITH_RANGES ? widest() : appendRanges(list, from, to);
    int lowBits = lowBitsOf(lastVoter, count);
    int fieldBits = lowBits + ranges.confidenceBits + ranges.ageBits;
    for (int i = from; i < to; i++) {
      long verdict = list.get(i);
      long rest =
          (list.stampMillis(i) - ranges.oldestMillis) << ranges.confidenceBits
              | (PackedVerdict.confidence(verdict) - ranges.leastConfidence);
      bits.append(rest << lowBits | lowest(PackedVerdict.voter(verdict), lowBits), fieldBits);
    }
    appendSteps(list, from, to, lowBits);
  }

  private Ranges appendRanges(VerdictList list, int from, int to) {
    int least = Integer.MAX_VALUE;
    int most = 0;
    long oldestMillis = Long.MAX_VALUE;
    long newestMillis = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      least = Math.min(least, PackedVerdict.confidence(list.get(i)));
      most = Math.max(most, PackedVerdict.confidence(list.get(i)));
      oldestMillis = Math.min(oldestMillis, list.stampMillis(i));
      newestMillis = Math.max(newestMillis, list.stampMillis(i));
    }
    var ranges =
        new Ranges(
            least, widthOf(most - least), oldestMillis, widthOf(newestMillis - oldestMillis));
    bits.append(least, CONFIDENCE_BITS);
    bits.append(ranges.confidenceBits, CONFIDENCE_WIDTH_BITS);
    bits.append(oldestMillis - epochMillis, timeBits);
    bits.append(ranges.ageBits, TIME_WIDTH_BITS);
    return ranges;
  }

  private void appendSteps(VerdictList list, int from, int to, int lowBits) {
    long word = 0;
    int written = 0;
    int place = 0;
    for (int i = from; i < to; i++) {
      place = ((PackedVerdict.voter(list.get(i)) & PLACE) >>> lowBits) + i - from;
      for (; place >= written + Long.SIZE; written += Long.SIZE) {
        bits.append(word, Long.SIZE);
        word = 0;
      }
      word |= 1L << place;
    }
    bits.append(word, place + 1 - written);
  }

  /** Returns where it ends. */
  private int readBlock(int start, VerdictList list) {
    int countBits = (int) bits.get(start, COUNT_WIDTH_BITS);
    int count = (int) bits.get(start + COUNT_WIDTH_BITS, countBits);
    int at = start + COUNT_WIDTH_BITS + countBits;
    int lastVoter = (int) bits.get(at, VOTER_BITS);
    at += VOTER_BITS;
    Ranges ranges = widest();
    if (count >= LEAST_WITH_RANGES) {
      ranges = rangesOf(bits.peek(at));
      at += CONFIDENCE_BITS + CONFIDENCE_WIDTH_BITS + timeBits + TIME_WIDTH_BITS;
    }
    int lowBits = lowBitsOf(lastVoter, count);
    int fieldBits = lowBits + ranges.confidenceBits + ranges.ageBits;
    int steps = at + count * fieldBits;
    int end = steps + count + ((lastVoter & PLACE) >>> lowBits);
    touched = bits.touch(at, end);
    for (int i = 0, passed = 0; i < count; passed += Long.SIZE) {
      for (long word = bits.peek(steps + passed); word != 0 && i < count; word &= word - 1, i++) {
        int high = passed + Long.numberOfTrailingZeros(word) - i;
        long field = bits.peek(at + i * fieldBits);
        long rest = field >>> lowBits;
        list.add(
            (lastVoter & ~PLACE) | high << lowBits | (int) lowest(field, lowBits),
            ranges.leastConfidence + (int) lowest(rest, ranges.confidenceBits),
            ranges.oldestMillis + lowest(rest >>> ranges.confidenceBits, ranges.ageBits));
      }
    }
    return end;
  }

  private Ranges rangesOf(long code) {
    long times = code >>> (CONFIDENCE_BITS + CONFIDENCE_WIDTH_BITS);
    return new Ranges(
        (int) lowest(code, CONFIDENCE_BITS),
        (int) lowest(code >>> CONFIDENCE_BITS, CONFIDENCE_WIDTH_BITS),
        epochMillis + lowest(times, timeBits),
        (int) lowest(times >>> timeBits, TIME_WIDTH_BITS));
  }

  private Ranges widest() {
    return new Ranges(0, CONFIDENCE_BITS, epochMillis, timeBits);
  }

  /** So many that the high bits rise once or twice for each verdict. */
  private static int lowBitsOf(int lastVoter, int count) {
    return widthOf((lastVoter & PLACE) / count / 2);
  }

  private static long lowest(long value, int width) {
    return value & ((1L << width) - 1);
  }

  private static int widthOf(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
