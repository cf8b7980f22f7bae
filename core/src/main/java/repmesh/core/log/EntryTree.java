package repmesh.core.log;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.Hash;
import repmesh.core.bytes.MalformedException;

/**
 * The Merkle tree over an encoded {@link Body}, shaped as in RFC 6962. Its root is in the header,
 * so a few entries can be proved without the rest. Each leaf has eight entries, or what is left of
 * them, and one more leaf has all the other bytes.
 */
public final class EntryTree {
  /** So many entries are about as long as the two hashes that a smaller leaf would add. */
  static final int LEAF_ENTRIES = 8;

  private static final byte LEAF = 0;
  private static final byte BRANCH = 1;

  private final MessageDigest digest = Hash.digest();

  /** The hash of each leaf, or null where it is not known. */
  private final byte[][] leaves;

  private EntryTree(int entryCount) {
    leaves = new byte[Math.ceilDiv(entryCount, LEAF_ENTRIES) + 1][];
  }

  /** What a header says of these bytes. Bytes that are no body are a single leaf. */
  public static Hash hashOf(byte[] body) {
    return of(body).root(List.of());
  }

  static EntryTree of(byte[] body) {
    try {
      return split(body);
    } catch (MalformedException _) {
      var tree = new EntryTree(0);
      tree.know(0, body);
      return tree;
    }
  }

  /** The tree of a page with so many entries, of which no leaf is known yet. */
  static EntryTree unknown(int entryCount) {
    return new EntryTree(entryCount);
  }

  void know(int leaf, byte[] bytes) {
    digest.update(LEAF);
    leaves[leaf] = digest.digest(bytes);
  }

  /** The hashes that prove the leaves {@code shown}, which are in rising order. */
  List<Hash> proofOf(int[] shown) {
    return hiddenRanges(leaves.length, shown).stream()
        .map(range -> toHash(hash(range.from, range.to, List.<Hash>of().iterator()::next)))
        .toList();
  }

  static int proofSize(int entryCount, int[] shown) {
    return hiddenRanges(Math.ceilDiv(entryCount, LEAF_ENTRIES) + 1, shown).size();
  }

  /** The proof stands for the leaves that are not known. */
  Hash root(List<Hash> proof) {
    return toHash(hash(0, leaves.length, proof.iterator()::next));
  }

  private static EntryTree split(byte[] body) {
    var in = new ByteReader(body);
    int count = in.upTo(Math.min(Header.MAX_ENTRIES, body.length));
    int countBytes = body.length - in.remaining();
    var tree = new EntryTree(count);
    for (int first = 0; first < count; first += LEAF_ENTRIES) {
      int from = body.length - in.remaining();
      for (int i = first; i < Math.min(count, first + LEAF_ENTRIES); i++) {
        Entry.skip(in);
      }
      tree.know(first / LEAF_ENTRIES, Arrays.copyOfRange(body, from, body.length - in.remaining()));
    }
    byte[] rest = Arrays.copyOf(body, countBytes + in.remaining());
    System.arraycopy(body, body.length - in.remaining(), rest, countBytes, in.remaining());
    tree.know(tree.leaves.length - 1, rest);
    return tree;
  }

  private byte[] hash(int from, int to, Supplier<Hash> proof) {
    if (knowsNone(from, to)) {
      return proof.get().toBytes();
    }
    if (to - from == 1) {
      return leaves[from];
    }
    byte[] left = hash(from, middle(from, to), proof);
    byte[] right = hash(middle(from, to), to, proof);
    digest.update(BRANCH);
    digest.update(left);
    return digest.digest(right);
  }

  private boolean knowsNone(int from, int to) {
    for (int leaf = from; leaf < to; leaf++) {
      if (leaves[leaf] != null) {
        return false;
      }
    }
    return true;
  }

  private record Range(int from, int to) {}

  /** The largest subtrees with no leaf shown, from left to right. */
  private static List<Range> hiddenRanges(int leafCount, int[] shown) {
    var hidden = new ArrayList<Range>();
    addHidden(0, leafCount, shown, hidden);
    return hidden;
  }

  private static void addHidden(int from, int to, int[] shown, List<Range> hidden) {
    int found = Arrays.binarySearch(shown, from);
    int next = found < 0 ? ~found : found;
    if (next == shown.length || shown[next] >= to) {
      hidden.add(new Range(from, to));
    } else if (to - from > 1) {
      addHidden(from, middle(from, to), shown, hidden);
      addHidden(middle(from, to), to, shown, hidden);
    }
  }

  private static int middle(int from, int to) {
    return from + Integer.highestOneBit(to - from - 1);
  }

  private static Hash toHash(byte[] bytes) {
    return Hash.read(new ByteReader(bytes));
  }
}
