package repmesh.lab.check.drive;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import repmesh.lab.check.history.FaultKind;
import repmesh.lab.check.history.HistoryEvent;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.Cut;
import repmesh.lab.cluster.Faults;
import repmesh.lab.cluster.Folder;
import repmesh.lab.cluster.OldDisk;
import repmesh.lab.cluster.Wait;

/** Does one harm at a time to real processes, undoes it, and records both. Thread-safe. */
final class FaultInjector {
  private static final Duration RECOVERY = Duration.ofSeconds(70);

  private final CheckedMesh mesh;
  private final Cluster cluster;
  private final Faults faults;
  private final Consumer<String> progress;
  private final AtomicInteger numbers = new AtomicInteger();
  private final Map<Integer, OldDisk> oldDisks = new ConcurrentHashMap<>();

  FaultInjector(CheckedMesh mesh, Cluster cluster, Faults faults, Consumer<String> progress) {
    this.mesh = mesh;
    this.cluster = cluster;
    this.faults = faults;
    this.progress = progress;
  }

  /** Returns once the nodes are well again, or have had ample time for that. */
  void strike(FaultKind harm, List<Integer> nodes, long millis) {
    during(harm, nodes, () -> TaskGroup.sleep(millis));
    awaitWell(nodes);
  }

  void awaitWell(List<Integer> nodes) {
    List<Integer> trusted = nodes.stream().filter(mesh.setup().trusted()::contains).toList();
    Wait.until(RECOVERY, () -> trusted.stream().allMatch(mesh::isWell));
  }

  void during(FaultKind harm, List<Integer> nodes, Runnable meanwhile) {
    Runnable heal = begin(harm, nodes);
    meanwhile.run();
    heal.run();
  }

  /** Returns what ends the harm. */
  Runnable begin(FaultKind harm, List<Integer> nodes) {
    return begin(harm, nodes, mesh.nowMillis());
  }

  /** For a harm that other means have begun, at {@code from}. */
  Runnable begin(FaultKind harm, List<Integer> nodes, long from) {
    int number = numbers.getAndIncrement();

    progress.accept("%5d s  %s %s".formatted(from / 1_000, harm, String.join(" ", names(nodes))));
    Runnable undo = inflict(harm, nodes);
    mesh.history().add(new HistoryEvent.Harmed(from, mesh.nowMillis(), number, harm, nodes));
    return () -> {
      long healing = mesh.nowMillis();
      undo.run();
      mesh.history().add(new HistoryEvent.Healed(healing, mesh.nowMillis(), number));
    };
  }

  /** Keeps the disk that a later roll-back of this node returns to. Copying pauses the node. */
  void saveDisk(int node) {
    during(
        FaultKind.PAUSE,
        List.of(node),
        () -> oldDisks.put(node, faults.saveDisk(mesh.setup().name(node))));
  }

  private Runnable inflict(FaultKind harm, List<Integer> nodes) {
    List<String> names = names(nodes);
    List<String> rest =
        names(
            IntStream.range(0, mesh.size()).filter(node -> !nodes.contains(node)).boxed().toList());
    return switch (harm) {
      case KILL, POWER_LOSS -> restartAfter(names, () -> faults.kill(names));
      case WIPE -> restartAfter(names, () -> names.forEach(faults::wipe));
      case ROLL_BACK -> restartAfter(names, () -> nodes.forEach(this::rollBack));
      case PAUSE -> {
        faults.pause(names);
        yield () -> faults.resume(names);
      }
      case CUT -> healing(faults.cut(names));
      case MUTE -> healing(faults.cutOneWay(names, rest));
      case DEAFEN -> healing(faults.cutOneWay(rest, names));
    };
  }

  private void rollBack(int node) {
    OldDisk disk = oldDisks.remove(node);
    if (disk == null) {
      throw new IllegalStateException("no disk of " + mesh.setup().name(node) + " was saved");
    }
    faults.restore(disk);
    Folder.deleteTree(disk.copy());
  }

  private Runnable restartAfter(List<String> names, Runnable harm) {
    harm.run();
    return () -> cluster.start(names);
  }

  private Runnable healing(Cut cut) {
    return () -> faults.heal(cut);
  }

  List<String> names(List<Integer> nodes) {
    return nodes.stream().map(mesh.setup()::name).toList();
  }
}
