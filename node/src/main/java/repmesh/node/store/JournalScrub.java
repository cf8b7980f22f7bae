package repmesh.node.store;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Reads the journal back. A quiet node has all that it stored since its start in there. */
final class JournalScrub {
  /** The journal is far smaller than the vault, so it gets this part of what that may read. */
  private static final int SHARE_DIVISOR = 4;

  private final Journal journal;
  private final WatchedReads reads;
  private final KernelPageCache cache;
  private long creditBytes;

  JournalScrub(Journal journal, WatchedReads reads, KernelPageCache cache) {
    this.journal = journal;
    this.reads = reads;
    this.cache = cache;
  }

  /** Checks every record once enough bytes have been granted, or at once after a read error. */
  void run(long bytes) {
    creditBytes = Math.min(creditBytes, 0) + bytes / SHARE_DIVISOR;
    if (creditBytes <= 0 && journal.readFailure() == null) {
      return;
    }
    Map<RecordLabel, Journal.Place> places = journal.durablePlaces();
    List<RecordFile> files = places.values().stream().map(Journal.Place::file).distinct().toList();
    try {
      for (RecordFile file : files) {
        creditBytes -= file.end();
        LongSet sound = soundOffsetsIn(file);
        places.forEach((label, place) -> {
          if (place.file() == file && !sound.contains(place.offset())) {
            journal.dropDamaged(label, place);
          }
        });
      }
      journal.wasReadThrough();
    } catch (IOException e) {
      journal.couldNotRead(e);
    }
  }

  private LongSet soundOffsetsIn(RecordFile file) throws IOException {
    cache.evict(file.path());
    return reads.run(progress -> {
      var offsets = new LongOpenHashSet();
      file.scan((_, offset) -> {
        progress.run();
        offsets.add(offset);
      });
      return offsets;
    });
  }
}
