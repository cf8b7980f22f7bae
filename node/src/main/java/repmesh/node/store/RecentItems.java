package repmesh.node.store;

import static repmesh.node.crypto.NodeSalt.SALT;

import org.jspecify.annotations.Nullable;
import repmesh.core.table.SaltedMap;

/**
 * What was last made durable. A mesh that is late reads that again and again, just when its cores
 * are full and a {@link WatchedReads watched read} costs most. {@link Journal} guards it.
 */
final class RecentItems {
  /** About what an item takes in memory besides its record. */
  private static final int OVERHEAD_BYTES = 64;

  /** A checkpoint is never read back, and would push out all the pages. */
  private static final int LARGEST_ITEM_BYTES = 128 << 10;

  private final long mostBytes;
  private final SaltedMap<RecordLabel, StoredRecord> items = new SaltedMap<>(SALT);
  private long bytes;

  RecentItems(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  void add(StoredRecord item) {
    remove(item.label());
    if (item.size() > LARGEST_ITEM_BYTES) {
      return;
    }
    items.put(item.label(), item);
    bytes += item.size() + OVERHEAD_BYTES;
    while (bytes > mostBytes) {
      remove(items.firstKey());
    }
  }

  @Nullable StoredRecord get(RecordLabel label) {
    return items.get(label);
  }

  void remove(RecordLabel label) {
    StoredRecord item = items.remove(label);
    if (item != null) {
      bytes -= item.size() + OVERHEAD_BYTES;
    }
  }
}
