package repmesh.lab.sim.world;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.SideRecord;

/** What a machine keeps beside its key. The faults of its disk leave this alone. */
public final class SimulatedSideRecord implements SideRecord {
  private record Write(byte[] value, Runnable whenDurable) {}

  private final World world;
  private final SimulatedMachine machine;
  private final RandomGenerator random;
  private final Deque<Write> unsynced = new ArrayDeque<>();
  private byte @Nullable [] durable = new byte[0];
  private boolean isFull;

  SimulatedSideRecord(World world, SimulatedMachine machine, RandomGenerator random) {
    this.world = world;
    this.machine = machine;
    this.random = random;
  }

  @Override
  public byte @Nullable [] load() {
    return unsynced.isEmpty() ? durable : unsynced.getLast().value;
  }

  @Override
  public void save(byte[] value, Runnable whenDurable) {
    unsynced.add(new Write(value, whenDurable));
    if (!isFull) {
      machine.after(1 + random.nextInt(world.physics().syncMillis()), this::syncOldest);
    }
  }

  @Override
  public @Nullable String failure() {
    return isFull && !unsynced.isEmpty() ? "no space is left beside the key" : null;
  }

  /** No write succeeds from now on. */
  public void fill() {
    isFull = true;
  }

  /** As when the key alone is put on a new machine. */
  public void lose() {
    durable = null;
  }

  /** Copies the value, and returns what puts that copy back while the node is down. */
  public Runnable backUp() {
    byte[] copy = durable;
    return () -> durable = copy;
  }

  /** The process is gone, and what it was writing is there or not. */
  void crash() {
    if (!unsynced.isEmpty() && !isFull && random.nextBoolean()) {
      durable = unsynced.getLast().value;
    }
    unsynced.clear();
  }

  private void syncOldest() {
    Write write = unsynced.remove();
    durable = write.value;
    write.whenDurable.run();
  }
}
