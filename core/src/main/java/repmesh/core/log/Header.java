package repmesh.core.log;

import java.util.function.Function;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Reporter;

/**
 * What a page's signature covers. It commits to the entries and the news apart, so that a node can
 * follow a log without the entries.
 *
 * @param number the page's position in the log, from 1
 * @param previousStampMillis lets a reader start here and know that it skipped nothing newer
 * @param paidUntilMillis the state of the reporter's {@link Allowance} after this page
 * @param quotaUntilMillis the same for its {@link Quota}
 * @param firstSeq the number of the page's first entry, or of the next one if it has none
 * @param entriesHash the root of the body's {@link EntryTree}
 */
public record Header(
    int reporter,
    long number,
    long previousStampMillis,
    long stampMillis,
    long paidUntilMillis,
    long quotaUntilMillis,
    long firstSeq,
    int entryCount,
    Hash previous,
    Hash entriesHash,
    Hash newsHash) {
  public static final int MAX_ENTRIES = 10_000;

  /** What comes before page 1. */
  public static Header origin(int reporter) {
    return new Header(reporter, 0, 0, 0, 0, 0, 1, 0, Hash.NONE, Hash.NONE, Hash.NONE);
  }

  public Hash hash() {
    return Hash.of(ByteWriter.encode(this::write));
  }

  public long nextSeq() {
    return firstSeq + entryCount;
  }

  /** Whether this is the page right after {@code before}, whose hash is given. */
  public boolean follows(Header before, Hash beforeHash) {
    return reporter == before.reporter
        && number == before.number + 1
        && previous.equals(beforeHash)
        && previousStampMillis == before.stampMillis
        && firstSeq == before.nextSeq();
  }

  /** Whether it could be written and read again. */
  public boolean isInRange() {
    return number >= 1
        && firstSeq >= 1
        && (number | paidUntilMillis | quotaUntilMillis | firstSeq) < 1L << 48;
  }

  public static Header read(ByteReader in) {
    return readWith(in, Hash::read);
  }

  public void write(ByteWriter out) {
    writeAllButNewsHash(out);
    newsHash.write(out);
  }

  static Header readWith(ByteReader in, Function<ByteReader, Hash> newsHash) {
    int reporter = Reporter.readNumber(in);
    long number = in.number();
    long previousStamp = in.number();
    long stamp = previousStamp + in.number();
    long paidUntil = stamp + in.number();
    long quotaUntil = stamp + in.number();
    long firstSeq = in.number();
    var header =
        new Header(
            reporter,
            number,
            previousStamp,
            stamp,
            paidUntil,
            quotaUntil,
            firstSeq,
            in.upTo(MAX_ENTRIES),
            Hash.read(in),
            Hash.read(in),
            newsHash.apply(in));
    ByteReader.require(header.isInRange(), "a page's numbers are from 1, and below 2^48");
    return header;
  }

  void writeAllButNewsHash(ByteWriter out) {
    out.number(reporter);
    out.number(number);
    out.number(previousStampMillis);
    out.number(stampMillis - previousStampMillis);
    out.number(paidUntilMillis - stampMillis);
    out.number(quotaUntilMillis - stampMillis);
    out.number(firstSeq);
    out.number(entryCount);
    previous.write(out);
    entriesHash.write(out);
  }
}
