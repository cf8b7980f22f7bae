package repmesh.core.host;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;

/**
 * One value that is kept beside the key, and so outlives a wipe or a roll-back of the {@link Disk}.
 * No method throws.
 */
public interface SideRecord {
  /** The value last saved, or null if the key came without one, or it is damaged. */
  byte @Nullable [] load();

  /** Replaces the value. Calls back, in order, once that would outlive a power loss. */
  void save(byte[] value, Runnable whenDurable);

  /** Adds to the end of the value, whole or not at all. A file writes only what is added. */
  default void append(byte[] more, Runnable whenDurable) {
    var out = new ByteWriter();
    out.raw(Objects.requireNonNullElse(load(), new byte[0]));
    out.raw(more);
    save(out.toBytes(), whenDurable);
  }

  /** What is wrong with it, in words for an operator, or null if all is well. */
  @Nullable String failure();
}
