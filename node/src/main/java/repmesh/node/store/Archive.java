package repmesh.node.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.Page;
import repmesh.node.store.Volumes.Volume;

/** Reads an operator's folder of old pages. Any number of nodes may have archived into it. */
public final class Archive {
  private static final int STEP_BYTES = 2 << 20;

  /** What one run of {@link FileDisk#archive} moved. */
  public record Moved(long pages, long bytes) {
    static final Moved NOTHING = new Moved(0, 0);

    Moved plus(Moved other) {
      return new Moved(pages + other.pages, bytes + other.bytes);
    }
  }

  private final List<Volumes> sources = new ArrayList<>();

  Archive(Path folder, int volumePages) throws IOException {

    for (StoreFolder store : StoreFolder.allIn(folder, new Drive())) {
      sources.add(Volumes.toRead(store, store.volumePages(volumePages)));
    }
    if (sources.isEmpty()) {
      throw new IOException(folder + " is no archive. Name the folder that was archived to.");
    }
  }

  public static Archive open(Path folder) throws IOException {
    return new Archive(folder, Sizes.REAL.volumePages());
  }

  /** The lowest page number held that is at least {@code from}, or 0. */
  long ceiling(int reporter, long from) {
    return sources.stream()
        .mapToLong(source -> source.ceiling(reporter, Math.max(from, 1)))
        .filter(number -> number != 0)
        .min()
        .orElse(0);
  }

  /** Throws if those pages, which could not be read, were archived here. */
  void requireNeverHeld(int reporter, long first, long last) throws IOException {
    for (Volumes source : sources) {
      Optional<Path> volume = source.fullVolumeWith(reporter, first, last);
      if (volume.isPresent()) {
        throw new IOException(
            volume.get()
                + " is damaged or cannot be read, so entries are missing. Use another node's archive");
      }
    }
  }

  /** Whether any page of that log can be read. */
  public boolean holds(int reporter) {
    return ceiling(reporter, 1) != 0;
  }

  /** Throws {@link MalformedException} if two nodes have archived different pages. */
  byte @Nullable [] get(int reporter, long number) {
    byte[] found = null;
    for (Volumes source : sources) {
      byte[] page = source.get(reporter, number);
      ByteReader.require(
          found == null || page == null || isSamePage(found, page),
          "two nodes have archived different pages under that number");
      found = found == null ? page : found;
    }
    return found;
  }

  /** The same, decoded. */
  @Nullable Page page(int reporter, long number) {
    byte[] bytes = get(reporter, number);
    return bytes == null ? null : StoreFormat.read(bytes);
  }

  /** Whoever has the key can sign one page twice. */
  private static boolean isSamePage(byte[] one, byte[] other) {
    return Arrays.equals(one, other)
        || StoreFormat.read(one).head().equals(StoreFormat.read(other).head());
  }

  /** Copies as {@link #copy} does, and throws unless the archive then has each of those pages. */
  static Moved copyThrough(Volume volume, long lastPage, Volumes from, Volumes to)
      throws IOException {
    Moved moved = copy(volume, lastPage, from, to);
    int log = volume.reporter();
    for (long number = from.firstPageOf(volume); number <= lastPage; number++) {
      byte[] page = from.get(log, number);
      byte[] archived = page == null ? null : to.get(log, number);
      if (page != null && (archived == null || !isSamePage(page, archived))) {
        throw new IOException(to.pathOf(volume) + " has another page " + number);
      }
    }
    // A page that could not be read just now has passed for a missing one.
    if (from.failure() != null) {
      throw new IOException(from.failure());
    }
    return moved;
  }

  /**
   * Copies the undamaged pages of a volume up to that one, durably. What the archive has stays as
   * it is. Counts the pages that it now has just as the volume does.
   */
  static Moved copy(Volume volume, long lastPage, Volumes from, Volumes to) throws IOException {
    var copy = new Copy(volume, to);
    for (long number = from.firstPageOf(volume); number <= lastPage; number++) {
      byte[] page = from.get(volume.reporter(), number);
      if (page != null) {
        copy.add(new StoredRecord(RecordLabel.page(volume.reporter(), number), page));
      }
    }
    Moved moved = copy.finish();
    // After a failed sync the kernel may show pages that it will never write. A scrub asks the
    // disk.
    to.scrub(volume);
    if (to.failure() != null
        || copy.numbers.longStream().anyMatch(it -> to.ceiling(volume.reporter(), it) != it)) {
      throw new IOException(to.pathOf(volume) + " does not give back what was written");
    }
    to.syncName(volume);
    return moved;
  }

  private static final class Copy {
    private final Volume volume;
    private final Volumes to;
    private final List<StoredRecord> step = new ArrayList<>();
    private final LongList numbers = new LongArrayList();
    private long stepBytes;
    private Moved moved = Moved.NOTHING;

    Copy(Volume volume, Volumes to) {
      this.volume = volume;
      this.to = to;
    }

    void add(StoredRecord page) throws IOException {
      numbers.add(page.label().number());
      byte[] archived = to.get(volume.reporter(), page.label().number());
      if (archived != null) {
        if (Arrays.equals(archived, page.content())) {
          moved = moved.plus(new Moved(1, archived.length));
        }
        return;
      }
      step.add(page);
      stepBytes += page.content().length;
      if (stepBytes > STEP_BYTES) {
        finish();
      }
    }

    Moved finish() throws IOException {
      // With nothing to add too: a run that was killed may have written pages and not synced them.
      to.add(volume, step);
      moved = moved.plus(new Moved(step.size(), stepBytes));
      step.clear();
      stepBytes = 0;
      return moved;
    }
  }
}
