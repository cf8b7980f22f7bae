package repmesh.core.certification;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.host.Timing;

/** A list as one value on the disk. A longer one is saved less often. */
public final class SavedList {
  /** What does not fit must be found again from the evidence. */
  private static final int MOST_BYTES = 4 << 20;

  private static final int BYTES_PER_MILLI = 16;
  private static final long LONGEST_PAUSE_MILLIS = 3 * Timing.PROMISE_MILLIS;

  private final Disk disk;
  private final String name;
  private byte[] saved;
  private long dueUptimeMillis;

  public SavedList(Disk disk, String name) {
    this.disk = disk;
    this.name = name;
    saved = Objects.requireNonNullElse(disk.load(name), new byte[0]);
  }

  public void load(Consumer<ByteReader> readOne) {
    for (var in = new ByteReader(saved); in.remaining() > 0; ) {
      readOne.accept(in);
    }
  }

  public void saveIfDue(long uptimeMillis, Supplier<Stream<Consumer<ByteWriter>>> items) {
    if (uptimeMillis >= dueUptimeMillis) {
      save(items.get());
      dueUptimeMillis =
          uptimeMillis
              + Math.clamp(saved.length / BYTES_PER_MILLI, Turns.TURN_MILLIS, LONGEST_PAUSE_MILLIS);
    }
  }

  void save(Stream<Consumer<ByteWriter>> items) {
    var out = new ByteWriter();
    items.takeWhile(_ -> out.size() < MOST_BYTES).forEach(item -> item.accept(out));
    byte[] next = out.toBytes();
    if (!Arrays.equals(next, saved) && disk.failure() == null) {
      saved = next;
      disk.save(name, next);
      disk.syncWithin(Timing.SPREAD_MILLIS, () -> {});
    }
  }
}
