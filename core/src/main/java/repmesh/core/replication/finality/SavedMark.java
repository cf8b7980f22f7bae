package repmesh.core.replication.finality;

import java.util.List;
import java.util.stream.IntStream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Head;

/**
 * A mark as it is kept beside the key. Its page may be lost with its author, and then only these
 * hashes show that the pages before it are on the line.
 *
 * @param before of the pages just below the head that are not final, the newest first
 * @param beyond the later pages that have this node's receipt, which a wipe takes from its disk
 */
public record SavedMark(Head head, List<Hash> before, List<Receipted> beyond) {
  public static final SavedMark NONE = new SavedMark(Head.NONE, List.of());

  /** As many pages as an author can have signed and not stored. */
  public static final int MAX_BEFORE = 4;

  /** Added to the count of hashes. */
  private static final int HAS_BEYOND = MAX_BEFORE + 1;

  /** A page's number and half of its hash, which is enough to tell a rival from it. */
  public record Receipted(long number, long high, long low) {
    static Receipted of(Head page) {
      return new Receipted(page.number(), page.hash().a(), page.hash().b());
    }

    static Receipted read(ByteReader in) {
      return new Receipted(in.number(), in.fixed64(), in.fixed64());
    }

    void write(ByteWriter out) {
      out.number(number);
      out.fixed64(high);
      out.fixed64(low);
    }
  }

  public SavedMark(Head head) {
    this(head, List.of());
  }

  public SavedMark(Head head, List<Hash> before) {
    this(head, before, List.of());
  }

  public static SavedMark read(ByteReader in) {
    Head head = Head.read(in);
    int count = in.upTo(HAS_BEYOND + MAX_BEFORE);
    List<Hash> before =
        IntStream.range(0, count % HAS_BEYOND).mapToObj(_ -> Hash.read(in)).toList();
    return new SavedMark(
        head, before, count < HAS_BEYOND ? List.of() : in.list(in.remaining(), Receipted::read));
  }

  public void write(ByteWriter out) {
    head.write(out);
    out.number(beyond.isEmpty() ? before.size() : HAS_BEYOND + before.size());
    before.forEach(hash -> hash.write(out));
    if (!beyond.isEmpty()) {
      out.list(beyond, Receipted::write);
    }
  }
}
