package repmesh.core.replication.finality;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Head;
import repmesh.core.membership.Closing;

/**
 * The rows of the term's closing that this node's lines have yet to meet. Until a line has passed
 * through every head of its row, its next page may be a rival of an acknowledged one.
 */
final class HandedOverLogs {
  private final IntFunction<Line> lines;
  private final Map<Integer, Closing.Row> unsettled = new TreeMap<>();

  private final Int2LongMap lastPages = new Int2LongOpenHashMap();

  HandedOverLogs(IntFunction<Line> lines) {
    this.lines = lines;
  }

  void begin(Closing closing) {
    unsettled.clear();
    lastPages.clear();
    closing.rows().forEach(row -> lastPages.put(row.log(), row.head().number()));
    closing.rows().stream()
        .filter(row -> !isMet(row))
        .forEach(row -> unsettled.put(row.log(), row));
  }

  Closing.@Nullable Row unsettled(int log) {
    Closing.Row row = unsettled.isEmpty() ? null : unsettled.get(log);
    if (row != null && isMet(row)) {
      unsettled.remove(log);
      return null;
    }
    return row;
  }

  List<Closing.Row> unsettled() {
    unsettled.values().removeIf(this::isMet);
    return List.copyOf(unsettled.values());
  }

  /** The number of the head that the closing has for the log. */
  long lastPage(int log) {
    return lastPages.get(log);
  }

  /** The highest page of its line for which this node may give its word. */
  long limit(int log) {
    Closing.Row row = unsettled(log);
    if (row == null) {
      return Long.MAX_VALUE;
    }
    Line line = lines.apply(log);
    return Math.max(line.finalHead().number(), has(line, row.head()) ? row.head().number() : 0);
  }

  private boolean isMet(Closing.Row row) {
    return !row.isClosed() && row.heads().allMatch(head -> has(lines.apply(row.log()), head));
  }

  /** An honest seat that had met the row has endorsed any final head beyond. */
  private static boolean has(Line line, Head head) {
    return head.number() <= line.finalHead().number() || head.equals(line.at(head.number()));
  }
}
