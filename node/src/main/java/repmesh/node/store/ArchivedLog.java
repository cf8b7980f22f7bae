package repmesh.node.store;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.Entry;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Verifier;

/**
 * One reporter's entries in an archive. It has been out of our hands, so seals and the chain are
 * checked.
 */
public record ArchivedLog(Archive archive, int reporter, Directory directory, Verifier verifier) {
  /** Gives up to {@code limit} entries with their numbers, and a sentence for each gap. */
  public void read(long fromSeq, long limit, ObjLongConsumer<Entry> entries, Consumer<String> gaps)
      throws IOException {
    long seq = fromSeq;
    long left = limit;
    PageView before = null;
    for (long number = 0; left > 0 && (number = archive.ceiling(reporter, number + 1)) != 0; ) {
      try {
        PageView page = archive.page(reporter, number);
        if (page == null) {
          continue;
        }
        ByteReader.require(
            page.number() == number && (before == null || !before.contradicts(page)),
            "it does not follow the pages before it");
        before = page;
        if (page.firstSeq() == page.nextSeq() || page.nextSeq() <= seq) {
          continue;
        }
        ByteReader.require(
            page.reporter() == reporter && page.isGenuine(directory, verifier),
            "that reporter of this roster did not seal it");
        requireNamedByNext(page);
        long first = page.firstSeq();
        if (first > seq) {
          gaps.accept("entries %d to %d are not in this archive".formatted(seq, first - 1));
          seq = first;
        }
        List<Entry> all = page.entries();
        for (; seq < page.nextSeq() && left > 0; seq++, left--) {
          entries.accept(all.get((int) (seq - first)), seq);
        }
      } catch (MalformedException e) {
        throw new IOException(
            "page %d in the archive is not to be believed: %s".formatted(number, e.getMessage()),
            e);
      }
    }
  }

  /** Before any of its entries is given out. */
  private void requireNamedByNext(PageView page) {
    PageView next = archive.page(reporter, archive.ceiling(reporter, page.number() + 1));
    ByteReader.require(
        next == null || !page.contradicts(next), "the page after it does not follow it");
  }
}
