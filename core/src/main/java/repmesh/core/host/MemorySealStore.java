package repmesh.core.host;

import org.jspecify.annotations.Nullable;

/** For a new key that ends with its process. */
public final class MemorySealStore implements SealStore {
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
