package repmesh.core.host;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbered files of records in the data folder. They are only a cache: nothing is synced, any
 * record may be lost, and no method throws.
 */
public interface RunFiles {
  /** Keeps nothing. */
  RunFiles NONE =
      new RunFiles() {
        @Override
        public List<Long> earlier() {
          return List.of();
        }

        @Override
        public byte @Nullable [] read(long file, int record) {
          return null;
        }

        @Override
        public void append(long file, byte[] record) {}

        @Override
        public void dropBefore(long file) {}
      };

  /** Those that earlier runs have left, in order. Only at a start. */
  List<Long> earlier();

  /** A file's records are read in order, from 0. It waits for the disk, so only at a start. */
  byte @Nullable [] read(long file, int record);

  void append(long file, byte[] record);

  void dropBefore(long file);
}
