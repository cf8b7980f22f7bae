package repmesh.node.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import repmesh.node.logbook.Logbook;
import repmesh.node.store.WatchedReads.HungException;

/** What the names in one log's folder say about its volumes. {@link Volumes} guards it. */
final class LogFolder {
  private static final Logbook LOG = Logbook.of(LogFolder.class);
  private static final String PART = ".part";
  private static final String FULL = ".full";
  private static final String EXPIRED = ".expired";
  private static final Pattern ARCHIVED =
      Pattern.compile("([1-9][0-9]{0,14})-([1-9][0-9]{0,14})\\.archived");

  final Path path;
  final Runs present = new Runs();
  final Runs full = new Runs();
  final Runs archived = new Runs();

  /** No page up to this one counts as missing. */
  long expiredThrough;

  /** The volume from which this process last erased expired pages, which is no loss. */
  long lastErased;

  /** The volume whose name this process last made durable. */
  long lastNamed;

  /** A rename can hang, and outlive its caller. {@code isDone} is false if it has failed. */
  private record Renaming(long volume, CompletableFuture<Boolean> isDone) {}

  private @Nullable Renaming renaming;

  LogFolder(Path path) {
    this.path = path;
  }

  static LogFolder read(Path path) throws IOException {
    var log = new LogFolder(path);
    List<String> names = StoreFolder.names(path);
    for (long volume : StoreFolder.numbered(names, PART).tailSet(1L)) {
      log.present.add(volume, volume);
    }
    for (long volume : StoreFolder.numbered(names, FULL).tailSet(1L)) {
      log.present.add(volume, volume);
      log.full.add(volume, volume);
    }
    log.expiredThrough = StoreFolder.numbered(names, EXPIRED).stream().reduce(0L, Math::max);
    for (String name : names) {
      Matcher run = ARCHIVED.matcher(name);
      if (run.matches() && Long.parseLong(run.group(1)) <= Long.parseLong(run.group(2))) {
        log.archived.add(Long.parseLong(run.group(1)), Long.parseLong(run.group(2)));
      }
    }
    return log;
  }

  /** The volumes that have a file, even one without a page. */
  NavigableSet<Long> onDisk() throws IOException {
    List<String> names = StoreFolder.names(path);
    var volumes = new TreeSet<>(StoreFolder.numbered(names, PART));
    volumes.addAll(StoreFolder.numbered(names, FULL));
    return volumes;
  }

  /** Throws {@link HungException} while nobody can know which name the volume has. */
  Path pathOf(long volume) {
    settle();
    if (renaming != null && renaming.volume == volume) {
      throw new HungException();
    }
    return path.resolve(volume + (full.contains(volume) ? FULL : PART));
  }

  /** The first volume from this one on that is neither full nor archived. */
  long firstUnsettled(long from) {
    settle();
    long volume = from;
    for (long next; (next = archived.firstMissing(full.firstMissing(volume))) != volume; ) {
      volume = next;
    }
    return volume;
  }

  /** In the vault the name is a hint that saves reading the file, so it need not be durable. */
  void setFull(long volume, boolean isFull, Drive drive, WatchedReads reads) {
    if (isRenaming() || full.contains(volume) == isFull) {
      return;
    }
    Path old = pathOf(volume);
    Path next = path.resolve(volume + (isFull ? FULL : PART));
    var isTaken = new AtomicBoolean();
    var isDone = new CompletableFuture<Boolean>();
    renaming = new Renaming(volume, isDone);
    try {
      reads.run(_ -> !isTaken.getAndSet(true) && isDone.complete(rename(old, next, drive)));
    } catch (IOException | HungException _) {
      // One that has not begun by now never will.
      if (!isTaken.getAndSet(true)) {
        isDone.complete(false);
      }
    }
    settle();
  }

  private static boolean rename(Path old, Path next, Drive drive) {
    try {
      if (Files.exists(old)) {
        drive.rename(old, next);
      }
      return true;
    } catch (IOException e) {
      LOG.warn("cannot rename {}: {}", old, e.toString());
      return false;
    }
  }

  private boolean isRenaming() {
    settle();
    return renaming != null;
  }

  /** Takes note of a rename that has ended. */
  private void settle() {
    Renaming last = renaming;
    if (last == null || !last.isDone.isDone()) {
      return;
    }
    renaming = null;
    if (!last.isDone.join()) {
      return;
    }
    if (full.contains(last.volume)) {
      if (last.volume != lastErased) {
        LOG.warn("{} has lost pages; they count as missing", pathOf(last.volume));
      }
      full.remove(last.volume);
    } else {
      full.add(last.volume, last.volume);
    }
  }

  /** Leaves an empty file whose name says so, in place of the one for the run just before. */
  void markArchived(long volume, Drive drive) throws IOException {
    if (archived.contains(volume)) {
      return;
    }
    long first = archived.contains(volume - 1) ? archived.firstOfRun(volume - 1) : volume;
    Files.write(markerOf(first, volume), new byte[0]);
    drive.syncFolder(path);
    Files.deleteIfExists(markerOf(first, volume - 1));
  }

  /** Leaves an empty file whose name says so, in place of the earlier ones. */
  void markExpired(long page, Drive drive) throws IOException {
    Files.write(path.resolve(page + EXPIRED), new byte[0]);
    drive.syncFolder(path);
    for (long earlier : StoreFolder.numbered(StoreFolder.names(path), EXPIRED).headSet(page)) {
      Files.deleteIfExists(path.resolve(earlier + EXPIRED));
    }
  }

  private Path markerOf(long first, long last) {
    return path.resolve(first + "-" + last + ".archived");
  }
}
