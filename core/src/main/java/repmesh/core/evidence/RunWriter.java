package repmesh.core.evidence;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.function.Consumer;
import repmesh.core.host.RunFiles;
import repmesh.core.log.PackedEntries;

/** Makes a file of what each round adds to the runs. Only {@link #flush} touches the disk. */
final class RunWriter {
  private record Written(long file, long newestMillis) {}

  private final RunFormat format;
  private final RunFiles files;
  private final Consumer<Runnable> afterSync;
  private final PageTable pages;
  private final Deque<Runnable> writes = new ArrayDeque<>();
  private final Deque<Written> written = new ArrayDeque<>();
  private PageList list = new PageList();
  private ByteBuffer packed = ByteBuffer.allocate(0);
  private long file;

  // The pages of the round's file.
  private long firstPage;
  private long untilPage;

  /**
   * @param lastFile of the earlier runs, whose pages are all that the table has yet
   */
  RunWriter(
      RunFormat format,
      RunFiles files,
      Consumer<Runnable> afterSync,
      PageTable pages,
      long lastFile) {
    this.format = format;
    this.files = files;
    this.afterSync = afterSync;
    this.pages = pages;
    file = lastFile;
    untilPage = pages.next();
  }

  /** Each file is dropped once it and all before it have nothing newer than the horizon. */
  void keep(long number, long newestMillis) {
    written.add(new Written(number, newestMillis));
  }

  void filed(int reporter, long number, long stampMillis, int verdicts, PackedEntries entries) {
    list.add(reporter, number, stampMillis, verdicts, entries);
  }

  int listedBytes() {
    return list.bytes();
  }

  void beginRound(PageTable.Dead dead) {
    firstPage = untilPage;
    untilPage = pages.next();
    if (hasFile()) {
      var gone = new BitSet();
      for (long page = firstPage; page < Math.min(untilPage, dead.first() + dead.limit()); page++) {
        gone.set((int) (page - firstPage), dead.has((int) (page - dead.first())));
      }
      long number = ++file;
      PageList listed = list;
      list = new PageList();
      keep(number, pages.newestMillis());
      writes.add(() ->
          files.append(number, format.tagged(number, 0, listed.encode(gone, format.keyOf()))));
    }
  }

  /** Whether the round has any new page. */
  boolean hasFile() {
    return untilPage > firstPage;
  }

  /** Takes each shard's new run in turn. */
  void sealed(int shard, Run run) {
    packed = PackedRun.write(run, pages, firstPage, untilPage, packed);
    if ((shard + 1) % RunFormat.SHARDS_PER_RECORD == 0) {
      byte[] record = new byte[packed.position() + RunFormat.TAG_BYTES];
      packed.get(0, record, 0, packed.position()).clear();
      add(file, (shard + 1) / RunFormat.SHARDS_PER_RECORD, record);
    }
  }

  void flush(long horizonMillis) {
    while (!writes.isEmpty()) {
      writes.remove().run();
    }
    while (!written.isEmpty()
        && (written.element().newestMillis < horizonMillis
            || written.size() > RunLoader.MOST_FILES)) {
      files.dropBefore(written.remove().file + 1);
    }
  }

  /** A repeat may have been dropped for a later page, so the file is whole once that is durable. */
  private void add(long number, int index, byte[] record) {
    byte[] tagged = format.tagged(number, index, record);
    Runnable write = () -> files.append(number, tagged);
    writes.add(index < RunFormat.RECORDS - 1 ? write : () -> afterSync.accept(write));
  }
}
