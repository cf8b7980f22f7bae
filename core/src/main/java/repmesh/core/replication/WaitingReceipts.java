package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Head;
import repmesh.core.table.LongByReporter;

/**
 * The receipts of the next round, each once. A node gives one for every page of the mesh, so they
 * lie in a row in one array, and those of a log are chained.
 */
final class WaitingReceipts {
  record Due(int log, Receipt receipt) {}

  private static final int LOG = 0;
  private static final int SYNCED = 1;
  private static final int BEFORE = 2;
  private static final int NUMBER = 3;
  private static final int HASH = 4;

  private final LongArrayList rows = new LongArrayList();
  private final IntList logs = new IntArrayList();

  /** Where each log's last row begins, counted through all rounds. */
  private final LongByReporter lastRow = new LongByReporter();

  private long firstRow = 1;

  boolean isEmpty() {
    return rows.isEmpty();
  }

  /** Whether it lacks that one, and has fewer than so many of its log. */
  boolean hasRoomFor(int log, Receipt receipt, int most) {
    int count = 0;
    for (long row = lastRow.get(log); row >= firstRow; row = field(row, BEFORE)) {
      if (++count >= most
          || (field(row, NUMBER) == receipt.page().number() && receipt.equals(receiptAt(row, 0)))) {
        return false;
      }
    }
    return true;
  }

  void add(int log, Receipt receipt) {
    if (!hasRoomFor(log, receipt, Integer.MAX_VALUE)) {
      return;
    }
    long before = lastRow.get(log);
    if (before < firstRow) {
      logs.add(log);
    }
    lastRow.put(log, firstRow + rows.size());
    Hash hash = receipt.page().hash();
    rows.add(log);
    rows.add(receipt.synced().ordinal());
    rows.add(before);
    rows.add(receipt.page().number());
    rows.add(hash.a());
    rows.add(hash.b());
    rows.add(hash.c());
    rows.add(hash.d());
  }

  /** A copy, with each log once. */
  IntList logs() {
    return new IntArrayList(logs);
  }

  /** In the order in which they came. */
  List<Due> takeAll(long term) {
    var all = new ArrayList<Due>(logs.size());
    for (long row = firstRow; row < firstRow + rows.size(); row += HASH + 4) {
      all.add(new Due((int) field(row, LOG), receiptAt(row, term)));
    }
    firstRow += rows.size();
    rows.clear();
    logs.clear();
    return all;
  }

  private Receipt receiptAt(long row, long term) {
    var hash =
        new Hash(
            field(row, HASH), field(row, HASH + 1), field(row, HASH + 2), field(row, HASH + 3));
    return new Receipt(
        new Head(field(row, NUMBER), hash), Receipt.SORTS.get((int) field(row, SYNCED)), term);
  }

  private long field(long row, int field) {
    return rows.getLong((int) (row - firstRow) + field);
  }
}
