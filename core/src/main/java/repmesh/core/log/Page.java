package repmesh.core.log;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.bytes.MalformedException;
import repmesh.core.host.Signatures;
import repmesh.core.legacy.LegacyPage;
import repmesh.core.log.entry.Entry;

/**
 * A batch of a log's entries, as every node hears it. Its signature is that of the heartbeat that
 * went with it, which has the page's stamp and names the page as the head.
 *
 * @param content the entries and any restated verdicts, encoded. Later versions may add bytes after
 *     them. Of an old page, all its bytes
 */
public record Page(PageHeader header, byte[] content, SignedHead signed) {
  private static final int MAX_BYTES_PER_ENTRY = 32;

  /** Which page some bytes say they are. */
  public record Label(int reporter, long number, long stampMillis) {}

  /** Of what {@link #write} has written. It hashes and checks nothing. Null for an old page. */
  public static @Nullable Label peek(byte[] written) {
    try {
      var in = new ByteReader(written);
      int length = in.integer();
      in.skip(length);
      return length == 0 ? null : new Label(in.integer(), in.number(), in.number() + in.number());
    } catch (MalformedException _) {
      return null;
    }
  }

  public static Page of(LegacyPage old) {
    return new Page(
        PageHeader.of(old.header()), ByteWriter.encode(old::write), SignedHead.of(old.seal()));
  }

  public static Page sign(
      Signatures signatures, PageHeader header, byte[] content, Sections sections) {
    return new Page(
        header,
        content,
        SignedHead.sign(
            signatures,
            header.reporter(),
            header.stampMillis(),
            header.head(),
            sections.hash(),
            body(header, content)));
  }

  public static byte[] encode(List<Entry> entries) {
    return ByteWriter.encode(out -> entries.forEach(entry -> PackedEntries.write(entry, out)));
  }

  public int reporter() {
    return header.reporter();
  }

  public long number() {
    return header.number();
  }

  public long stampMillis() {
    return header.stampMillis();
  }

  public Head head() {
    return signed.head();
  }

  /** What it counts for against an allowance. An old page has more bytes than its entries. */
  public int chargedEntries() {
    return Math.max(header.statedCount(), content.length / MAX_BYTES_PER_ENTRY);
  }

  /** Only if the header {@linkplain PageHeader#isLegacy is old}. */
  public LegacyPage legacy() {
    return LegacyPage.readChecked(new ByteReader(content));
  }

  /** Decodes them each time. Throws {@code MalformedException} if the author signed nonsense. */
  public List<Entry> entries() {
    return header.isLegacy()
        ? legacy().entries()
        : PackedEntries.decode(content, header.entryCount());
  }

  /** The same, and then the restated verdicts: all that counts as of this page. */
  public List<Entry> stated() {
    return header.isLegacy() ? entries() : PackedEntries.decode(content, header.statedCount());
  }

  /** What it has {@link #stated}. A page of nonsense says nothing, as in a tally. */
  public List<Entry> validEntries() {
    try {
      return stated();
    } catch (MalformedException _) {
      return List.of();
    }
  }

  /** The signature is left for the caller to check, and covers all the rest. */
  public static Page read(ByteReader in) {
    return read(in, null);
  }

  /** If it comes with its heartbeat's sections, their hash is not written. */
  public static Page read(ByteReader in, @Nullable Sections sections) {
    if (in.peek(0) == 0) {
      in.skip(1);
      return of(LegacyPage.read(in));
    }
    return readBody(
        in,
        header -> {
          Hash sectionsHash = sections == null ? Hash.read(in) : sections.hash();
          ByteReader.require(!sectionsHash.equals(PageHeader.LEGACY), "a page poses as an old one");
          return SignedHead.readSignature(
              in, header.reporter(), header.stampMillis(), header.head(), sectionsHash);
        });
  }

  /** What a page is written as, up to the hash of its sections and its signature. */
  public static byte[] body(PageHeader header, byte[] content) {
    return ByteWriter.encode(out -> writeBody(header, content, out));
  }

  public static Page readBody(ByteReader in, Function<PageHeader, SignedHead> signed) {
    byte[] content = in.raw(in.upTo(PageHeader.MAX_ENTRIES * MAX_BYTES_PER_ENTRY));
    PageHeader header = PageHeader.readWith(in, Hash.of(content));
    ByteReader.require(
        content.length > 0 && content.length <= header.statedCount() * MAX_BYTES_PER_ENTRY,
        "a page is too long for its entries, or empty");
    return new Page(header, content, signed.apply(header));
  }

  public static void writeBody(PageHeader header, byte[] content, ByteWriter out) {
    out.bytes(content);
    header.writeWithoutEntriesHash(out);
  }

  public void write(ByteWriter out) {
    write(out, null);
  }

  public void write(ByteWriter out, @Nullable Sections sections) {
    if (header.isLegacy()) {
      out.number(0);
      out.raw(content);
      return;
    }
    writeBody(header, content, out);
    if (sections == null) {
      signed.sectionsHash().write(out);
    }
    signed.writeSignature(out);
  }
}
