package repmesh.core.legacy;

import java.util.function.Function;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Reporter;

/**
 * The header of an old page. It links only to the header before, and may have no entries.
 *
 * @param setBackKept if the log's stamps have gone back once, the last page before the wrong ones
 * @param setBackFirst the first page after those, or 0
 * @param root of the Merkle tree over the entries and requests
 */
public record LegacyHeader(
    int reporter,
    long number,
    long previousStampMillis,
    long stampMillis,
    long paidUntilMillis,
    long quotaUntilMillis,
    long firstSeq,
    int entryCount,
    long setBackKept,
    long setBackFirst,
    Hash previous,
    Hash root,
    Hash newsHash) {
  static final int MAX_ENTRIES = 10_000;

  /** Added to the count of entries. */
  private static final int IS_SET_BACK = MAX_ENTRIES + 1;

  public Hash hash() {
    return Hash.of(ByteWriter.encode(this::write));
  }

  /** Whether that header, of this number or a higher one, cannot be in one log with this. */
  public boolean conflictsWith(LegacyHeader later) {
    if (later.number <= number) {
      return later.number == number && !equals(later);
    }
    if (later.number == number + 1) {
      return !later.follows(this);
    }
    boolean isPassedOver = number > later.setBackKept && number < later.setBackFirst;
    return (number >= later.setBackFirst ? !hasSetBackOf(later) : setBackFirst != 0)
        || (later.previousStampMillis < stampMillis && !isPassedOver)
        || later.firstSeq < firstSeq + entryCount;
  }

  boolean follows(LegacyHeader before) {
    return reporter == before.reporter
        && number == before.number + 1
        && previous.equals(before.hash())
        && firstSeq == before.firstSeq + before.entryCount
        && (number == setBackFirst
            ? before.setBackFirst == 0
            : previousStampMillis == before.stampMillis && hasSetBackOf(before));
  }

  public static LegacyHeader read(ByteReader in) {
    return readWith(in, Hash::read);
  }

  public void write(ByteWriter out) {
    writeWithoutNewsHash(out);
    newsHash.write(out);
  }

  static LegacyHeader readWith(ByteReader in, Function<ByteReader, Hash> newsHash) {
    int reporter = Reporter.readNumber(in);
    long number = in.number();
    long previousStamp = in.number();
    long stamp = previousStamp + in.number();
    long paidUntil = stamp + in.number();
    long quotaUntil = stamp + in.number();
    long firstSeq = in.number();
    int count = in.upTo(IS_SET_BACK + MAX_ENTRIES);
    boolean isSetBack = count >= IS_SET_BACK;
    long kept = isSetBack ? in.number() : 0;
    long first = isSetBack ? in.number() : 0;
    ByteReader.require(
        !isSetBack || (kept + 1 < first && first <= number),
        "a log is set back over some of its earlier pages");
    ByteReader.require(
        number >= 1 && firstSeq >= 1 && (number | paidUntil | quotaUntil | firstSeq) < 1L << 48,
        "a page's numbers are from 1, and below 2^48");
    return new LegacyHeader(
        reporter,
        number,
        previousStamp,
        stamp,
        paidUntil,
        quotaUntil,
        firstSeq,
        count % IS_SET_BACK,
        kept,
        first,
        Hash.read(in),
        Hash.read(in),
        newsHash.apply(in));
  }

  void writeWithoutNewsHash(ByteWriter out) {
    out.number(reporter);
    out.number(number);
    out.number(previousStampMillis);
    out.number(stampMillis - previousStampMillis);
    out.number(paidUntilMillis - stampMillis);
    out.number(quotaUntilMillis - stampMillis);
    out.number(firstSeq);
    out.number(setBackFirst == 0 ? entryCount : IS_SET_BACK + entryCount);
    if (setBackFirst != 0) {
      out.number(setBackKept);
      out.number(setBackFirst);
    }
    previous.write(out);
    root.write(out);
  }

  private boolean hasSetBackOf(LegacyHeader other) {
    return setBackKept == other.setBackKept && setBackFirst == other.setBackFirst;
  }
}
