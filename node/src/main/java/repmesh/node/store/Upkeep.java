package repmesh.node.store;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import repmesh.core.host.Shelf;
import repmesh.core.log.PageIndex;
import repmesh.node.logbook.Logbook;
import repmesh.node.store.Archive.Moved;
import repmesh.node.store.Volumes.Volume;

/** The slow work that changes volumes. Its jobs take turns, a file at a time. */
final class Upkeep {
  private static final Logbook LOG = Logbook.of(Upkeep.class);
  private static final Volume START = new Volume(0, 0);

  /** What opening a file costs, as if it were so many bytes. */
  private static final long SCRUB_OVERHEAD_BYTES = 1 << 20;

  private record VolumeFile(Volume volume, Instant changed, long bytes) {}

  private final Lock turn = new ReentrantLock(true);
  private final StoreFolder store;
  private final JournalFiles files;
  private final Vault vault;
  private final SpooledPages spooled;
  private final Volumes volumes;
  private final ExpiredPages expired;
  private Volume scrubbed;
  private long scrubCreditBytes;

  Upkeep(
      StoreFolder store, JournalFiles files, Vault vault, SpooledPages spooled, Volumes volumes) {
    this.spooled = spooled;
    this.store = store;
    this.files = files;
    this.vault = vault;
    this.volumes = volumes;
    expired = new ExpiredPages(files, vault, volumes);
    // Frequent restarts would otherwise scrub the same few volumes for ever.
    scrubbed = volumes.anyVolume(ThreadLocalRandom.current());
  }

  /** Oldest first, or an old record could outlive the one that replaced it. */
  void emptyJournal() throws IOException {
    turn.lock();
    try {
      for (RecordFile file : files.closed()) {
        vault.empty(file);
        files.delete(file);
      }
    } finally {
      turn.unlock();
    }
  }

  void shelveSpool(Runnable rest) throws IOException {
    turn.lock();
    try {
      spooled.shelve(rest);
    } finally {
      turn.unlock();
    }
  }

  /** {@code keeper} takes no turn, as the archive's disk may hang. */
  void deleteExpired(Supplier<ExpiredPages.Order> order, ExpiredPages.Keeper keeper)
      throws IOException {
    turn.lock();
    try {
      expired.deleteSome(
          order,
          (volume, throughPage) -> {
            long bytes = lengthInTurn(volume);
            boolean isKept;
            turn.unlock();
            try {
              isKept = keeper.keep(volume, throughPage);
            } finally {
              turn.lock();
            }
            return isKept && lengthInTurn(volume) == bytes;
          });
    } finally {
      turn.unlock();
    }
  }

  /** Copies a volume's pages up to that one, or throws. They stay in the vault. */
  synchronized Moved copy(Path folder, Volume volume, long throughPage, int volumePages)
      throws IOException {
    return Archive.copyThrough(volume, throughPage, volumes, openArchive(folder, volumePages));
  }

  /** Goes on round the volumes, for about so many bytes, and deletes old ones of the index. */
  void scrub(long bytes) throws IOException {
    turn.lock();
    try {
      for (scrubCreditBytes += bytes; scrubCreditBytes > 0; ) {
        Volume next = volumes.after(scrubbed);
        scrubbed = next == null ? START : next;
        scrubCreditBytes -= SCRUB_OVERHEAD_BYTES + (next == null ? 0 : volumes.scrub(next));
        if (next != null && isIndex(next) && isOlderThanAnyOutcome(next)) {
          volumes.retire(next);
        }
      }
    } finally {
      turn.unlock();
    }
  }

  /**
   * Moves volumes, the oldest first, while they are from before that time or the vault is too
   * large. The last of a log stays: a restarting author must be told where its log ends.
   *
   * @param firstKept gives the number of the volume from which on a reporter's log stays
   */
  synchronized Moved archive(
      Path folder,
      Instant before,
      long maxBytes,
      int volumePages,
      ToLongBiFunction<Volumes, Integer> firstKept)
      throws IOException {
    Volumes archive = openArchive(folder, volumePages);
    var moved = Moved.NOTHING;
    var keptFrom = new TreeMap<Integer, Long>();
    List<VolumeFile> oldestFirst = volumeFiles();
    long bytes = oldestFirst.stream().mapToLong(VolumeFile::bytes).sum();
    for (VolumeFile file : oldestFirst) {
      Volume volume = file.volume;
      if ((file.changed.isBefore(before) || bytes > maxBytes)
          && volumes.highest(volume.reporter()) > volumes.lastPageOf(volume)
          && (isIndex(volume)
              || volume.number()
                  < keptFrom.computeIfAbsent(
                      volume.reporter(), it -> firstKept.applyAsLong(volumes, it)))) {
        Moved one = move(volume, archive, volumePages);
        bytes -= one.pages() == 0 && !isIndex(volume) ? 0 : file.bytes;
        moved = moved.plus(one);
      }
    }
    if (bytes > maxBytes) {
      LOG.warn(
          "the vault has {} MiB that cannot be archived yet. Raise max_vault_gib", bytes >> 20);
    }
    return moved;
  }

  private Volumes openArchive(Path folder, int volumePages) throws IOException {
    // An archive of two formats could not be read.
    var _ = StoreFolder.allIn(folder, store.drive());
    StoreFolder target = StoreFolder.make(folder, store.mark(), store.drive());
    if (Files.isSameFile(target.root(), store.root())) {
      throw new IOException("it is the data folder under another name");
    }
    target.stateVolumePages(store.volumePages(Shelf.VOLUME_PAGES));
    return new Volumes(target, volumePages);
  }

  /** The index follows from the pages, so it needs no copy. */
  private static boolean isIndex(Volume volume) {
    return volume.reporter() >= PageIndex.FIRST_SHELF;
  }

  private boolean isOlderThanAnyOutcome(Volume volume) {
    long changedMillis = volumes.pathOf(volume).toFile().lastModified();
    return changedMillis > 0
        && changedMillis < Instant.now().minus(Duration.ofDays(PageIndex.KEPT_DAYS)).toEpochMilli();
  }

  private List<VolumeFile> volumeFiles() {
    var found = new ArrayList<VolumeFile>();
    for (Volume volume = START; (volume = volumes.after(volume)) != null; ) {
      File file = volumes.pathOf(volume).toFile();
      long changedMillis = file.lastModified();
      // It may just have been renamed, and must not then pass for old.
      if (file.exists()) {
        found.add(new VolumeFile(volume, Instant.ofEpochMilli(changedMillis), file.length()));
      }
    }
    found.sort(Comparator.comparing(VolumeFile::changed));
    return found;
  }

  /**
   * One with a gap stays, since all the pages of an archived volume count as held. The copy takes
   * no turn, as the archive's disk may hang. So one that has grown meanwhile stays too.
   */
  private Moved move(Volume volume, Volumes archive, int volumePages) throws IOException {
    long bytes = lengthInTurn(volume);
    var copied = Moved.NOTHING;
    if (!isIndex(volume)) {
      if (!volumes.isWhole(volume)
          || volumes.firstPageOf(volume) <= volumes.expiredThrough(volume.reporter())) {
        return Moved.NOTHING;
      }
      copied = Archive.copy(volume, volumes.lastPageOf(volume), volumes, archive);
      if (copied.pages() < volumePages && !volumes.isArchived(volume)) {
        return Moved.NOTHING;
      }
    }
    turn.lock();
    try {
      if (lengthInTurn(volume) != bytes) {
        return Moved.NOTHING;
      }
      volumes.retire(volume);
      return copied;
    } finally {
      turn.unlock();
    }
  }

  /** Within another's turn, a file can have pages that no read shows yet. */
  private long lengthInTurn(Volume volume) {
    turn.lock();
    try {
      return volumes.pathOf(volume).toFile().length();
    } finally {
      turn.unlock();
    }
  }
}
