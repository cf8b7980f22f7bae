package repmesh.core.log;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;

/**
 * All that an author must remember of its log to give each next page its {@link SkipLink}.
 *
 * @param number that of the last page
 * @param hashes of the pages that the links lead to from the last: the origin first, itself last
 */
public record Ancestry(long number, List<Hash> hashes) {
  /** Of a log with no page. */
  public static final Ancestry NONE = new Ancestry(0, List.of(Hash.NONE));

  private static final int MAX_HASHES = 50;

  /** Of a log whose last page is an old one. No later page links to any before that. */
  public static Ancestry ofLegacy(Head last) {
    var hashes = new ArrayList<>(List.of(last.hash()));
    for (long page = last.number(); page > 0; page = SkipLink.targetOf(page)) {
      hashes.addFirst(Hash.NONE);
    }
    return new Ancestry(last.number(), List.copyOf(hashes));
  }

  /** What the next page's header is to say. */
  public SkipLink next() {
    List<Hash> kept = keptByNext();
    Hash beyond = Hash.NONE;
    for (Hash hash : kept.subList(0, kept.size() - 1)) {
      beyond = SkipLink.commit(hash, beyond);
    }
    return new SkipLink(SkipLink.skips(number + 1) ? kept.getLast() : Hash.NONE, beyond);
  }

  /** The ancestry once the next page, which has that head, is written. */
  public Ancestry after(Head next) {
    if (next.number() != number + 1) {
      throw new IllegalArgumentException("page " + next.number() + " does not follow " + number);
    }
    var longer = new ArrayList<>(keptByNext());
    longer.add(next.hash());
    return new Ancestry(next.number(), List.copyOf(longer));
  }

  public static Ancestry read(ByteReader in) {
    return new Ancestry(in.number(), in.list(MAX_HASHES, Hash::read));
  }

  public void write(ByteWriter out) {
    out.number(number);
    out.list(hashes, Hash::write);
  }

  private List<Hash> keptByNext() {
    return SkipLink.skips(number + 1) ? hashes.subList(0, hashes.size() - 2) : hashes;
  }
}
