package repmesh.core.host;

import java.util.function.Consumer;

/**
 * Records in the data folder, in numbered segments that are dropped whole. No method throws or
 * waits for the disk, except that {@link #replay} reads it. Any record may be lost, but none is
 * ever returned damaged.
 */
public interface SegmentLog {
  /** Adds a record to any segment. It is synced in the background, at once. */
  void append(long segment, byte[] record);

  /** Visits the segments from the lowest, each in the order of its records. Only at a start. */
  void replay(Consumer<byte[]> visitor);

  void dropBefore(long segment);
}
