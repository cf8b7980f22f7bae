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
 * @param setBack the same on every page from its first on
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
    Hash newsHash,
    SetBack setBack) {
  public static final int MAX_ENTRIES = 10_000;

  /** Added to the count of entries. Other headers keep the bytes that earlier versions signed. */
  private static final int IS_SET_BACK = MAX_ENTRIES + 1;

  /** Of a log that has never been set back. */
  public Header(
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
    this(
        reporter,
        number,
        previousStampMillis,
        stampMillis,
        paidUntilMillis,
        quotaUntilMillis,
        firstSeq,
        entryCount,
        previous,
        entriesHash,
        newsHash,
        SetBack.NONE);
  }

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

  /** Whether this is the page at which the log's stamps go back. */
  public boolean setsBack() {
    return number == setBack.first() && setBack.exists();
  }

  /** Whether this is the page right after {@code before}, whose hash is given. */
  public boolean follows(Header before, Hash beforeHash) {
    return reporter == before.reporter
        && number == before.number + 1
        && previous.equals(beforeHash)
        && (setsBack()
            ? !before.setBack.exists()
            : previousStampMillis == before.stampMillis && setBack.equals(before.setBack))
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
    int count = in.upTo(IS_SET_BACK + MAX_ENTRIES);
    SetBack setBack = SetBack.NONE;
    if (count >= IS_SET_BACK) {
      setBack = new SetBack(in.number(), in.number());
      ByteReader.require(
          setBack.kept() + 1 < setBack.first() && setBack.first() <= number,
          "a log is set back over some of its earlier pages");
    }
    var header =
        new Header(
            reporter,
            number,
            previousStamp,
            stamp,
            paidUntil,
            quotaUntil,
            firstSeq,
            count % IS_SET_BACK,
            Hash.read(in),
            Hash.read(in),
            newsHash.apply(in),
            setBack);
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
    out.number(setBack.exists() ? IS_SET_BACK + entryCount : entryCount);
    if (setBack.exists()) {
      out.number(setBack.kept());
      out.number(setBack.first());
    }
    previous.write(out);
    entriesHash.write(out);
  }
}
