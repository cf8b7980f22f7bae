package repmesh.core.host;

import org.jspecify.annotations.Nullable;

/**
 * A cache of pages in the data folder, in numbered segments that are dropped whole. Nothing is
 * synced, and no method throws. Any record may be lost at any time, and none can be read at once.
 */
public interface Spool {
  /** Keeps nothing. */
  Spool NONE =
      new Spool() {
        @Override
        public void put(long segment, int reporter, long number, byte[] record) {}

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
        public void dropBefore(long segment) {}
      };

  void put(long segment, int reporter, long number, byte[] record);

  /** The highest number held that is at most this one, or 0. */
  long floor(int reporter, long number);

  byte @Nullable [] get(int reporter, long number);

  /** Each record once, the oldest first. Null if none has been read yet: it never waits. */
  byte @Nullable [] nextOfEarlierRuns();

  boolean hasMoreOfEarlierRuns();

  void dropBefore(long segment);
}
