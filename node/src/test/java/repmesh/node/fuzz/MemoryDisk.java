package repmesh.node.fuzz;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Disk;
import repmesh.node.store.PlainShelf;

/** A disk that never fails. */
record MemoryDisk(PlainShelf vault, Map<String, byte[]> values, Executor later) implements Disk {
  MemoryDisk(Executor later) {
    this(new PlainShelf(), new HashMap<>(), later);
  }

  @Override
  public void save(String name, byte[] value) {
    values.put(name, value);
  }

  @Override
  public byte @Nullable [] load(String name) {
    return values.get(name);
  }

  @Override
  public void syncWithin(long millis, Runnable done) {
    later.execute(done);
  }

  @Override
  public @Nullable String failure() {
    return null;
  }

  long bytes() {
    return vault.bytes() + values.values().stream().mapToLong(it -> it.length).sum();
  }
}
