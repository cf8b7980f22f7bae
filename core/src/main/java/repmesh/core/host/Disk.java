package repmesh.core.host;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's storage. No method throws: after a failed write or sync the disk has a {@link #failure},
 * and no sync completes for as long as it has one.
 */
public interface Disk {
  long SOON_MILLIS = 25;

  /** Whole pages, kept until they are archived or expire. Covered by {@link #sync}. */
  Shelf vault();

  /** Covered by {@link #sync}. A node asks for it once, at its start. */
  default Spool spool() {
    return Spool.NONE;
  }

  /** The evidence, so that a start need not replay all of the spool. */
  default RunFiles runs() {
    return RunFiles.NONE;
  }

  /** Replaces a named value, atomically. Covered by {@link #sync}. One of 64 MiB fails the disk. */
  void save(String name, byte[] value);

  /** The value last saved; after damage to the disk, an earlier one or none. */
  byte @Nullable [] load(String name);

  /** Calls back, later and in order, once all that was put or saved before is on the disk. */
  default void sync(Runnable done) {
    syncWithin(0, done);
  }

  /** As {@link #sync}, for what is in no hurry. */
  default void syncSoon(Runnable done) {
    syncWithin(SOON_MILLIS, done);
  }

  /** As {@link #sync}, but may wait so long for another sync to share. Each writes 4 KiB. */
  void syncWithin(long millis, Runnable done);

  /**
   * Until the next call, the vault may delete each log's first pages: those stamped before that
   * time, up to the log's number here. They and the gaps among them then count as archived.
   */
  default void expire(long beforeMillis, Map<Integer, Long> lastPages) {}

  /** What is wrong with the disk, in words for an operator, or null if all is well. */
  @Nullable String failure();

  /** Whether that failure is of reading, so that a page which seems to be missing may be here. */
  default boolean mayHidePages() {
    return false;
  }
}
