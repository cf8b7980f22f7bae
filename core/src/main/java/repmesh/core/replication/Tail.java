package repmesh.core.replication;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Ancestry;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.SignedHead;
import repmesh.core.log.StoredPage;
import repmesh.core.replication.finality.SavedMark;
import repmesh.core.roster.Reporter;

/**
 * The end of this node's log: all that it takes to sign the next page, and the last pages whole.
 *
 * @param head apart from {@code last}, so that a log can go on from a page of another format
 * @param unstored the last pages, oldest first. Every page before them is stored
 */
record Tail(Head head, PageHeader last, Ancestry ancestry, List<StoredPage> unstored) {
  /** More than one, so that a slow receipt does not hold up the next verdicts. */
  static final int MAX_UNSTORED = SavedMark.MAX_BEFORE;

  /** A saved tail begins with so many numbers that mean nothing. */
  private static final int UNUSED_NUMBERS = 3;

  static Tail empty(Reporter author) {
    return new Tail(Head.NONE, PageHeader.origin(author.number()), Ancestry.NONE, List.of());
  }

  /** False if its key wrote it as a guest, or in another mesh. */
  boolean isOf(Reporter author, Predicate<SignedHead> isGenuine) {
    return last.reporter() == author.number()
        && unstored.stream().allMatch(it -> isGenuine.test(it.page().signed()));
  }

  /** A last seal has no page with it, and its data folder may have been lost. */
  boolean lacksLastPage() {
    return last.isLegacy() && unstored.isEmpty();
  }

  Tail withUnstored(List<StoredPage> pages) {
    return new Tail(head, last, ancestry, pages);
  }

  /** {@code storedThrough} is a page that is known to be stored, with all before it. */
  Tail with(StoredPage next, long storedThrough) {
    Page page = next.page();
    long stored = Math.max(storedThrough, page.number() - MAX_UNSTORED);
    List<StoredPage> kept =
        Stream.concat(unstored.stream().filter(it -> it.page().number() > stored), Stream.of(next))
            .toList();
    Ancestry longer =
        page.header().isLegacy() ? Ancestry.ofLegacy(page.head()) : ancestry.after(page.head());
    return new Tail(page.head(), page.header(), longer, kept);
  }

  static Tail read(ByteReader in, Reporter author) {
    IntStream.range(0, UNUSED_NUMBERS).forEach(_ -> in.number());
    Head head = Head.read(in);
    return head.number() == 0
        ? empty(author)
        : new Tail(
            head, PageHeader.read(in), Ancestry.read(in), in.list(MAX_UNSTORED, StoredPage::read));
  }

  void write(ByteWriter out) {
    IntStream.range(0, UNUSED_NUMBERS).forEach(_ -> out.number(0));
    head.write(out);
    if (head.number() > 0) {
      last.write(out);
      ancestry.write(out);
      out.list(unstored, StoredPage::write);
    }
  }
}
