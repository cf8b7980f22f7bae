package repmesh.core.host;

import org.jspecify.annotations.Nullable;

/**
 * One small value that is kept beside the key, and so outlives a wipe or a roll-back of the {@link
 * Disk}. No method throws.
 */
public interface SideRecord {
  /** The value last saved, or null if the key came without one, or it is damaged. */
  byte @Nullable [] load();

  /** Replaces the value. Calls back, in order, once that would outlive a power loss. */
  void save(byte[] value, Runnable whenDurable);

  /** What is wrong with it, in words for an operator, or null if all is well. */
  @Nullable String failure();
}
