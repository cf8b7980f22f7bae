package repmesh.core.log;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Shelf;

/** The pages on this node's disk. Only pages whose signatures were checked are put here. */
public record PageStore(Shelf shelf, Consumer<StoredPage> afterPut) {
  private static final int HEADER_BYTES = 256;

  public PageStore(Shelf shelf) {
    this(shelf, _ -> {});
  }

  /** In place of any with that number. It is durable after the disk's next sync. */
  public void put(StoredPage stored) {
    Page page = stored.page();
    var out = new ByteWriter(page.content().length + page.signed().signatureBytes() + HEADER_BYTES);
    stored.write(out);
    shelf.put(page.reporter(), page.number(), out.toBytes());
    afterPut.accept(stored);
  }

  /** Whether an operator has moved the page off this disk, or it has expired here. */
  public boolean isArchived(int reporter, long number) {
    return archivedThrough(reporter, number) > 0;
  }

  /** The last of the archived pages that begin with this one, or 0. */
  public long archivedThrough(int reporter, long from) {
    return shelf.archivedThrough(reporter, from);
  }

  /** The highest old page of the log here. They come before all others, so this bisects. */
  public @Nullable Page lastLegacy(int reporter) {
    Page last = null;
    long low = shelf.ceiling(reporter, 1);
    long high = shelf.highest(reporter);
    for (long probe = low; low > 0 && low <= high; probe = (low + high) / 2) {
      long held = shelf.ceiling(reporter, probe);
      StoredPage stored = held == 0 ? null : get(reporter, held);
      if (stored != null && !stored.page().header().isLegacy()) {
        high = probe - 1;
      } else {
        last = stored == null ? last : stored.page();
        low = Math.max(probe, held) + 1;
      }
    }
    return last;
  }

  public boolean holds(Page page) {
    return get(page.reporter(), page.head()) != null;
  }

  /**
   * Null too for a page without its requests, which would hide idempotency keys from its author.
   */
  public @Nullable StoredPage getWhole(int reporter, long number) {
    StoredPage stored = get(reporter, number);
    return stored != null && stored.isWhole() ? stored : null;
  }

  public @Nullable StoredPage get(int reporter, long number) {
    byte[] bytes = shelf.get(reporter, number);
    return bytes == null ? null : StoredPage.readHeld(new ByteReader(bytes));
  }

  /** Null too if the disk has another page with that number. */
  public @Nullable StoredPage get(int reporter, Head page) {
    StoredPage stored = get(reporter, page.number());
    return stored != null && stored.page().head().equals(page) ? stored : null;
  }
}
