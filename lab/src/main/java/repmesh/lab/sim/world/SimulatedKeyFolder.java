package repmesh.lab.sim.world;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import repmesh.core.host.KeyFolder;

/** What a node keeps beside its key, and its boot marker. A new key has only an empty tail. */
public final class SimulatedKeyFolder {
  private final List<SimulatedSideRecord> records = new ArrayList<>();
  private final SimulatedSideRecord bootMarker;
  private final SimulatedSideRecord bootTime;
  private final SimulatedDisk history;
  private final Runnable emptyHistory;
  private final KeyFolder folder;

  SimulatedKeyFolder(World world, SimulatedMachine machine, RandomGenerator random) {
    Supplier<SimulatedSideRecord> missing =
        () -> {
          records.add(new SimulatedSideRecord(world, machine, random));
          records.getLast().lose();
          return records.getLast();
        };
    var tail = new SimulatedSideRecord(world, machine, random);
    records.add(tail);
    bootMarker = missing.get();
    bootTime = missing.get();
    history = new SimulatedDisk(world, machine, random);
    emptyHistory = history.backUp();
    folder =
        new KeyFolder(
            tail,
            missing.get(),
            missing.get(),
            missing.get(),
            missing.get(),
            missing.get(),
            missing.get(),
            history,
            history,
            bootMarker,
            bootTime);
  }

  /** As when the key alone is put on a new machine. */
  public void lose() {
    records.forEach(SimulatedSideRecord::lose);
    loseHistory();
  }

  /** As a node does for a new key on the old one's machine. */
  public void takeHistoryFrom(SimulatedKeyFolder former) {
    history.takeFrom(former.history);
  }

  public void loseHistory() {
    emptyHistory.run();
  }

  /** Copies all but the boot marker, and returns what puts that back while the node is down. */
  public Runnable backUp() {
    List<Runnable> copies =
        records.stream()
            .filter(record -> !record.equals(bootMarker) && !record.equals(bootTime))
            .map(SimulatedSideRecord::backUp)
            .toList();
    Runnable ofHistory = history.backUp();
    return () -> {
      copies.forEach(Runnable::run);
      ofHistory.run();
    };
  }

  public SimulatedDisk history() {
    return history;
  }

  public KeyFolder folder() {
    return folder;
  }

  void crash(boolean powerLost) {
    records.forEach(SimulatedSideRecord::crash);
    history.crash(powerLost);
    if (powerLost) {
      bootMarker.lose();
      bootTime.lose();
    }
  }
}
