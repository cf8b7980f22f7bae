package repmesh.core.log;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;

/**
 * Some accusations of another reporter's page, with the proof that its author sealed them. Whoever
 * passes it on is not believed about anything.
 *
 * @param leaves those of the page's {@link EntryTree} that hold the accusations, in order
 * @param proof the hashes that stand for the other leaves
 */
public record Excerpt(SealedHeader page, List<Leaf> leaves, List<Hash> proof) {
  /** So an excerpt fits into any page that has its usual room. */
  public static final int MAX_ENTRIES = 512;

  /** What the header and the check of its seal count as, in items of the carrier's allowance. */
  private static final int SEAL_ITEMS = 64;

  /** Every node keeps what is passed on, so two liars must gain little by carrying each other's. */
  private static final int VERDICT_ITEMS = 4;

  /**
   * The entries of one leaf.
   *
   * @param chosen has a bit for each entry that is passed on; the others only complete the leaf
   */
  public record Leaf(int index, int chosen, List<Entry> entries) {
    private void writeEntries(ByteWriter out) {
      entries.forEach(entry -> entry.write(out));
    }
  }

  /** The accusations at these offsets of a sealed, well-formed page. There is at least one. */
  public static Excerpt of(Page page, BitSet offsets) {
    List<Entry> entries = page.openBody().entries();
    var leaves = new ArrayList<Leaf>();
    for (int from = 0; from < entries.size(); from += EntryTree.LEAF_ENTRIES) {
      int to = Math.min(entries.size(), from + EntryTree.LEAF_ENTRIES);
      BitSet chosen = offsets.get(from, to);
      if (!chosen.isEmpty()) {
        leaves.add(
            new Leaf(
                from / EntryTree.LEAF_ENTRIES,
                (int) chosen.toLongArray()[0],
                List.copyOf(entries.subList(from, to))));
      }
    }
    return new Excerpt(page.sealed(), leaves, EntryTree.of(page.body()).proofOf(indexes(leaves)));
  }

  public Header header() {
    return page.header();
  }

  /** Whether the leaves are those of the header. The seal is left to the caller. */
  public boolean matchesItsHeader() {
    var tree = EntryTree.unknown(header().entryCount());
    leaves.forEach(leaf -> tree.know(leaf.index, ByteWriter.encode(leaf::writeEntries)));
    return tree.root(proof).equals(header().entriesHash());
  }

  /** What is passed on, as its author would have told it in the page that logged it. */
  public List<News.Item> items() {
    var items = new ArrayList<News.Item>();
    for (Leaf leaf : leaves) {
      for (int i = 0; i < leaf.entries.size(); i++) {
        if ((leaf.chosen >> i & 1) != 0) {
          items.add(News.Item.of(leaf.entries.get(i)));
        }
      }
    }
    return items;
  }

  /** What it counts as against the allowance of the reporter that carries it. */
  public int size() {
    int size = SEAL_ITEMS + proof.size();
    for (Leaf leaf : leaves) {
      size += leaf.entries.size() + VERDICT_ITEMS * Integer.bitCount(leaf.chosen);
    }
    return size;
  }

  public static Excerpt read(ByteReader in) {
    SealedHeader page = SealedHeader.read(in);
    int entryCount = page.header().entryCount();
    int leafCount = Math.ceilDiv(entryCount, EntryTree.LEAF_ENTRIES);
    var leaves = new ArrayList<Leaf>();
    int next = 0;
    for (int left = in.upTo(MAX_ENTRIES / EntryTree.LEAF_ENTRIES); left > 0; left--) {
      int index = next + in.upTo(leafCount - 1 - next);
      leaves.add(readLeaf(in, index, entryCount - index * EntryTree.LEAF_ENTRIES));
      next = index + 1;
    }
    ByteReader.require(!leaves.isEmpty(), "an excerpt has a leaf");
    var proof = new ArrayList<Hash>();
    for (int left = EntryTree.proofSize(entryCount, indexes(leaves)); left > 0; left--) {
      proof.add(Hash.read(in));
    }
    return new Excerpt(page, leaves, proof);
  }

  public void write(ByteWriter out) {
    page.write(out);
    out.number(leaves.size());
    int next = 0;
    for (Leaf leaf : leaves) {
      out.number(leaf.index - next);
      out.u8(leaf.chosen);
      leaf.writeEntries(out);
      next = leaf.index + 1;
    }
    proof.forEach(hash -> hash.write(out));
  }

  private static Leaf readLeaf(ByteReader in, int index, int entriesLeft) {
    int size = Math.min(entriesLeft, EntryTree.LEAF_ENTRIES);
    int chosen = in.u8();
    ByteReader.require(chosen > 0 && chosen >> size == 0, "some of a leaf's entries are chosen");
    var entries = new ArrayList<Entry>(size);
    for (int i = 0; i < size; i++) {
      entries.add(Entry.read(in));
      ByteReader.require(
          (chosen >> i & 1) == 0 || entries.get(i).kind() == Kind.ATTACK,
          "only an accusation is passed on");
    }
    return new Leaf(index, chosen, entries);
  }

  private static int[] indexes(List<Leaf> leaves) {
    return leaves.stream().mapToInt(Leaf::index).toArray();
  }
}
