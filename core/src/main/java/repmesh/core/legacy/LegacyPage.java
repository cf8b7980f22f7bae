package repmesh.core.legacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.entry.Entry;
import repmesh.core.roster.Signer;

/**
 * A whole old page, whose news and body match its header.
 *
 * @param news what gossip carried in place of the entries. Only old proofs look into it
 * @param body a list of entries, and a list of requests
 */
public record LegacyPage(LegacyHeader header, byte[] news, byte[] body, byte[] signature) {
  private static final int MAX_NEWS_BYTES = 480_000;
  private static final int MAX_BYTES_PER_ENTRY = 64;
  private static final int LEAF_ENTRIES = 8;

  public LegacySeal seal() {
    return new LegacySeal(List.of(header), signature);
  }

  public LegacyPage withSignature(byte[] other) {
    return new LegacyPage(header, news, body, other);
  }

  /** Throws {@link MalformedException} if the author signed nonsense. */
  public List<Entry> entries() {
    return readEntries(new ByteReader(body));
  }

  /** None if the author signed nonsense. */
  public <T> List<T> requests(Function<ByteReader, T> read) {
    try {
      var in = new ByteReader(body);
      return in.list(readEntries(in).size(), read);
    } catch (MalformedException _) {
      return List.of();
    }
  }

  public static LegacyPage read(ByteReader in) {
    LegacyPage page = readChecked(in);
    ByteReader.require(
        rootOf(leavesOf(page.body)).equals(page.header.root()),
        "the entries do not match the header");
    return page;
  }

  /** For bytes that {@link #read} has taken before. */
  public static LegacyPage readChecked(ByteReader in) {
    byte[] news = in.raw(in.upTo(MAX_NEWS_BYTES));
    LegacyHeader header = LegacyHeader.readWith(in, _ -> Hash.of(news));
    ByteReader.require(in.flag(), "a whole page is signed");
    byte[] signature = in.raw(Signer.SIGNATURE_BYTES);
    byte[] body = in.raw(in.upTo((header.entryCount() + 1) * MAX_BYTES_PER_ENTRY));

    return new LegacyPage(header, news, body, signature);
  }

  public void write(ByteWriter out) {
    out.bytes(news);
    header.writeWithoutNewsHash(out);
    out.flag(true);
    out.raw(signature);
    out.bytes(body);
  }

  /** Eight entries to a leaf, and one more for all other bytes. Nonsense is a single leaf. */
  static List<byte[]> leavesOf(byte[] body) {
    try {
      var in = new ByteReader(body);
      int count = in.upTo(Math.min(LegacyHeader.MAX_ENTRIES, body.length));
      var leaves = new ArrayList<byte[]>();
      for (int first = 0; first < count; first += LEAF_ENTRIES) {
        int from = body.length - in.remaining();
        for (int i = first; i < Math.min(count, first + LEAF_ENTRIES); i++) {
          skipEntry(in);
        }
        leaves.add(Arrays.copyOfRange(body, from, body.length - in.remaining()));
      }
      var rest = new ByteWriter();
      rest.number(count);
      rest.raw(in.raw(in.remaining()));
      leaves.add(rest.toBytes());
      return leaves;
    } catch (MalformedException _) {
      return List.of(body);
    }
  }

  /** As in RFC 6962. */
  static Hash rootOf(List<byte[]> leaves) {
    var node = new ByteWriter();
    if (leaves.size() == 1) {
      node.u8(0);
      node.raw(leaves.getFirst());
    } else {
      int middle = Integer.highestOneBit(leaves.size() - 1);
      node.u8(1);
      rootOf(leaves.subList(0, middle)).write(node);
      rootOf(leaves.subList(middle, leaves.size())).write(node);
    }
    return Hash.of(node.toBytes());
  }

  private List<Entry> readEntries(ByteReader in) {
    List<Entry> entries = in.list(LegacyHeader.MAX_ENTRIES, Entry::read);
    ByteReader.require(entries.size() == header.entryCount(), "wrong count of entries");
    return entries;
  }

  /** The leaves are cut by length alone, whether or not the entries are valid. */
  private static void skipEntry(ByteReader in) {
    in.skip(1);
    in.skip(Math.ceilDiv(LegacyNews.lengthOf(in.u8()), Byte.SIZE) + 2);
  }
}
