package repmesh.node.store;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.node.store.Volumes.Volume;

/** Reads the vault's pages from the spool, and moves them to their volumes. */
final class SpooledPages {
  /** The most that is held in memory while they are moved. */
  private static final int STEP_BYTES = 2 << 20;

  private final FileSpool spool;
  private final KeptRecords kept;
  private final Journal journal;
  private final Volumes volumes;
  private volatile @Nullable String readFailure;

  SpooledPages(FileSpool spool, Journal journal, Volumes volumes) {
    this.spool = spool;
    this.kept = spool.kept();
    this.journal = journal;
    this.volumes = volumes;
  }

  /** Why a page that is held could not be given, or null. */
  @Nullable String readFailure() {
    return readFailure;
  }

  byte @Nullable [] get(int reporter, long number) throws IOException {
    SpoolRecord record = kept.get(reporter, number);
    if (record == null) {
      return null;
    }
    byte[] content = record.content;
    try {
      content = content != null ? content : read(record);
    } catch (IOException e) {
      couldNotRead(e);
      throw e;
    }
    return pageOrDrop(record, content);
  }

  /**
   * Moves all that have been put so far, and then lets their segments go. It rests after each log.
   */
  void shelve(Runnable rest) throws IOException {
    Map<Long, Long> segments = kept.neededSegments();
    journal.awaitDurable();
    var open = new TreeMap<Long, RecordFile>();
    IOException unread = null;
    try {
      for (int log : kept.logs()) {
        try {
          shelve(log, open);
          rest.run();
        } catch (RecordFile.UnreadableException e) {
          unread = e;
        }
      }
    } finally {
      open.values().forEach(RecordFile::close);
    }
    if (unread != null) {
      couldNotRead(unread);
      throw unread;
    }
    readFailure = null;
    // A page that was left out may have been replaced by one that still waits in the journal.
    journal.awaitDurable();
    spool.shelved(segments);
  }

  private void shelve(int log, Map<Long, RecordFile> open) throws IOException {
    var pages = new ArrayList<StoredRecord>();
    var records = new ArrayList<SpoolRecord>();
    long bytes = 0;
    for (SpoolRecord record : kept.of(log)) {
      if (bytes > STEP_BYTES
          || (!records.isEmpty() && !volumeOf(record).equals(volumeOf(records.getFirst())))) {
        move(records, pages);
        bytes = 0;
      }
      byte[] content = record.content;
      byte[] page = pageOrDrop(record, content != null ? content : read(record, open));
      if (page != null) {
        records.add(record);
        pages.add(new StoredRecord(RecordLabel.page(log, record.number), page));
        bytes += page.length;
      }
    }
    move(records, pages);
  }

  private void move(List<SpoolRecord> records, List<StoredRecord> pages) throws IOException {
    if (!records.isEmpty()) {
      volumes.add(volumeOf(records.getFirst()), pages);
      kept.remove(records);
      records.clear();
      pages.clear();
    }
  }

  private byte @Nullable [] pageOrDrop(SpoolRecord record, byte @Nullable [] content) {
    if (content == null) {
      kept.remove(List.of(record));
      return null;
    }
    return record.pageIn(content);
  }

  private byte @Nullable [] read(SpoolRecord record) throws IOException {
    try {
      return spool.files().read(record.segment, record.offset, record.label()).orElse(null);
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  private byte @Nullable [] read(SpoolRecord record, Map<Long, RecordFile> open)
      throws IOException {
    RecordFile file = open.get(record.segment);
    try {
      file = file != null ? file : spool.files().open(record.segment);
    } catch (NoSuchFileException _) {
      return null;
    }
    open.put(record.segment, file);
    return file.read(record.offset, record.label());
  }

  private void couldNotRead(IOException cause) {
    readFailure = String.valueOf(cause.getMessage());
  }

  private Volume volumeOf(SpoolRecord record) {
    return volumes.volumeOf(record.reporter, record.number);
  }
}
