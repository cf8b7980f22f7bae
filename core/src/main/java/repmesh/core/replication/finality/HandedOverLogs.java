package repmesh.core.replication.finality;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.membership.Closing;
import repmesh.core.roster.Reporter;

/**
 * What the term's closing lets this node say of each log. Until a line has passed through every
 * head of its row, its next page may be a rival of an acknowledged one. A retired key's log ends
 * with its row.
 */
final class HandedOverLogs {
  private static final Comparator<Head> BY_NUMBER = Comparator.comparingLong(Head::number);

  private static final String STATED_ENDS = "stated-ends";

  private final Disk besideKey;
  private final IntFunction<Line> lines;
  private final IntPredicate isRetired;
  private final Map<Integer, Closing.Row> unsettled = new TreeMap<>();
  private @Nullable Map<Integer, Closing.Row> rows;
  private long closedMillis;

  /** For unsettled rows, the last page of the line that an honest seat has endorsed. */
  private final Map<Integer, Head> vouched = new TreeMap<>();

  /** For each row that awaits its author, the first end that the author has stated since. */
  private final Map<Integer, Long> statedEnds = new TreeMap<>();

  /**
   * @param isRetired whether the term in force has retired the log's key
   */
  HandedOverLogs(Disk besideKey, IntFunction<Line> lines, IntPredicate isRetired) {
    this.besideKey = besideKey;
    this.lines = lines;
    this.isRetired = isRetired;
  }

  void begin(Closing closing) {
    var byLog = new TreeMap<Integer, Closing.Row>();
    closing.rows().forEach(row -> byLog.put(row.log(), row));
    rows = byLog;
    closedMillis = closing.turnMillis();
    vouched.clear();
    statedEnds.clear();
    closing.rows().stream()
        .filter(Closing.Row::awaitsAuthor)
        .forEach(row -> statedEnds.put(row.log(), Long.MAX_VALUE));
    loadStatedEnds();
    unsettled.clear();
    unsettled.putAll(byLog);
    unsettled.values().removeIf(this::isMet);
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

  void heard(Heartbeat heartbeat) {
    int log = heartbeat.reporter();
    long end = heartbeat.head().number();
    // An author that states less than the row has lost its tail.
    if (awaitedAuthor(log)
        && heartbeat.stampMillis() >= closedMillis
        && end >= lastPage(log)
        && end < statedEnds.getOrDefault(log, 0L)) {
      statedEnds.put(log, end);
      saveStatedEnds();
    }
  }

  /** The author may never speak again. */
  private void saveStatedEnds() {
    var out = new ByteWriter();
    out.number(closedMillis);
    statedEnds.forEach((log, end) -> {
      if (end != Long.MAX_VALUE) {
        out.number(log);
        out.number(end);
      }
    });
    besideKey.save(STATED_ENDS, out.toBytes());
    besideKey.syncSoon(() -> {});
  }

  private void loadStatedEnds() {
    byte[] saved = besideKey.load(STATED_ENDS);
    ByteReader in = saved == null ? null : new ByteReader(saved);
    if (in != null && in.number() == closedMillis) {
      while (in.remaining() > 0) {
        statedEnds.replace(Reporter.readNumber(in), in.number());
      }
    }
  }

  /**
   * An honest seat has endorsed that head in this term, so it is no rival of an acknowledged page.
   * Such a seat remembers the way across lost pages, which this one can never be shown.
   */
  void vouchedFor(int log, Head head) {
    Closing.Row row = unsettled(log);
    if (row != null && head.number() <= row.last().number() && has(lines.apply(log), head)) {
      vouched.merge(log, head, BinaryOperator.maxBy(BY_NUMBER));
    }
  }

  boolean awaitedAuthor(int log) {
    return statedEnds.containsKey(log);
  }

  boolean awaitsAuthor(int log) {
    return statedEnds.getOrDefault(log, 0L)
        > Math.max(lastPage(log), lines.apply(log).finalHead().number());
  }

  /** The number of the head that the closing has for the log. */
  long lastPage(int log) {
    return rowOf(log).head().number();
  }

  /** The highest page of its line for which this node may give its word, or null for any. */
  @Nullable Head limit(int log) {
    Closing.Row row = unsettled(log);
    if (row == null && (rows == null || !isRetired.test(log))) {
      return null;
    }
    Line line = lines.apply(log);
    Head last = row == null ? rowOf(log).last() : passed(line, row);
    return Stream.of(line.finalHead(), last, vouched.getOrDefault(log, Head.NONE))
        .max(BY_NUMBER)
        .orElseThrow();
  }

  /**
   * The last listed page before the first that the line lacks. Each seat that consented had its own
   * page of that number listed, so no acknowledged page is a rival of this one.
   */
  private static Head passed(Line line, Closing.Row row) {
    if (!has(line, row.head())) {
      return Head.NONE;
    }
    long lacked =
        row.listed().stream()
            .sorted(BY_NUMBER)
            .filter(it -> !has(line, it))
            .mapToLong(Head::number)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    return row.heads().filter(it -> it.number() < lacked).max(BY_NUMBER).orElse(row.head());
  }

  private Closing.Row rowOf(int log) {
    Closing.Row row = rows == null ? null : rows.get(log);
    return row == null ? new Closing.Row(log, Head.NONE) : row;
  }

  private boolean isMet(Closing.Row row) {
    return !row.isClosed() && row.heads().allMatch(head -> has(lines.apply(row.log()), head));
  }

  /** An honest seat that had met the row has endorsed any final head beyond. */
  private static boolean has(Line line, Head head) {
    return head.number() <= line.finalHead().number() || head.equals(line.at(head.number()));
  }
}
