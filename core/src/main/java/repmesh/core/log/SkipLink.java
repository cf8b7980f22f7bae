package repmesh.core.log;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;

/**
 * A header's link to an earlier page, so that a head reaches any page of its line in O(log n)
 * headers. The links are skew-binary jump pointers: a page links either to the page before, or to
 * where two links from that page lead.
 *
 * <p>A link also commits to all the links beyond it. So the header before is enough to check it,
 * and a page with the right parent cannot point into a forged past.
 *
 * @param target the hash of the linked header, or none if that is the header before
 * @param beyond commits to the hashes of the pages that the links lead to from there
 */
public record SkipLink(Hash target, Hash beyond) {
  /** That of page 1. */
  public static final SkipLink NONE = new SkipLink(Hash.NONE, Hash.NONE);

  /** The number of the page that page {@code number} links to, or 0 for the log's origin. */
  public static long targetOf(long number) {
    long span = 0;
    for (long left = number; left > 0; left -= span) {
      span = Long.highestOneBit(left + 1) - 1;
    }
    return number - span;
  }

  /** The next page on the shortest way from page {@code from} down to page {@code to}. */
  public static long step(long from, long to) {
    long target = targetOf(from);
    return target >= to ? target : from - 1;
  }

  /** The same, with the hash that the header gives it. */
  public static Head step(PageHeader from, long to) {
    // Old pages have no link, and none leads in among them.
    boolean isDead =
        from.isLegacy()
            || (targetOf(from.number()) > 0 && from.ancestry().target.equals(Hash.NONE));
    long number = isDead ? from.number() - 1 : step(from.number(), to);
    return new Head(number, number == from.number() - 1 ? from.previous() : from.ancestry().target);
  }

  /** Whether the link of {@code next} is the one that the header before it dictates. */
  public static boolean follows(PageHeader before, PageHeader next) {
    SkipLink link = next.ancestry();
    if (next.isLegacy() || before.isLegacy()) {
      return next.isLegacy() || link.equals(Ancestry.ofLegacy(before.head()).next());
    }
    if (skips(next.number())) {
      return commit(link.target, link.beyond).equals(before.ancestry().beyond);
    }
    Hash linked = skips(before.number()) ? before.ancestry().target : before.previous();
    return link.beyond.equals(
        before.number() == 0 ? Hash.NONE : commit(linked, before.ancestry().beyond));
  }

  static boolean skips(long number) {
    return targetOf(number) < number - 1;
  }

  static Hash commit(Hash target, Hash beyond) {
    var out = new ByteWriter(8 * Long.BYTES);
    target.write(out);
    beyond.write(out);
    return Hash.of(out.toBytes());
  }

  static SkipLink read(ByteReader in, long number) {
    return new SkipLink(skips(number) ? Hash.read(in) : Hash.NONE, Hash.read(in));
  }

  void write(ByteWriter out, long number) {
    if (skips(number)) {
      target.write(out);
    }
    beyond.write(out);
  }
}
