package repmesh.node.store;

import java.io.IOException;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Entry;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Verifier;

/**
 * One reporter's entries in an archive. It has been out of our hands, so seals and the chain are
 * checked.
 */
public record ArchivedLog(Archive archive, int reporter, Directory directory, Verifier verifier) {
  /**
   * Gives up to {@code limit} entries with their numbers, and a sentence for each gap. If damage
   * has cost any of them, it throws after giving the rest.
   */
  public void read(long fromSeq, long limit, ObjLongConsumer<Entry> entries, Consumer<String> gaps)
      throws IOException {
    long seq = fromSeq;
    long left = limit;
    Page before = null;
    var skippedPages = new TreeMap<Long, Long>();
    for (long number = 0; left > 0 && (number = archive.ceiling(reporter, number + 1)) != 0; ) {
      try {
        Page page = archive.page(reporter, number);
        if (page == null) {
          continue;
        }
        ByteReader.require(
            page.number() == number && (before == null || !contradict(before, page)),
            "it does not follow the pages before it");
        long expected = before == null ? 1 : before.number() + 1;
        before = page;
        if (page.header().firstSeq() == page.header().nextSeq() || page.header().nextSeq() <= seq) {
          continue;
        }
        ByteReader.require(
            page.reporter() == reporter
                && page.signed().isGenuine(directory, directory.roster().meshId(), verifier),
            "that reporter of this roster did not seal it");
        requireNamedByNext(page);
        long first = page.header().firstSeq();
        if (first > seq) {
          gaps.accept("entries %d to %d are not in this archive".formatted(seq, first - 1));
          seq = first;
          skippedPages.put(expected, number - 1);
        }
        List<Entry> all = page.entries();
        for (; seq < page.header().nextSeq() && left > 0; seq++, left--) {
          entries.accept(all.get((int) (seq - first)), seq);
        }
      } catch (MalformedException e) {
        throw new IOException(
            "page %d in the archive is not to be believed: %s".formatted(number, e.getMessage()),
            e);
      }
    }
    if (left > 0) {
      skippedPages.put(before == null ? 1 : before.number() + 1, Long.MAX_VALUE);
    }
    for (var skipped : skippedPages.entrySet()) {
      archive.requireNeverHeld(reporter, skipped.getKey(), skipped.getValue());
    }
  }

  private static boolean contradict(Page earlier, Page later) {
    return later.number() == earlier.number() + 1
        ? !later.header().follows(earlier.header(), earlier.head().hash())
        : later.header().firstSeq() < earlier.header().nextSeq();
  }

  /** Before any of its entries is given out. */
  private void requireNamedByNext(Page page) {
    Page next = archive.page(reporter, archive.ceiling(reporter, page.number() + 1));
    ByteReader.require(
        next == null || !contradict(page, next), "the page after it does not follow it");
  }
}
