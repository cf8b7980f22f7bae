package repmesh.lab.sim.world;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import repmesh.mesh.host.KeyFolder;

/**
 * What the third core keeps beside its key, and its boot marker. A new key has only an empty tail.
 */
final class SimulatedKeyFolder {
  private final List<SimulatedSideRecord> records = new ArrayList<>();
  private final SimulatedSideRecord bootMarker;
  private final KeyFolder folder;

  SimulatedKeyFolder(World world, Machine machine, RandomGenerator random) {
    Supplier<SimulatedSideRecord> missing =
        () -> {
          records.add(new SimulatedSideRecord(world, machine, random));
          records.getLast().lose();
          return records.getLast();
        };
    var tail = new SimulatedSideRecord(world, machine, random);
    records.add(tail);
    bootMarker = missing.get();
    folder =
        new KeyFolder(
            tail,
            missing.get(),
            missing.get(),
            missing.get(),
            missing.get(),
            missing.get(),
            bootMarker);
  }

  KeyFolder folder() {
    return folder;
  }

  void crash(boolean powerLost) {
    records.forEach(SimulatedSideRecord::crash);
    if (powerLost) {
      bootMarker.lose();
    }
  }
}
