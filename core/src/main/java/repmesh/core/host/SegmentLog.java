package repmesh.core.host;

import java.util.function.Consumer;

/**
 * Records in the data folder, in numbered segments that are dropped whole. No method throws or
 * waits for the disk, except that {@link #replay} reads it. Any record may be lost, but none is
 * ever returned damaged.
 */
public interface SegmentLog {
  /** Adds a record to any segment. It may stay in memory until the next {@link #commit}. */
  void append(long segment, byte[] record);

  /**
   * Syncs the records so far, in the background. Unless that fails, they are durable before any
   * value that is saved later in the same folder.
   */
  default void commit() {}

  /** Visits the segments from the lowest, each in the order of its records. Only at a start. */
  void replay(Consumer<byte[]> visitor);

  void dropBefore(long segment);
}
