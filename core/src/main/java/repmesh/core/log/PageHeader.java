package repmesh.core.log;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.legacy.LegacyHeader;
import repmesh.core.roster.Reporter;

/**
 * Places a page in its log, and commits to its content.
 *
 * @param number the page's position in the log, from 1
 * @param previousStampMillis lets a reader start here and know that it skipped nothing newer
 * @param stampMillis the time of each of its entries
 * @param usage the state of the reporter's {@link Allowance} after this page
 * @param firstSeq the number of its first entry
 * @param previous the hash of the header before
 * @param ancestry commits to earlier headers, so that any of them has a short proof
 * @param extension the {@link #restatedCount}, and fields of later versions, which are hashed and
 *     passed on unread
 */
public record PageHeader(
    int reporter,
    long number,
    long previousStampMillis,
    long stampMillis,
    Allowance.Usage usage,
    long firstSeq,
    int entryCount,
    Hash previous,
    SkipLink ancestry,
    Hash entriesHash,
    Hash requestsHash,
    byte[] extension) {
  public static final int MAX_ENTRIES = 10_000;

  /** Page numbers, entry numbers and times are below this. */
  public static final long LIMIT = 1L << 48;

  private static final int MAX_EXTENSION_BYTES = 128;
  private static final byte RESTATED_TAG = 'R';

  /** Stands where the hash of the entries or the sections would. No bytes have this hash. */
  static final Hash LEGACY = new Hash(0, 0, 0, 8);

  /** An old header, which is whole in the extension. It spends no allowance. */
  public static PageHeader of(LegacyHeader old) {
    return new PageHeader(
        old.reporter(),
        old.number(),
        old.previousStampMillis(),
        old.stampMillis(),
        Allowance.Usage.NONE,
        old.firstSeq(),
        old.entryCount(),
        old.previous(),
        SkipLink.NONE,
        LEGACY,
        Hash.NONE,
        ByteWriter.encode(old::write));
  }

  /** What comes before page 1. */
  public static PageHeader origin(int reporter) {
    return new PageHeader(
        reporter,
        0,
        0,
        0,
        Allowance.Usage.NONE,
        1,
        0,
        Hash.NONE,
        SkipLink.NONE,
        Hash.NONE,
        Hash.NONE,
        new byte[0]);
  }

  /** Hashes the header each time. A {@link Page} remembers the result. */
  public Head head() {
    if (number == 0 || isLegacy()) {
      return number == 0 ? Head.NONE : new Head(number, Hash.of(extension));
    }
    var out = new ByteWriter();
    write(out);
    return new Head(number, out.hash(Hash.digest()));
  }

  /** Whether the page was signed before disk version 9. Such pages come first in their log. */
  public boolean isLegacy() {
    return entriesHash.equals(LEGACY);
  }

  /**
   * How many verdicts of earlier pages follow the entries. They count anew, but get no numbers.
   * Only disk version 9 wrote any.
   */
  public int restatedCount() {
    return extension.length < 3 || extension[0] != RESTATED_TAG || isLegacy()
        ? 0
        : Math.min(MAX_ENTRIES - entryCount, (extension[1] & 0xff) << 8 | (extension[2] & 0xff));
  }

  /** The entries and the restated verdicts. */
  public int statedCount() {
    return entryCount + restatedCount();
  }

  public long nextSeq() {
    return firstSeq + entryCount;
  }

  /** Whether this is the page right after {@code before}, whose hash is given. */
  public boolean follows(PageHeader before, Hash beforeHash) {
    return reporter == before.reporter
        && number == before.number + 1
        && previous.equals(beforeHash)
        && (isLegacy()
            ? before.isLegacy() || before.number == 0
            : previousStampMillis == before.stampMillis)
        && firstSeq == before.nextSeq();
  }

  /** Whether it {@link #follows} that page, and also links into the same past. */
  public boolean continues(PageHeader before, Hash beforeHash) {
    return follows(before, beforeHash) && SkipLink.follows(before, this);
  }

  public static PageHeader read(ByteReader in) {
    Hash entriesHash = Hash.read(in);
    return entriesHash.equals(LEGACY) ? of(LegacyHeader.read(in)) : readWith(in, entriesHash);
  }

  public void write(ByteWriter out) {
    entriesHash.write(out);
    if (isLegacy()) {
      out.raw(extension);
    } else {
      writeWithoutEntriesHash(out);
    }
  }

  static PageHeader readWith(ByteReader in, Hash entriesHash) {
    int reporter = Reporter.readNumber(in);
    long number = in.number();
    long previousStamp = in.number();
    long stamp = previousStamp + in.number();
    Allowance.Usage usage = Allowance.Usage.read(in, stamp);
    long firstSeq = in.number();
    int entryCount = in.upTo(MAX_ENTRIES);
    ByteReader.require(
        number >= 1 && firstSeq >= 1 && (number | stamp | firstSeq) < LIMIT,
        "a page's numbers are from 1 and below 2^48");
    var header =
        new PageHeader(
            reporter,
            number,
            previousStamp,
            stamp,
            usage,
            firstSeq,
            entryCount,
            Hash.read(in),
            SkipLink.read(in, number),
            entriesHash,
            Hash.read(in),
            in.raw(in.upTo(MAX_EXTENSION_BYTES)));
    ByteReader.require(header.statedCount() >= 1, "a page has entries");
    return header;
  }

  void writeWithoutEntriesHash(ByteWriter out) {
    out.number(reporter);
    out.number(number);
    out.number(previousStampMillis);
    out.number(stampMillis - previousStampMillis);
    usage.write(out, stampMillis);
    out.number(firstSeq);
    out.number(entryCount);
    previous.write(out);
    ancestry.write(out, number);
    requestsHash.write(out);
    out.bytes(extension);
  }
}
