package repmesh.core.host;

import java.util.function.Consumer;

/**
 * Records on a {@link Disk}, in numbered segments that are dropped whole. {@link Disk#sync} covers
 * them, and a failed write fails that disk. None is ever returned damaged.
 */
public interface SegmentLog {
  /** Adds a record to any segment. It is durable before any value that is saved later. */
  void append(long segment, byte[] record);

  /**
   * Visits the segments from the lowest, each in the order of its records. Only at a start, which
   * it ends by throwing if it cannot read them all.
   */
  void replay(Consumer<byte[]> visitor);

  void dropBefore(long segment);
}
