package repmesh.node.store;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import repmesh.core.host.Spool;
import repmesh.core.roster.RunKey;

/**
 * Writes each log's run key once in a file of the spool, in the form of {@link SharedRunKeys}. The
 * vault's pages stay whole there, so damage to a key costs none of them.
 */
final class SpoolRunKeys {
  /** The records to write in a row, and where each of the pages then is. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Batch(List<StoredRecord> records, long[] offsets) {}

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Written(byte[] key, long offset) {}

  private final Int2ObjectMap<Written> byLog = new Int2ObjectOpenHashMap<>();
  private long end;

  /** For pages that are to be written at {@code start}, which is the file's end. */
  Batch share(List<StoredRecord> pages, long start) {
    // The file has been deleted under the node.
    if (start < end) {
      byLog.clear();
    }
    end = start;
    var batch = new Batch(new ArrayList<>(), new long[pages.size()]);
    for (int i = 0; i < pages.size(); i++) {
      StoredRecord page = pages.get(i);
      int log = page.label().reporter();
      Written last = byLog.get(log);
      int at = SharedRunKeys.usualPlace(page) - Spool.TAG_BYTES;
      if (last == null
          || !SharedRunKeys.isAt(last.key, page, at)
          || end - last.offset > Integer.MAX_VALUE) {
        at = SharedRunKeys.placeOfKey(page);
        last = at < 0 ? null : writeKey(log, page.content(), at, batch);
      }
      batch.offsets[i] = end;
      add(
          last == null ? page : SharedRunKeys.withoutKey(page, at, (int) (end - last.offset)),
          batch);
    }
    return batch;
  }

  private Written writeKey(int log, byte[] page, int at, Batch batch) {
    var written = new Written(Arrays.copyOfRange(page, at, at + RunKey.BYTES), end);
    byLog.put(log, written);
    add(new StoredRecord(SharedRunKeys.KEY, written.key), batch);
    return written;
  }

  private void add(StoredRecord record, Batch batch) {
    batch.records.add(record);
    end += record.size();
  }
}
