package repmesh.core.replication;

import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Ancestry;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.SignedHead;
import repmesh.core.log.StoredPage;
import repmesh.core.roster.Reporter;

/**
 * The end of this node's log: all that it takes to sign the next page, and the last pages whole.
 * Every page before those is stored.
 */
final class Tail {
  /** Hours of a cut, in which pages are seconds apart. */
  static final int MAX_PAGES = 8_192;

  /** Over 30 minutes of three times a sensor's usual rate, were it all IPv6. */
  static final int MAX_BYTES = 16 << 20;

  /** About what a page takes besides its content and signature, and a request with a key. */
  private static final int HEADER_BYTES = 336;

  private static final int REQUEST_BYTES = 24;

  /** A saved tail begins with so many numbers that mean nothing. */
  private static final int UNUSED_NUMBERS = 3;

  private final NavigableMap<Long, StoredPage> pages = new TreeMap<>();

  /** Apart from {@link #last}, so that a log can go on from a page of another format. */
  private Head head;

  private PageHeader last;
  private Ancestry ancestry;
  private long bytes;

  private Tail(Head head, PageHeader last, Ancestry ancestry) {
    this.head = head;
    this.last = last;
    this.ancestry = ancestry;
  }

  static Tail empty(Reporter author) {
    return new Tail(Head.NONE, PageHeader.origin(author.number()), Ancestry.NONE);
  }

  Head head() {
    return head;
  }

  PageHeader last() {
    return last;
  }

  Ancestry ancestry() {
    return ancestry;
  }

  /** Oldest first. */
  Collection<StoredPage> pages() {
    return pages.values();
  }

  @Nullable StoredPage page(long number) {
    return pages.get(number);
  }

  long storedThrough() {
    return head.number() - pages.size();
  }

  long bytes() {
    return bytes;
  }

  boolean isFull() {
    return pages.size() >= MAX_PAGES || bytes >= MAX_BYTES;
  }

  /** False if its key wrote it as a guest, or in another mesh. */
  boolean isOf(Reporter author, Predicate<SignedHead> isGenuine) {
    StoredPage newest = page(head.number());
    return last.reporter() == author.number()
        && (newest == null || isGenuine.test(newest.page().signed()));
  }

  /** A last seal has no page with it, and its data folder may have been lost. */
  boolean lacksLastPage() {
    return last.isLegacy() && pages.isEmpty();
  }

  Tail withoutPages() {
    return new Tail(head, last, ancestry);
  }

  /** Takes the page if it is the last, and the tail has none. */
  void offerLastPage(StoredPage stored) {
    if (pages.isEmpty() && stored.page().head().equals(head)) {
      keep(stored);
    }
  }

  /** No run signs a page into a full tail, so one that follows its log may drop the oldest. */
  void add(StoredPage next) {
    while (isFull()) {
      dropFirst();
    }
    Page page = next.page();
    head = page.head();
    last = page.header();
    ancestry = last.isLegacy() ? Ancestry.ofLegacy(head) : ancestry.after(head);
    keep(next);
  }

  /** The last page stays, since a start shows by it that pages can be stored. */
  void dropThrough(long storedPage) {
    while (pages.size() > 1 && pages.firstKey() <= storedPage) {
      dropFirst();
    }
  }

  static Tail read(ByteReader in, Reporter author) {
    IntStream.range(0, UNUSED_NUMBERS).forEach(_ -> in.number());
    Head head = Head.read(in);
    if (head.number() == 0) {
      return empty(author);
    }
    var tail = new Tail(head, PageHeader.read(in), Ancestry.read(in));
    in.list(MAX_PAGES, StoredPage::read).forEach(tail::keep);
    return tail;
  }

  void write(ByteWriter out) {
    IntStream.range(0, UNUSED_NUMBERS).forEach(_ -> out.number(0));
    head.write(out);
    if (head.number() > 0) {
      last.write(out);
      ancestry.write(out);
      out.list(pages(), StoredPage::write);
    }
  }

  private void keep(StoredPage stored) {
    pages.put(stored.page().number(), stored);
    bytes += bytesOf(stored);
  }

  private void dropFirst() {
    bytes -= bytesOf(pages.pollFirstEntry().getValue());
  }

  private static int bytesOf(StoredPage stored) {
    return HEADER_BYTES
        + stored.page().signed().signatureBytes()
        + stored.page().content().length
        + REQUEST_BYTES * stored.requests().size();
  }
}
