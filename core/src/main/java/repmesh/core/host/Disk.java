package repmesh.core.host;

import org.jspecify.annotations.Nullable;

/**
 * A node's storage. No method throws: after a failed write or sync the disk has a {@link #failure},
 * and no sync completes for as long as it has one.
 */
public interface Disk {
  /** Whole sealed pages, kept until an operator archives them. Covered by {@link #sync}. */
  Shelf vault();

  Scratch scratch();

  /** Replaces a named value, atomically. Covered by {@link #sync}. Some change with every page. */
  void save(String name, byte[] value);

  /** The value last saved; after damage to the disk, an earlier one or none. */
  byte @Nullable [] load(String name);

  /** Calls back, later and in order, once all that was put or saved before is on the disk. */
  void sync(Runnable done);

  /** As {@link #sync}, but may wait some 25 ms for another sync to share. */
  void syncSoon(Runnable done);

  /** What is wrong with the disk, in words for an operator, or null if all is well. */
  @Nullable String failure();
}
