package repmesh.core.replication;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.SideRecord;
import repmesh.core.replication.finality.SavedMark;
import repmesh.core.roster.Reporter;

/**
 * The pages for which this node has given receipts. No roster says whose keeper or stand-in it has
 * been, and their authors may be gone, so the list is beside the key, where a wipe spares it.
 */
public final class KeptPages {
  /** A shorter gap is filled, which costs some pages and keeps the list short. */
  private static final long LEAST_GAP = 128;

  /** Past this, the shortest gap of a log is filled too. */
  private static final int MAX_STRETCHES = 4;

  /** The pages of a log from {@code first} to {@code last}. */
  public record Stretch(int log, long first, long last) {}

  private final SideRecord file;
  private final Map<Integer, List<Stretch>> byLog;

  /** Gives {@code marked} each mark that was saved. */
  KeptPages(SideRecord file, BiConsumer<Integer, SavedMark> marked) {
    this.file = file;
    byLog = read(Objects.requireNonNullElse(file.load(), new byte[0]), marked);
  }

  static Map<Integer, List<Stretch>> read(byte[] saved, BiConsumer<Integer, SavedMark> marked) {
    var byLog = new TreeMap<Integer, List<Stretch>>();
    var in = new ByteReader(saved);
    while (in.remaining() > 0) {
      int log = Reporter.readNumber(in);
      marked.accept(log, SavedMark.read(in));
      byLog.put(
          log,
          new ArrayList<>(
              in.list(in.remaining(), it -> new Stretch(log, it.number(), it.number()))));
    }
    return byLog;
  }

  List<Stretch> stretches() {
    return byLog.values().stream().flatMap(List::stream).toList();
  }

  /** Exactly the highest page with a receipt, or 0. */
  long lastPage(int log) {
    List<Stretch> stretches = byLog.getOrDefault(log, List.of());
    return stretches.isEmpty() ? 0 : stretches.getLast().last;
  }

  private boolean has(int log, long page) {
    return byLog.getOrDefault(log, List.of()).stream()
        .anyMatch(it -> it.first <= page && page <= it.last);
  }

  /** Has the log's mark saved with the list, until it is final. */
  void addMarkOf(int log) {
    byLog.computeIfAbsent(log, _ -> new ArrayList<>());
  }

  void add(int log, long page) {
    if (has(log, page)) {
      return;
    }
    List<Stretch> stretches = byLog.computeIfAbsent(log, _ -> new ArrayList<>());
    if (stretches.size() == 1 && stretches.getFirst().last == page - 1) {
      stretches.set(0, new Stretch(log, stretches.getFirst().first, page));
      return;
    }
    stretches.add(new Stretch(log, page, page));
    stretches.sort(Comparator.comparingLong(Stretch::first));
    ToLongFunction<Integer> gapBefore = i -> stretches.get(i).first - stretches.get(i - 1).last;
    while (true) {
      List<Integer> gaps =
          IntStream.range(1, stretches.size())
              .boxed()
              .sorted(Comparator.comparingLong(gapBefore))
              .toList();
      if (gaps.isEmpty()
          || (gapBefore.applyAsLong(gaps.getFirst()) >= LEAST_GAP && gaps.size() < MAX_STRETCHES)) {
        return;
      }
      int nearest = gaps.getFirst();
      long last = stretches.remove(nearest).last;
      stretches.set(nearest - 1, new Stretch(log, stretches.get(nearest - 1).first, last));
    }
  }

  void saveIfMissing() {
    if (file.load() == null) {
      save(encode(_ -> SavedMark.NONE), () -> {});
    }
  }

  void save(byte[] encoded, Runnable whenDurable) {
    file.save(encoded, whenDurable);
  }

  byte[] encode(IntFunction<SavedMark> markOf) {
    var out = new ByteWriter();
    for (var logs = byLog.entrySet().iterator(); logs.hasNext(); ) {
      Map.Entry<Integer, List<Stretch>> log = logs.next();
      SavedMark mark = markOf.apply(log.getKey());
      if (log.getValue().isEmpty() && mark.equals(SavedMark.NONE)) {
        logs.remove();
        continue;
      }
      out.number(log.getKey());
      mark.write(out);
      out.list(
          log.getValue(),
          (stretch, to) -> {
            to.number(stretch.first);
            to.number(stretch.last);
          });
    }
    return out.toBytes();
  }
}
