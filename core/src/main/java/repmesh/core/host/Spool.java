package repmesh.core.host;

import org.jspecify.annotations.Nullable;

/**
 * The pages that were heard, in numbered segments of the data folder that are dropped whole. {@link
 * Disk#sync} covers them, and a failed write fails the disk. No method throws.
 */
public interface Spool {
  /**
   * A record is a page as the vault would hold it, and a tag of this length. If the vault is given
   * that page before the next sync, a disk need not write it twice.
   */
  int TAG_BYTES = Long.BYTES;

  /** Keeps nothing, which will do for a node that never starts again. */
  Spool NONE =
      new Spool() {
        @Override
        public boolean put(long segment, int reporter, long number, byte[] record) {
          return true;
        }

        @Override
        public long floor(int reporter, long number) {
          return 0;
        }

        @Override
        public byte @Nullable [] get(int reporter, long number) {
          return null;
        }

        @Override
        public byte @Nullable [] nextOfEarlierRuns() {
          return null;
        }

        @Override
        public boolean hasMoreOfEarlierRuns() {
          return false;
        }

        @Override
        public void dropBefore(long segment, long ifShortOfRoom) {}
      };

  /** False if it is short of room. The record can be read only after a sync. */
  boolean put(long segment, int reporter, long number, byte[] record);

  /** The highest number held that is at most this one, or 0. */
  long floor(int reporter, long number);

  byte @Nullable [] get(int reporter, long number);

  /** Each record once, the oldest first. Null if none has been read yet: it never waits. */
  byte @Nullable [] nextOfEarlierRuns();

  boolean hasMoreOfEarlierRuns();

  /** It drops no later segment than these, and refuses new records instead. */
  void dropBefore(long segment, long ifShortOfRoom);
}
