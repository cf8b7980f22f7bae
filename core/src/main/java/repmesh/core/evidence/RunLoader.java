package repmesh.core.evidence;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import repmesh.core.host.RunFiles;
import repmesh.core.host.Worker;
import repmesh.core.log.EvidenceBudget;

/**
 * Fills an empty store from the files of earlier runs, a few shards of all files at a time. A file
 * counts whole or not at all, and the pages of one that does not are heard again like any other.
 */
final class RunLoader {
  /** The horizon can stand still for days. */
  static final int MOST_FILES = 128;

  private static final class Source {
    final long file;
    final byte[] list;
    final long firstPage;
    long untilPage;
    boolean isSound = true;

    Source(long file, byte[] list, long firstPage) {
      this.file = file;
      this.list = list;
      this.firstPage = firstPage;
    }
  }

  /** One reporter's pages that were loaded. */
  private static final class Stretches {
    /** The first page of each, and its last. */
    final NavigableMap<Long, long[]> byFirst = new TreeMap<>();

    /** The last page of the highest, where most questions end. */
    long[] top = {-1};

    long firstMissing(long number) {
      Map.Entry<Long, long[]> below = number > top[0] ? null : byFirst.floorEntry(number);
      return below == null ? number : Math.max(number, below.getValue()[0] + 1);
    }

    /** False if another file had it too. */
    boolean add(long number) {
      if (number == top[0] + 1 && !byFirst.isEmpty()) {
        top[0] = number;
        return true;
      }
      Map.Entry<Long, long[]> below = byFirst.floorEntry(number);
      if (below == null || below.getValue()[0] < number - 1) {
        long[] last = {number};
        byFirst.put(number, last);
        top = number > top[0] ? last : top;
      } else if (below.getValue()[0] == number - 1) {
        below.getValue()[0] = number;
      } else {
        return false;
      }
      return true;
    }
  }

  private final PageTable pages;
  private final Sealer sealer;
  private final Retention retention;
  private final Worker worker;

  private final Int2ObjectMap<Stretches> loaded = new Int2ObjectOpenHashMap<>();
  private final Run merged = new Run();

  RunLoader(PageTable pages, Sealer sealer, Retention retention, Worker worker) {
    this.worker = worker;
    this.pages = pages;
    this.sealer = sealer;
    this.retention = retention;
  }

  /** That page if it was not loaded, or else a later one. All before that were. */
  long firstMissing(int reporter, long number) {
    Stretches stretches = loaded.get(reporter);
    return stretches == null ? number : stretches.firstMissing(number);
  }

  /** Returns the writer of the next files. */
  RunWriter load(
      RunFormat format,
      RunFiles files,
      Consumer<Runnable> afterSync,
      BooleanSupplier isFull,
      EvidenceStore.Confirmations confirmations) {
    List<Long> numbers = files.earlier();
    var sources = new ArrayList<Source>();
    for (long file : numbers.subList(Math.max(0, numbers.size() - MOST_FILES), numbers.size())) {
      byte[] list = pages.size() < EvidenceBudget.MOST_PAGES ? files.read(file, 0) : null;
      if (list != null && format.isSound(file, 0, list)) {
        var source = new Source(file, list, pages.next());
        PageList.read(
            list,
            format.keyOf(),
            false,
            (reporter, _, stampMillis, _, _, isKept) -> {
              var _ = pages.add(reporter, isKept ? stampMillis : NEVER);
            });
        source.untilPage = pages.next();
        sources.add(source);
      }
    }
    // The worker merges one record of each file while the next are read and checked.
    for (int index = 1; index < RunFormat.RECORDS && !sources.isEmpty(); index++) {
      var parts = new ArrayList<PackedRun>();
      for (Source source : sources) {
        byte[] record = source.isSound ? files.read(source.file, index) : null;
        source.isSound = format.isSound(source.file, index, record);
        if (record != null && source.isSound) {
          parts.add(new PackedRun(record, source.firstPage));
        }
      }
      worker.finish();
      if (isFull.getAsBoolean()) {
        sources.forEach(source -> source.isSound = false);
        break;
      }
      for (int i = 0; i < RunFormat.SHARDS_PER_RECORD; i++) {
        int shard = (index - 1) * RunFormat.SHARDS_PER_RECORD + i;
        worker.submit(() -> {
          PackedRun.mergeNext(parts, merged);
          sealer.fill(shard, merged);
        });
      }
      worker.begin();
    }
    worker.finish();
    var writer =
        new RunWriter(format, files, afterSync, pages, numbers.isEmpty() ? 0 : numbers.getLast());
    for (Source source : sources) {
      if (source.isSound) {
        writer.keep(source.file, admit(source, format, confirmations));
      } else {
        pages.strike(source.firstPage, source.untilPage);
      }
    }
    return writer;
  }

  /** Returns the newest stamp. */
  private long admit(Source source, RunFormat format, EvidenceStore.Confirmations confirmations) {
    long[] newestMillis = {NEVER};
    PageList.read(
        source.list,
        format.keyOf(),
        true,
        (reporter, number, stampMillis, verdicts, entries, isKept) -> {
          if (isKept && loaded.computeIfAbsent(reporter, _ -> new Stretches()).add(number)) {
            newestMillis[0] = Math.max(newestMillis[0], stampMillis);
            retention.add(reporter, stampMillis, verdicts);
            if (!entries.isEmpty()) {
              confirmations.heard(reporter, stampMillis, entries);
            }
          }
        });
    return newestMillis[0];
  }
}
