package repmesh.lab.sim.world;

import repmesh.core.bytes.Hash;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;

/** Where a page is in its log. The hash covers all of the page. */
public record PagePlace(
    int reporter, long number, long firstSeq, int entryCount, Hash previous, Hash hash) {
  public long nextSeq() {
    return firstSeq + entryCount;
  }

  static PagePlace of(Page page) {
    PageHeader header = page.header();
    return new PagePlace(
        header.reporter(),
        header.number(),
        header.firstSeq(),
        header.entryCount(),
        header.previous(),
        page.head().hash());
  }
}
