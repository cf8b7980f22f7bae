package repmesh.core.certification;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.host.Timing;

/** A list on the disk, in as many values as it takes. A longer one is saved less often. */
public final class SavedList {
  /** Half of what a disk takes as one value. Only a list that fits is replaced atomically. */
  private static final int PART_BYTES = 32 << 20;

  private static final int BYTES_PER_MILLI = 16;
  private static final long LONGEST_PAUSE_MILLIS = 3 * Timing.PROMISE_MILLIS;

  private final Disk disk;
  private final String name;
  private final List<byte[]> saved = new ArrayList<>();
  private long dueUptimeMillis;

  public SavedList(Disk disk, String name) {
    this.disk = disk;
    this.name = name;
    for (byte[] part; (part = disk.load(nameOf(saved.size()))) != null; ) {
      saved.add(part);
    }
  }

  public void load(Consumer<ByteReader> readOne) {
    for (byte[] part : saved) {
      for (var in = new ByteReader(part); in.remaining() > 0; ) {
        readOne.accept(in);
      }
    }
  }

  public void saveIfDue(long uptimeMillis, Supplier<Stream<Consumer<ByteWriter>>> items) {
    if (uptimeMillis >= dueUptimeMillis) {
      save(items.get());
      long bytes = saved.stream().mapToLong(part -> part.length).sum();
      dueUptimeMillis =
          uptimeMillis
              + Math.clamp(bytes / BYTES_PER_MILLI, Turns.TURN_MILLIS, LONGEST_PAUSE_MILLIS);
    }
  }

  void save(Stream<Consumer<ByteWriter>> items) {
    if (disk.failure() != null) {
      return;
    }
    Iterator<Consumer<ByteWriter>> left = items.iterator();
    for (int part = 0; left.hasNext() || part < saved.size(); part++) {
      var out = new ByteWriter();
      while (left.hasNext() && out.size() < PART_BYTES) {
        left.next().accept(out);
      }
      if (part == saved.size()) {
        saved.add(new byte[0]);
      }
      byte[] next = out.toBytes();
      if (!Arrays.equals(next, saved.set(part, next))) {
        disk.save(nameOf(part), next);
        disk.syncWithin(Timing.SPREAD_MILLIS, () -> {});
      }
    }
  }

  private String nameOf(int part) {
    return part == 0 ? name : name + "+" + part;
  }
}
