package repmesh.core.evidence;

import static repmesh.core.evidence.PackedVerdict.CONFIDENCE_BITS;

/**
 * The verdicts of one {@link Shard}. It begins with a sorted run for each prefix, in the {@link
 * RunCode}. Later verdicts are appended one by one, each with a link to the one before it on its
 * prefix, or to the run.
 *
 * <pre>
 * appended: link (32)  verdict
 * verdict:  is wide (1)  voter  confidence (7)  time from the epoch
 * </pre>
 */
final class VerdictLog {
  /** The link of a prefix that has no verdict here. */
  static final int EMPTY_RUN = 0;

  static final int LINK_BITS = 32;

  /** Enough for the accusers of a mesh of 4,096. Guests and clearers are wide. */
  private static final int NARROW_BITS = 12;

  /** Each link waits for memory in turn. So many take as long as loading all the rest at once. */
  private static final int LONG_CHAIN = 24;

  private final BitVector bits;
  private final RunCode runs;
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
    this.runs = new RunCode(bits, epochMillis, timeBits);
    runs.appendEmpty();
    runsEnd = bits.size();
  }

  boolean canHold(long stampMillis) {
    return (stampMillis - epochMillis) >>> timeBits == 0;
  }

  /** Returns the link to the run. All runs come before the first {@link #append}. */
  int appendRun(VerdictList list) {
    int link = runs.append(list);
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
      list.add(voterOf(code), confidenceOf(code), stampOf(code));
    }
    int unsorted = list.size();
    runs.read(at, list);
    list.finish(unsorted);
  }

  /** Writes a verdict in this log's code, to be read with the methods that follow. */
  void write(BitVector out, int voter, int confidence, long stampMillis) {
    int tag = voter >>> NARROW_BITS == 0 ? 0 : 1;
    long rest = (stampMillis - epochMillis) << CONFIDENCE_BITS | confidence;
    out.append((rest << voterBitsOf(tag) | voter) << 1 | tag, lengthOf(tag));
  }

  int lengthOf(long code) {
    return 1 + voterBitsOf(code) + CONFIDENCE_BITS + timeBits;
  }

  static int voterOf(long code) {
    return (int) ((code >>> 1) & BitVector.mask(voterBitsOf(code)));
  }

  static int confidenceOf(long code) {
    return (int) ((code >>> (1 + voterBitsOf(code))) & BitVector.mask(CONFIDENCE_BITS));
  }

  long stampOf(long code) {
    return epochMillis
        + ((code >>> (1 + voterBitsOf(code) + CONFIDENCE_BITS)) & BitVector.mask(timeBits));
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

  private static int voterBitsOf(long code) {
    return (code & 1) == 0 ? NARROW_BITS : PackedVerdict.VOTER_BITS;
  }

  private static int widthOf(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value | 1);
  }
}
