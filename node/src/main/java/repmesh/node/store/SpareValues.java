package repmesh.node.store;

import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A copy in memory of each named value, to write again if the disk's rots. No peer repairs a value,
 * and the core saves one only when it changes. {@link Journal} guards it.
 */
final class SpareValues {
  /** Past this the largest go. Those are certificates, which both folders and all peers have. */
  private static final long MOST_BYTES = 32 << 20;

  private final Map<RecordLabel, StoredRecord> values = new TreeMap<>();
  private long bytes;

  /** Takes any durable record, and passes over pages. */
  void add(StoredRecord item) {
    if (item.label().isPage()) {
      return;
    }
    StoredRecord replaced = values.put(item.label(), item);
    bytes += item.size() - (replaced == null ? 0 : replaced.size());
    while (bytes > MOST_BYTES) {
      StoredRecord largest =
          Collections.max(values.values(), Comparator.comparingInt(StoredRecord::size));
      values.remove(largest.label());
      bytes -= largest.size();
    }
  }

  @Nullable StoredRecord get(RecordLabel label) {
    return label.isPage() ? null : values.get(label);
  }
}
