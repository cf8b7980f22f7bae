package repmesh.node.enforce.device;

import static repmesh.node.crypto.NodeSalt.SALT;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedSet;

/** Keeps a device in contact and empty, so that it can be tried out without blocking anything. */
final class Shadow implements Device {
  private final Device device;

  /** What an earlier run enforced, until the device has been told to drop it. */
  private final Set<Prefix> leftovers;

  Shadow(Device device, Collection<Prefix> leftovers) {
    this.device = device;
    this.leftovers = new SaltedSet<>(leftovers, SALT);
  }

  @Override
  public void open(long nowMillis) throws IOException {
    device.open(nowMillis);
    device.change(List.of(), List.copyOf(leftovers), nowMillis);
    device.sweep(List.of());
    leftovers.clear();
  }

  @Override
  public void change(List<Prefix> added, List<Prefix> removed, long nowMillis) {}

  @Override
  public void loaded() {
    device.loaded();
  }

  @Override
  public void sweep(Collection<Prefix> wanted) {}

  @Override
  public long tend(long nowMillis) throws IOException {
    return device.tend(nowMillis);
  }

  @Override
  public @Nullable String complaint(long nowMillis) {
    return device.complaint(nowMillis);
  }

  @Override
  public void close() {
    device.close();
  }
}
