package repmesh.core.replication.read;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.SkipLink;
import repmesh.core.log.StoredPage;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * Pages, and the way to them from an anchor. A holder that lacks the pages gives as much of the way
 * as it has, from where one that keeps only an old stretch can go on.
 *
 * @param path headers from the anchor's down, each of which the one before links to
 * @param pages in order, with no gap. The end of the path links to the last, or that is the anchor
 * @param vouched without pages, the way to them from an earlier final head, on the holder's word
 * @param archivedThrough the last page of those from the span's first that it has archived, or 0
 * @param expiredMillis without pages, the time before which all has expired, on its word
 */
record Proof(
    long id,
    List<PageHeader> path,
    List<StoredPage> pages,
    List<Head> vouched,
    long archivedThrough,
    long expiredMillis)
    implements Message {
  static final int MAX_PATH = 160;
  static final int MAX_PAGES = 128;

  Proof(long id, List<PageHeader> path, List<StoredPage> pages) {
    this(id, path, pages, List.of(), 0, 0);
  }

  /**
   * Whether all of it is on the anchor's line, and its pages begin where the span does. For a span
   * beyond the anchor, the anchor's own page shows that.
   */
  boolean holds(Head anchor, Span span) {
    var down = new ArrayList<>(path);
    for (int i = pages.size() - 1; i >= 0; i--) {
      Page page = pages.get(i).page();
      if (i < pages.size() - 1 && !down.getLast().continues(page.header(), page.head().hash())) {
        return false;
      }
      down.add(page.header());
    }
    if (down.isEmpty()) {
      return true;
    }
    for (int i = 1; i < down.size(); i++) {
      if (!SkipLink.step(down.get(i - 1), down.get(i).number()).equals(down.get(i).head())) {
        return false;
      }
    }
    return (anchor.number() == 0 ? path.isEmpty() : down.getFirst().head().equals(anchor))
        && (!span.beginsAfter(down.getLast()) || down.getLast().number() == anchor.number())
        && span.beginsBefore(down.getLast()) == pages.isEmpty();
  }

  /** About what it takes on the wire. */
  int bytes() {
    return 300 * (path.size() + pages.size()) + pages.stream().mapToInt(Proof::bytesOf).sum();
  }

  static int bytesOf(StoredPage stored) {
    return stored.page().content().length
        + stored.page().signed().signatureBytes()
        + 20 * stored.requests().size();
  }

  static Proof read(ByteReader in) {
    return new Proof(
        in.fixed64(),
        in.list(MAX_PATH, PageHeader::read),
        in.list(MAX_PAGES, StoredPage::readHeld),
        in.list(MAX_PATH, Head::read),
        in.number(),
        in.remaining() > 0 ? in.number() : 0);
  }

  @Override
  public MessageType type() {
    return MessageType.PROOF;
  }

  @Override
  public void write(ByteWriter out) {
    out.fixed64(id);
    out.list(path, PageHeader::write);
    out.list(pages, StoredPage::write);
    out.list(vouched, Head::write);
    out.number(archivedThrough);
    out.number(expiredMillis);
  }
}
