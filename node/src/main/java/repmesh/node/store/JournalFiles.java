package repmesh.node.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The journal's files: one that grows, and closed ones that wait to be emptied. */
final class JournalFiles implements AutoCloseable {
  private static final String FOLDER = "journal";
  private static final String SUFFIX = ".journal";

  record Place(RecordFile file, long offset) {}

  private record Identity(Path path, @Nullable Object inode) {
    static Identity of(Path path) throws IOException {
      return new Identity(path, Files.readAttributes(path, BasicFileAttributes.class).fileKey());
    }

    boolean isGone() throws IOException {
      try {
        return !equals(of(path));
      } catch (NoSuchFileException _) {
        return true;
      }
    }
  }

  /** What this process takes to be on the disk is not, so only a new start can go on. */
  static final class GoneException extends IOException {
    private static final long serialVersionUID = 1;

    GoneException(Path path) {
      super(path + " has been deleted or replaced under the running node. Restart the node.");
    }
  }

  private final StoreFolder store;
  private final Path folder;
  private final Queue<RecordFile> closed = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean closesSoon = new AtomicBoolean();
  private long lastNumber;
  private @Nullable RecordFile growing;
  private long end;

  /** Which file the growing one is. A deleted file still takes writes and syncs. */
  private volatile @Nullable Identity growingIdentity;

  JournalFiles(StoreFolder store) throws IOException {
    this.store = store;
    folder = store.makeFolder(store.root().resolve(FOLDER));
    for (long number : numbersIn(store)) {
      RecordFile file = store.open(pathOf(store, number), READ, WRITE);
      closed.add(file);
      lastNumber = number;
      // A killed process leaves records that can be read but are not yet durable.
      file.sync();
    }
    store.drive().syncFolder(folder);
  }

  static NavigableSet<Long> numbersIn(StoreFolder store) throws IOException {
    return StoreFolder.numbered(StoreFolder.names(store.root().resolve(FOLDER)), SUFFIX);
  }

  static Path pathOf(StoreFolder store, long number) {
    return store.root().resolve(FOLDER).resolve(number + SUFFIX);
  }

  /** Oldest first. Safe on any thread. */
  List<RecordFile> closed() {
    return List.copyOf(closed);
  }

  /**
   * Makes items durable, and returns where they start. A file that failed once is never written or
   * synced again: a second sync can report success for data that the first one lost.
   */
  Place append(List<StoredRecord> items) throws IOException {
    if (growing == null) {
      growing = store.open(pathOf(store, ++lastNumber), CREATE_NEW, READ, WRITE);
    }
    var start = new Place(growing, end);
    try {
      long newEnd = growing.write(items, end);
      growing.sync();
      if (end == 0) {
        store.drive().syncFolder(folder);
        growingIdentity = Identity.of(growing.path());
      }
      requireGrowingInPlace();
      end = newEnd;
      return start;
    } catch (IOException e) {
      growing.cutBack(end);
      closeGrowing();
      throw e;
    }
  }

  /** Safe on any thread. */
  void requireGrowingInPlace() throws IOException {
    Identity identity = growingIdentity;
    if (identity != null && identity.isGone() && identity.equals(growingIdentity)) {
      throw new GoneException(identity.path);
    }
  }

  /** The next commit is the growing file's last. Safe on any thread. */
  void closeSoon() {
    closesSoon.set(true);
  }

  /** Closes the growing file if it has reached that size. */
  void closeAt(long bytes) {
    if (closesSoon.getAndSet(false) || end >= bytes) {
      closeGrowing();
    }
  }

  /** Durably, or its old values could come back after a crash. Safe on any thread. */
  void delete(RecordFile emptied) throws IOException {

    Files.deleteIfExists(emptied.path());
    store.drive().syncFolder(folder);
    closed.remove(emptied);
    emptied.close();
  }

  @Override
  public void close() {
    closeGrowing();
    closed.forEach(RecordFile::close);
  }

  private void closeGrowing() {
    growingIdentity = null;
    if (growing != null && end == 0 && growing.path().toFile().delete()) {
      growing.close();
    } else if (growing != null) {
      closed.add(growing);
    }
    growing = null;
    end = 0;
  }
}
