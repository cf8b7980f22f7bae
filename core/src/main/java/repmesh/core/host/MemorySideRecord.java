package repmesh.core.host;

import org.jspecify.annotations.Nullable;

/** A record that is empty at first, and ends with its process. */
final class MemorySideRecord implements SideRecord {
  private byte[] value = new byte[0];

  @Override
  public byte[] load() {
    return value;
  }

  @Override
  public void save(byte[] next, Runnable whenDurable) {
    value = next;
    whenDurable.run();
  }

  @Override
  public @Nullable String failure() {
    return null;
  }
}
