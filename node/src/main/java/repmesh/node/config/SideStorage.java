package repmesh.node.config;

import java.io.IOException;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/** A file beside a key that holds one value. */
public interface SideStorage {
  /** Null if it is missing or damaged. */
  byte @Nullable [] read();

  /** Syncs what is there first. */
  FileChannel open();

  /**
   * Returns once the value would outlive a power loss.
   *
   * @param channel from {@link #open}, or from the last call
   */
  FileChannel save(FileChannel channel, byte[] value) throws IOException;

  /** The same for the value with those bytes at its end. */
  default FileChannel append(FileChannel channel, byte[] more) throws IOException {
    throw new IOException("it takes only whole values");
  }
}
