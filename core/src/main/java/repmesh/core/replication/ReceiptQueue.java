package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import repmesh.core.host.Clock;
import repmesh.core.host.Disk;
import repmesh.core.host.Machine;
import repmesh.core.host.Timing;
import repmesh.core.membership.Membership;
import repmesh.core.replication.finality.Finality;
import repmesh.core.route.Router;

/**
 * Holds receipts back until the pages, and the list beside the key with their marks, are synced.
 */
final class ReceiptQueue {
  /** Receipts that may wait for the disk, for each log. Its author asks again for any others. */
  private static final int MAX_WAITING = 128;

  private static final int MAX_BATCHES = 64;

  private final Disk disk;
  private final Clock clock;
  private final Router router;
  private final Membership membership;
  private final Finality finality;
  private final KeptPages kept;
  private Int2ObjectMap<List<Receipt>> unsynced = new Int2ObjectLinkedOpenHashMap<>();
  private int batchesSyncing;
  private long syncDueMillis;
  private long syncMillis;

  ReceiptQueue(
      Machine machine, Router router, Membership membership, Finality finality, KeptPages kept) {
    this.disk = machine.disk();
    this.clock = machine.clock();
    this.router = router;
    this.membership = membership;
    this.finality = finality;
    this.kept = kept;
  }

  boolean takes(int log, Receipt receipt) {
    List<Receipt> waiting = unsynced.getOrDefault(log, List.of());
    return waiting.size() < MAX_WAITING && !waiting.contains(receipt) && disk.failure() == null;
  }

  void add(int log, Receipt receipt) {
    if (receipt.synced().hasCopy()) {
      kept.add(log, receipt.page().number());
    } else {
      kept.addMarkOf(log);
    }
    List<Receipt> waiting = unsynced.computeIfAbsent(log, _ -> new ArrayList<>(1));
    if (!waiting.contains(receipt)) {
      waiting.add(receipt);
    }
  }

  /** Begins one sync for all that waits, and returns the uptime at which to call again. */
  long poll() {
    if (unsynced.isEmpty()
        || batchesSyncing >= MAX_BATCHES
        || finality.isCutOff()
        || membership.isSealed()) {
      return Long.MAX_VALUE;
    }
    if (clock.uptimeMillis() < syncDueMillis) {
      return syncDueMillis;
    }
    syncDueMillis = clock.uptimeMillis() + Timing.syncGapMillis(membership.inForce().seatCount());
    long term = membership.countingTerm();
    unsynced.forEach((log, receipts) -> {
      receipts.removeIf(it -> !pledge(log, it));
      receipts.replaceAll(it -> it.under(term));
    });
    Int2ObjectMap<List<Receipt>> batch = unsynced;
    unsynced = new Int2ObjectLinkedOpenHashMap<>(batch.size());
    batchesSyncing++;
    // The pages come first: a start takes each saved mark for a receipt, and waits for its page.
    Consumer<Runnable> saveList =
        kept.prepare(batch.keySet(), finality::markToList, finality::stepsToList);
    long beganMillis = clock.uptimeMillis();
    disk.sync(() -> {
      syncMillis = clock.uptimeMillis() - beganMillis;
      saveList.accept(() -> synced(batch));
    });
    return Long.MAX_VALUE;
  }

  /** What the last sync of pages took. */
  long syncMillis() {
    return syncMillis;
  }

  private void synced(Int2ObjectMap<List<Receipt>> batch) {
    batchesSyncing--;
    batch.forEach((log, receipts) -> receipts.forEach(it -> send(log, it)));
    router.endRoundOfReceipts();
  }

  private void send(int log, Receipt receipt) {
    if (receipt.synced().hasMark()) {
      finality.markSaved(log, receipt.page());
    }
    router.answer(log, receipt);
  }

  /** False if the key has forked, and so gets no receipt. */
  private boolean pledge(int log, Receipt receipt) {
    return receipt.synced().hasMark()
        ? finality.pledgeReceipt(log, receipt.page())
        : !membership.hasForked(log);
  }
}
