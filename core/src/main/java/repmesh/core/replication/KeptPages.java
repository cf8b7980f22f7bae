package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.SideRecord;
import repmesh.core.replication.finality.SavedMark;
import repmesh.core.roster.Reporter;
import repmesh.core.table.ByReporter;

/**
 * The pages for which this node has given receipts. No roster says whose keeper or stand-in it has
 * been, and their authors may be gone, so the list is beside the key, where a wipe spares it.
 *
 * <p>It has the marks of those receipts too. Each round of receipts appends the logs that it names,
 * mostly as one hash each, and the file is written anew once it has grown to a few times its size.
 */
public final class KeptPages {
  /** A shorter gap is filled, which costs some pages and keeps the list short. */
  private static final long LEAST_GAP = 128;

  /** Past this, the shortest gap of a log is filled too. */
  private static final int MAX_STRETCHES = 4;

  private static final int USUAL_ROW_BYTES = 48;
  private static final int TIMES_ITS_SIZE = 5;
  private static final int LEAST_BYTES_TO_REWRITE = 64 << 10;

  /** Added to a log's number if its row has only the hashes that follow its last row's mark. */
  private static final int STEPS = Reporter.LIMIT;

  /** The pages of a log from {@code first} to {@code last}. */
  public record Stretch(int log, long first, long last) {}

  private final SideRecord file;
  private final ByReporter<List<Stretch>> byLog = new ByReporter<>();

  /** What may still be appended. A run begins by writing the file anew. */
  private long roomBytes;

  /** Gives {@code marked} each mark that was saved. */
  KeptPages(SideRecord file, BiConsumer<Integer, SavedMark> marked) {
    this.file = file;
    var marks = new TreeMap<Integer, SavedMark>();
    var steps = new TreeMap<Integer, List<Hash>>();
    var in = new ByteReader(Objects.requireNonNullElse(file.load(), new byte[0]));
    while (in.remaining() > 0) {
      int row = in.upTo(2 * STEPS - 1);
      int log = row % STEPS;
      if (row < STEPS) {
        marks.put(log, SavedMark.read(in));
        steps.put(log, new ArrayList<>());
      } else {
        Objects.requireNonNull(steps.get(log)).addAll(in.list(in.remaining(), Hash::read));
      }
      byLog.put(
          log,
          new ArrayList<>(
              in.list(in.remaining(), it -> new Stretch(log, it.number(), it.number()))));
    }
    marks.forEach(
        (log, mark) -> marked.accept(log, mark.after(steps.getOrDefault(log, List.of()))));
  }

  /** By log and number. */
  List<Stretch> stretches() {
    return byLog.values().stream().flatMap(List::stream).toList();
  }

  /** Exactly the highest page with a receipt, or 0. */
  long lastPage(int log) {
    List<Stretch> stretches = byLog.getOrDefault(log, List.of());
    return stretches.isEmpty() ? 0 : stretches.getLast().last;
  }

  /** Has the log's mark saved with the list, until it is final. */
  void addMarkOf(int log) {
    byLog.computeIfAbsent(log, _ -> new ArrayList<>());
  }

  void loadAhead(IntList logs) {
    byLog.loadAhead(logs, it -> it.isEmpty() ? 0 : it.getLast().last);
  }

  void add(int log, long page) {
    List<Stretch> stretches = byLog.computeIfAbsent(log, _ -> new ArrayList<>());
    if (!stretches.isEmpty() && stretches.getLast().last == page - 1) {
      stretches.set(stretches.size() - 1, new Stretch(log, stretches.getLast().first, page));
      return;
    }
    if (stretches.stream().anyMatch(it -> it.first <= page && page <= it.last)) {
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
      file.save(new byte[0], () -> {});
    }
  }

  /**
   * Encodes those logs as they are now, and returns what saves them and then calls back. Saves must
   * begin in the order in which they were prepared.
   *
   * @param stepsOf the hashes since a log's last row, or null if it needs {@code markOf}
   */
  Consumer<Runnable> prepare(
      Collection<Integer> changed,
      IntFunction<SavedMark> markOf,
      IntFunction<@Nullable List<Hash>> stepsOf) {
    var out = new ByteWriter(USUAL_ROW_BYTES * changed.size());
    if (roomBytes <= 0) {
      for (int log : byLog.reporters().toArray()) {
        SavedMark mark = markOf.apply(log);
        if (lastPage(log) == 0 && mark.equals(SavedMark.NONE)) {
          byLog.remove(log);
        } else {
          writeRow(out, log, log, mark::write);
        }
      }
      roomBytes = Math.max(LEAST_BYTES_TO_REWRITE, (TIMES_ITS_SIZE - 1L) * out.size());
      return whenDurable -> file.save(out.toBytes(), whenDurable);
    }
    for (int log : changed) {
      List<Hash> steps = stepsOf.apply(log);
      if (steps == null) {
        writeRow(out, log, log, markOf.apply(log)::write);
      } else {
        writeRow(out, log, STEPS + log, to -> to.list(steps, Hash::write));
      }
    }
    roomBytes -= out.size();
    return whenDurable -> file.append(out.toBytes(), whenDurable);
  }

  private void writeRow(ByteWriter out, int log, int row, Consumer<ByteWriter> mark) {
    out.number(row);
    mark.accept(out);
    out.list(
        byLog.getOrDefault(log, List.of()),
        (stretch, to) -> {
          to.number(stretch.first);
          to.number(stretch.last);
        });
  }
}
