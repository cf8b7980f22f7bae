package repmesh.core.replication.finality;

import java.util.ArrayList;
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
 * @param oldest earlier pages that are not final, in order
 */
public record SavedMark(Head head, List<Hash> before, List<Head> oldest) {
  public static final SavedMark NONE = new SavedMark(Head.NONE, List.of());

  /** As many pages as an author has on their way while it is not catching up. */
  public static final int MAX_BEFORE = 4;

  /** Added to the count of hashes by disk version 9, if receipts beyond the mark follow. */
  private static final int HAS_BEYOND = MAX_BEFORE + 1;

  /** Added to the count of hashes if the oldest pages follow. */
  private static final int HAS_OLDEST = 2 * HAS_BEYOND;

  public SavedMark(Head head, List<Hash> before) {
    this(head, before, List.of());
  }

  public SavedMark(Head head) {
    this(head, List.of());
  }

  /** The mark after those further pages. It keeps all that have no gap before them. */
  public SavedMark after(List<Hash> steps) {
    var pages = new ArrayList<>(before.reversed());
    pages.add(head.hash());
    pages.addAll(steps);
    int older = Math.max(0, pages.size() - 1 - MAX_BEFORE);
    var earlier = new ArrayList<>(oldest);
    for (int i = 0; i < older && !hasGap(); i++) {
      earlier.add(new Head(head.number() - before.size() + i, pages.get(i)));
    }
    return new SavedMark(
        new Head(head.number() + steps.size(), pages.getLast()),
        List.copyOf(pages.subList(older, pages.size() - 1).reversed()),
        earlier);
  }

  /** Whether it leaves out pages between the oldest and the newest. */
  boolean hasGap() {
    return !oldest.isEmpty() && oldest.getLast().number() + 1 < head.number() - before.size();
  }

  public static SavedMark read(ByteReader in) {
    Head head = Head.read(in);
    int count = in.upTo(HAS_OLDEST + MAX_BEFORE);
    List<Hash> before =
        IntStream.range(0, count % HAS_BEYOND).mapToObj(_ -> Hash.read(in)).toList();
    if (count >= HAS_OLDEST) {
      return new SavedMark(head, before, in.list(in.remaining(), Head::read));
    }
    if (count >= HAS_BEYOND) {
      in.list(in.remaining(), it -> List.of(it.number(), it.fixed64(), it.fixed64()));
    }
    return new SavedMark(head, before);
  }

  public void write(ByteWriter out) {
    head.write(out);
    out.number(before.size() + (oldest.isEmpty() ? 0 : HAS_OLDEST));
    before.forEach(hash -> hash.write(out));
    if (!oldest.isEmpty()) {
      out.list(oldest, Head::write);
    }
  }
}
