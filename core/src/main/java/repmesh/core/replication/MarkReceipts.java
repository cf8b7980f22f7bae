package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import repmesh.core.host.Peers;
import repmesh.core.log.Head;
import repmesh.core.replication.finality.Finality;
import repmesh.core.wire.MessageType;

/** Gives receipts for marks, once the pages that were asked about are on this node's line. */
final class MarkReceipts {
  private static final int MAX_AWAITED = 2 * TailWindow.PAGES;

  private final Peers peers;

  private final Finality finality;
  private final ReceiptQueue receipts;

  /** For each log, the pages beyond the mark that were asked about, the oldest question first. */
  private final Int2ObjectMap<List<Head>> awaited = new Int2ObjectOpenHashMap<>();

  private final Int2ObjectMap<Standing> standing = new Int2ObjectOpenHashMap<>();

  /** The pages of a log that are owed a receipt with no question of their own. */
  private static final class Standing {
    long first = Long.MAX_VALUE;
    long last;

    boolean has(long page) {
      return first <= page && page <= last;
    }
  }

  MarkReceipts(Peers peers, Finality finality, ReceiptQueue receipts) {
    this.peers = peers;

    this.finality = finality;
    this.receipts = receipts;
    peers.on(MessageType.ASK_RECEIPT, AskReceipt::read, this::onAsk);
  }

  /** The mark of that log may have moved. */
  void review(int log) {
    List<Head> pages = awaited.get(log);
    if (pages != null) {
      pages.removeIf(page -> settle(log, page));
    }
    Standing owed = standing.get(log);
    if (owed != null) {
      long last = Math.min(owed.last, finality.mark(log).number());
      for (owed.first = Math.max(owed.first, last - TailWindow.PAGES + 1);
          owed.first <= last;
          owed.first++) {
        Head page = finality.inMemory(log, owed.first);
        if (page != null) {
          give(log, page);
        }
      }
    }
  }

  /** Gives one receipt, as soon as the mark has reached the page. */
  void await(int log, Head page) {
    if (!settle(log, page)) {
      remember(log, page);
    }
  }

  private void onAsk(int log, AskReceipt ask) {
    Standing owed = standing.computeIfAbsent(log, _ -> new Standing());
    long number = ask.page().number();
    if (!settle(log, ask.page())) {
      List<Head> pages = awaited.getOrDefault(log, List.of());
      if (pages.contains(ask.page()) || owed.has(number)) {
        peers.send(log, new Receipt(ask.page(), Receipt.Synced.NOTHING));
      } else if (pages.size() == MAX_AWAITED) {
        peers.send(log, new Receipt(pages.getFirst(), Receipt.Synced.NOTHING));
      }
      remember(log, ask.page());
    }
    if (ask.stands()) {
      owed.first = owed.has(number - 1) ? owed.first : number + 1;
      owed.last = ask.lastPage();
      review(log);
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
