package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.NavigableMap;
import java.util.TreeMap;
import repmesh.core.log.Head;
import repmesh.core.membership.LogQuorums;

/**
 * How far each seat has marked this node's log, and has it as final. It says up to which page the
 * honest seats can prove the log without the liars, and without this node.
 */
final class ReceiptTally {
  /** A receipt covers all earlier pages, so one for a page that is forgotten can be spared. */
  private static final int REMEMBERED_PAGES = Tail.MAX_PAGES + 1_024;

  private final int self;

  /** Only receipts for these count. This node's own marks may follow a thief's final head. */
  private final NavigableMap<Long, Head> signed = new TreeMap<>();

  /** These have only the seats that are beyond the provable page, so their sizes spare a count. */
  private final Int2LongMap markedThrough = new Int2LongOpenHashMap();

  private final Int2LongMap finalThrough = new Int2LongOpenHashMap();
  private Head provable = Head.NONE;
  private boolean tookFinalHeads;

  ReceiptTally(int self) {
    this.self = self;
  }

  void signed(Head page) {
    signed.put(page.number(), page);
    if (signed.size() > REMEMBERED_PAGES) {
      signed.pollFirstEntry();
    }
  }

  /** The page with that number, which must be one of the last. */
  Head page(long number) {
    return signed.getOrDefault(number, Head.NONE);
  }

  /** False if the receipt says nothing of a mark on this node's line. */
  boolean add(int seat, Receipt receipt) {
    long number = receipt.page().number();
    if (!receipt.synced().hasMark() || !receipt.page().equals(signed.get(number))) {
      return false;
    }
    if (number > provable.number()) {
      markedThrough.mergeLong(seat, number, Math::max);
      if (receipt.synced() == Receipt.Synced.FINAL && seat != self) {
        finalThrough.mergeLong(seat, number, Math::max);
      }
    }
    return true;
  }

  void forget(int seat) {
    markedThrough.remove(seat);
    finalThrough.remove(seat);
  }

  void forgetAll() {
    markedThrough.clear();
    finalThrough.clear();
  }

  boolean hasMarked(int seat, long page) {
    return markedThrough.get(seat) >= page;
  }

  boolean hasAsFinal(int seat, long page) {
    return finalThrough.get(seat) >= page;
  }

  Head provable() {
    return provable;
  }

  /** Whether the marks did not suffice for the last page that became provable. */
  boolean tookFinalHeads() {
    return tookFinalHeads;
  }

  /** Counts among those seats, and tells whether a later page is now provable. */
  boolean count(IntList seats) {
    var quorums = new LogQuorums(seats.size());
    long byMarks = reachedBy(quorums.toAcknowledge(), seats, markedThrough);
    long byFinalHeads =
        finalThrough.size() < quorums.toBeFinal(true)
            ? 0
            : reachedBy(quorums.toBeFinal(seats.contains(self)), seats, finalThrough);
    Head page = page(Math.max(byMarks, byFinalHeads));
    if (page.number() <= provable.number()) {
      return false;
    }
    provable = page;
    tookFinalHeads = byMarks < byFinalHeads;
    markedThrough.values().removeIf((long it) -> it <= page.number());
    finalThrough.values().removeIf((long it) -> it <= page.number());
    return true;
  }

  private static long reachedBy(int count, IntList seats, Int2LongMap pages) {
    return pages.size() < count || seats.size() < count
        ? 0
        : seats.intStream().mapToLong(pages::get).sorted().toArray()[seats.size() - count];
  }
}
