package repmesh.node.enforce.device;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.Enforcing;
import repmesh.node.config.TextFile;
import repmesh.node.logbook.Logbook;

/**
 * A file with a line for each prefix, in order. It is replaced whole, so a reader never sees half.
 * On a full disk lines still go, and new ones come as far as there is room.
 */
public final class CidrList implements Device {
  private static final Logbook LOG = Logbook.of(CidrList.class);

  /** Each change rewrites the file, and its reader may be slower still. */
  private static final int REST_PER_WORK = 4;

  private static final long LEAST_REST_MILLIS = 100;

  /** A change waits for the reload that is under way, the rest, and its own reload. */
  private static final long MOST_REST_MILLIS = 1_000;

  /** The file that a full disk has just replaced is overwritten next, and may have a reader. */
  private static final long FULL_DISK_REST_MILLIS = 1_000;

  private static final long PATIENCE_MILLIS = 5_000;
  private static final long USUAL_CATCH_UP_MILLIS = 10_000;

  private final Enforcing.ToList target;
  private final ListFile file;
  private final DiskThread disk = new DiskThread();
  private final String before;
  private final String after;
  private final Set<Prefix> listed = new TreeSet<>();

  /** Those of {@link #listed} that the file lacks. */
  private final Set<Prefix> unwritten = new TreeSet<>();

  /** Whether the file may have a line that is to go. */
  private boolean owesRemoval;

  /** Set by the disk's thread, since a write that was overdue may yet succeed. */
  private final AtomicBoolean owesReload = new AtomicBoolean();

  /** The file is lost, and its readers may hold more than the node knows of yet. */
  private boolean isLost;

  private long openedMillis;
  private @Nullable String shortage;
  private boolean dirty;
  private long writeAtMillis;

  public CidrList(Enforcing.ToList target) {
    int place = target.line().indexOf("{}");
    this.target = target;
    this.file = new ListFile(target.file());
    this.before = target.line().substring(0, place);
    this.after = target.line().substring(place + 2);
  }

  @Override
  public void expectStrays() {
    isLost = true;
  }

  @Override
  public void open(long nowMillis) throws IOException {
    isLost = isLost && !exists();
    openedMillis = nowMillis;
    // What is known already stays, or a file that was deleted would come back short.
    if (listed.isEmpty() && !owesRemoval && exists()) {
      try {
        new String(onDisk(() -> Files.readAllBytes(target.file())), UTF_8)
            .lines()
            .forEach(this::inherit);
      } catch (IOException e) {
        throw new IOException(TextFile.failure("read the list", target.file(), e).getMessage(), e);
      }
    }
    dirty = true;
    writeAtMillis = nowMillis;
  }

  @Override
  public void change(List<Prefix> added, List<Prefix> removed, long nowMillis) {
    added.stream().filter(listed::add).forEach(unwritten::add);
    removed.forEach(prefix -> owesRemoval |= listed.remove(prefix));
    removed.forEach(unwritten::remove);
    dirty |= owesRemoval || !unwritten.isEmpty();
  }

  @Override
  public void sweep(Collection<Prefix> wanted) {
    isLost = false;
    owesRemoval |= listed.retainAll(wanted);
    unwritten.retainAll(listed);
    dirty |= owesRemoval;
  }

  @Override
  public boolean canRead() {
    return true;
  }

  @Override
  public Optional<List<Prefix>> read() {
    return isLost ? Optional.empty() : Optional.of(List.copyOf(listed));
  }

  @Override
  public boolean endsLeases() {
    return false;
  }

  @Override
  public long tend(long nowMillis) throws IOException {
    // A reload may hand the file to a device that outlived this machine, and flush that.
    // So may a watcher, but a node that is cut off must enforce its own blocks in the end.
    boolean mayCatchUpSoon = nowMillis - openedMillis < USUAL_CATCH_UP_MILLIS;
    isLost = isLost && (listed.isEmpty() || !target.reload().isEmpty() || mayCatchUpSoon);
    if (isLost) {
      checkFolder();
      return Long.MAX_VALUE;
    }
    if (nowMillis >= writeAtMillis && (dirty || !exists())) {
      long startMillis = Uptime.millis();
      long restMillis = LEAST_REST_MILLIS;
      try {
        write();
      } catch (IOException e) {
        restMillis = FULL_DISK_REST_MILLIS;
        makeDo(e);
      } finally {
        reload();
      }
      dirty = shortage != null;
      long tookMillis = Uptime.millis() - startMillis;
      writeAtMillis =
          nowMillis
              + Math.max(
                  restMillis, tookMillis + Math.min(REST_PER_WORK * tookMillis, MOST_REST_MILLIS));
    }
    return dirty ? writeAtMillis : Long.MAX_VALUE;
  }

  @Override
  public @Nullable String complaint(long nowMillis) {
    return isLost && !listed.isEmpty() && nowMillis - openedMillis > USUAL_CATCH_UP_MILLIS
        ? "the list is new, and is not written until the node has caught up; to have it now, create "
            + target.file()
            + " and restart the node"
        : shortage;
  }

  @Override
  public void close() {}

  private void inherit(String line) {
    int end = line.length() - after.length();
    if (line.startsWith(before) && line.endsWith(after) && before.length() < end) {
      try {
        listed.add(Prefix.parse(line.substring(before.length(), end)));
      } catch (MalformedException _) {
        // The file is the node's alone, so a line that it did not write goes.
      }
    }
  }

  private void write() throws IOException {
    byte[] text = textWithout(Set.of());
    onDisk(() -> {
      file.replace(text);
      return owesReload.getAndSet(true);
    });
    unwritten.clear();
    owesRemoval = false;
    shortage = null;
  }

  private void reload() throws IOException {
    if (owesReload.getAndSet(false) && !target.reload().isEmpty()) {
      try {
        Program.run(target.reload());
      } catch (IOException e) {
        owesReload.set(true);
        throw e;
      }
    }
  }

  /** Takes out what is to go, with no more room than there is. */
  private void makeDo(IOException failure) throws IOException {
    boolean replaces = owesRemoval;
    try {
      if (failure instanceof DiskThread.Overdue || !exists()) {
        throw failure;
      }
      if (replaces) {
        writeWhatFits();
      }
    } catch (IOException _) {
      throw new IOException(explain(failure), failure);
    }
    boolean wasShort = shortage != null;
    shortage = replaces && unwritten.isEmpty() ? null : explain(failure);
    if (shortage != null && !wasShort) {
      LOG.warn("new blocks wait, since the list enforcer {}", shortage);
    }
  }

  private void writeWhatFits() throws IOException {
    long roomBytes = onDisk(file::roomBytes);
    for (Prefix prefix : listed) {
      roomBytes -= unwritten.contains(prefix) ? 0 : line(prefix).length;
    }
    var left = new TreeSet<Prefix>();
    for (Prefix prefix : unwritten) {
      roomBytes -= line(prefix).length;
      if (roomBytes < 0) {
        left.add(prefix);
      }
    }
    byte[] text = textWithout(left);
    onDisk(() -> {
      file.replaceWithoutRoom(text);
      return owesReload.getAndSet(true);
    });
    unwritten.retainAll(left);
    owesRemoval = false;
  }

  private byte[] textWithout(Set<Prefix> left) {
    var text = new ByteArrayOutputStream();
    listed.stream()
        .filter(prefix -> !left.contains(prefix))
        .forEach(prefix -> text.writeBytes(line(prefix)));
    return text.toByteArray();
  }

  private byte[] line(Prefix prefix) {
    return (before + prefix + after + "\n").getBytes(UTF_8);
  }

  /** A wrong path shows at once, even while the file waits. */
  private void checkFolder() throws IOException {
    Path folder = target.file().toAbsolutePath().resolveSibling("");
    try {
      onDisk(() -> {
        folder.getFileSystem().provider().checkAccess(folder, AccessMode.WRITE);
        return true;
      });
    } catch (IOException e) {
      throw new IOException(explain(e), e);
    }
  }

  private boolean exists() throws IOException {
    try {
      return onDisk(() -> Files.exists(target.file()));
    } catch (IOException e) {
      throw new IOException(explain(e), e);
    }
  }

  private <T> T onDisk(Callable<T> job) throws IOException {
    return disk.call(job, PATIENCE_MILLIS);
  }

  private String explain(IOException failure) {
    return String.valueOf(TextFile.failure("write the list", target.file(), failure).getMessage());
  }
}
