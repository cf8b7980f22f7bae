package repmesh.core.evidence;

import static repmesh.core.evidence.PackedVerdict.CONFIDENCE_BITS;

/**
 * The verdicts of one {@link Shard}. It begins with a sorted run for each prefix. Later verdicts
 * are appended one by one, each with a link to the one before it on its prefix, or to the run.
 *
 * <pre>
 * run:      width of count (5)  count  verdicts
 * appended: link (32)  verdict
 * verdict:  width of gap (2)  gap from the voter before  confidence (7)  time from the epoch
 * </pre>
 */
final class VerdictLog {
  /** The link of a prefix that has no verdict here. */
  static final int EMPTY_RUN = 0;

  static final int LINK_BITS = 32;

  private static final int COUNT_WIDTH_BITS = 5;
  private static final int TAG_BITS = 2;

  /** A byte for each tag: 3 bits suit a busy prefix, 12 a rare one, 21 a guest or a clear. */
  private static final int GAP_WIDTHS = 3 | 7 << 8 | 12 << 16 | PackedVerdict.VOTER_BITS << 24;

  /** Each link waits for memory in turn. So many take as long as loading all the rest at once. */
  private static final int LONG_CHAIN = 24;

  private final BitVector bits;
  private final long epochMillis;
  private final int timeBits;
  private int runsEnd;

  /** Keeps the compiler from dropping loads that only fill the cache. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  /** It can hold at least the stamps from the epoch to {@code lastMillis}. */
  VerdictLog(PagePool pool, long epochMillis, long lastMillis) {
    this.bits = new BitVector(pool);
    this.epochMillis = epochMillis;
    this.timeBits = Math.min(PackedVerdict.TIME_BITS, widthOf(lastMillis - epochMillis));
    appendCount(0);
    runsEnd = bits.size();
  }

  boolean canHold(long stampMillis) {
    return (stampMillis - epochMillis) >>> timeBits == 0;
  }

  /** Returns the link to the run. All runs come before the first {@link #append}. */
  int appendRun(VerdictList list) {
    int link = bits.size();
    appendCount(list.size());
    for (int i = 0, before = 0; i < list.size(); i++) {
      int voter = PackedVerdict.voter(list.get(i));
      write(bits, voter - before, PackedVerdict.confidence(list.get(i)), list.stampMillis(i));
      before = voter;
    }
    runsEnd = bits.size();
    return link;
  }

  /** Returns the link that takes the place of the given one. */
  int append(int link, int voter, int confidence, long stampMillis) {
    int at = bits.size();
    bits.append(link, LINK_BITS);
    write(bits, voter, confidence, stampMillis);
    return at;
  }

  /** Fills an empty list with all that the link leads to. */
  void read(int link, VerdictList list) {
    int at = link;
    for (int links = 0; at >= runsEnd; at = (int) bits.get(at, LINK_BITS)) {
      if (++links == LONG_CHAIN) {
        touched = bits.touch(runsEnd, at);
      }
      long code = bits.peek(at + LINK_BITS);
      list.add(gapOf(code), confidenceOf(code), stampOf(code));
    }
    int unsorted = list.size();
    int countWidth = (int) bits.get(at, COUNT_WIDTH_BITS);
    int count = (int) bits.get(at + COUNT_WIDTH_BITS, countWidth);
    at += COUNT_WIDTH_BITS + countWidth;
    for (int voter = 0; count > 0; count--) {
      long code = bits.peek(at);
      voter += gapOf(code);
      list.add(voter, confidenceOf(code), stampOf(code));
      at += lengthOf(code);
    }
    list.finish(unsorted);
  }

  /** Writes a verdict in this log's code, to be read with the methods that follow. */
  void write(BitVector out, int gap, int confidence, long stampMillis) {
    int tag = 0;
    for (int narrower = 0; narrower < (1 << TAG_BITS) - 1; narrower++) {
      tag += -(gap >>> gapWidthOf(narrower)) >>> (Integer.SIZE - 1);
    }
    long rest = (stampMillis - epochMillis) << CONFIDENCE_BITS | confidence;
    out.append((rest << gapWidthOf(tag) | gap) << TAG_BITS | tag, lengthOf(tag));
  }

  int lengthOf(long code) {
    return TAG_BITS + gapWidthOf(code) + CONFIDENCE_BITS + timeBits;
  }

  static int gapOf(long code) {
    return (int) ((code >>> TAG_BITS) & BitVector.mask(gapWidthOf(code)));
  }

  static int confidenceOf(long code) {
    return (int) ((code >>> (TAG_BITS + gapWidthOf(code))) & BitVector.mask(CONFIDENCE_BITS));
  }

  long stampOf(long code) {
    return epochMillis
        + ((code >>> (TAG_BITS + gapWidthOf(code) + CONFIDENCE_BITS)) & BitVector.mask(timeBits));
  }

  /** In bits. */
  int size() {
    return bits.size();
  }

  /** Loads the place where the next verdict will go. */
  long touch() {
    return bits.touchEnd();
  }

  void release() {
    bits.release();
  }

  private void appendCount(int count) {
    bits.append(
        (long) count << COUNT_WIDTH_BITS | widthOf(count), COUNT_WIDTH_BITS + widthOf(count));
  }

  private static int gapWidthOf(long code) {
    return (GAP_WIDTHS >>> (Byte.SIZE * ((int) code & ((1 << TAG_BITS) - 1)))) & 0xff;
  }

  private static int widthOf(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value | 1);
  }
}
