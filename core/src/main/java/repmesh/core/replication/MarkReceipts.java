package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import repmesh.core.log.Head;
import repmesh.core.replication.finality.Finality;

/** Gives receipts for marks, once the pages that were asked about are on this node's line. */
final class MarkReceipts {
  static final int MAX_AWAITED = 2 * TailWindow.PAGES;

  private final Finality finality;
  private final ReceiptQueue receipts;

  /** For each log, the pages beyond the mark that were asked about, the oldest question first. */
  private final Int2ObjectMap<List<Head>> awaited = new Int2ObjectOpenHashMap<>();

  MarkReceipts(Finality finality, ReceiptQueue receipts) {
    this.finality = finality;
    this.receipts = receipts;
  }

  /** The mark of that log may have moved. */
  void review(int log) {
    List<Head> pages = awaited.get(log);
    if (pages != null) {
      pages.removeIf(page -> settle(log, page));
    }
  }

  /** Gives one receipt, as soon as the mark has reached the page. */
  void await(int log, Head page) {
    if (!settle(log, page)) {
      remember(log, page);
    }
  }

  private void remember(int log, Head page) {
    List<Head> pages = awaited.computeIfAbsent(log, _ -> new ArrayList<>());
    if (!pages.remove(page) && pages.size() == MAX_AWAITED) {
      pages.removeFirst();
    }
    pages.add(page);
  }

  /** False while the page is beyond the mark. */
  private boolean settle(int log, Head page) {
    if (page.number() > finality.mark(log).number()) {
      return false;
    }
    Head own = finality.inMemory(log, page.number());
    if (own == null) {
      // Only its author can tell whether so old a page is on the line that leads to the mark.
      give(log, finality.mark(log));
    } else if (own.equals(page)) {
      give(log, page);
    }
    return true;
  }

  private void give(int log, Head page) {
    var receipt = new Receipt(page, Receipt.Synced.MARK);
    if (receipts.takes(log, receipt)) {
      receipts.add(log, receipt);
    }
  }
}
