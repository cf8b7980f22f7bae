package repmesh.lab.check.drive;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import repmesh.lab.check.history.FaultKind;
import repmesh.lab.check.history.HistoryEvent;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.Drives;

/**
 * Cuts the power everywhere the moment a request is acknowledged, and looks for it while its author
 * is still down, since the author could store it anew.
 */
final class PowerLosses {
  private static final long CALM_MILLIS = 5_000;

  private final CheckedMesh mesh;
  private final Cluster cluster;
  private final FaultInjector injector;
  private final List<SensorClient> sensors;
  private final List<Integer> all;

  PowerLosses(
      CheckedMesh mesh, Cluster cluster, FaultInjector injector, List<SensorClient> sensors) {
    this.mesh = mesh;
    this.cluster = cluster;
    this.injector = injector;
    this.sensors = sensors;
    this.all = IntStream.range(0, mesh.size()).boxed().toList();
  }

  void run(long endMillis) {
    List<Integer> authors = mesh.setup().trusted();
    try (var drives = new Drives(cluster)) {
      for (int turn = 0; turn == 0 || mesh.nowMillis() < endMillis; turn++) {
        injector.during(FaultKind.KILL, all, drives::insert);
        injector.awaitWell(all);
        TaskGroup.sleep(CALM_MILLIS);
        strike(drives, authors.get(turn % authors.size()));
        injector.awaitWell(all);
      }
    }
  }

  private void strike(Drives drives, int author) {
    Runnable mainSwitch = drives.mainSwitch();
    long sent = mesh.nowMillis();
    Optional<EntryRange> acknowledged = sensors.get(author).postOnce();
    long off = mesh.nowMillis();
    mainSwitch.run();
    Runnable startAll = injector.begin(FaultKind.POWER_LOSS, all, off);
    drives.dropWhatWasNotSynced();
    cluster.start(injector.names(all.stream().filter(node -> node != author).toList()));
    acknowledged.ifPresent(range ->
        mesh.history()
            .add(range.findCopies(mesh, _ -> true, HistoryEvent.Occasion.ACKNOWLEDGED, sent)));
    startAll.run();
  }
}
