package repmesh.lab.check.drive;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import repmesh.lab.check.history.Event;
import repmesh.lab.check.history.Harm;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.Drives;

/**
 * Cuts the power everywhere the moment a request is acknowledged, and looks for it while its author
 * is still down, since the author could store it anew.
 */
final class Blackouts {
  private static final long CALM_MILLIS = 5_000;

  private final Mesh mesh;
  private final Cluster cluster;
  private final Saboteur saboteur;
  private final List<Sensor> sensors;
  private final List<Integer> all;

  Blackouts(Mesh mesh, Cluster cluster, Saboteur saboteur, List<Sensor> sensors) {
    this.mesh = mesh;
    this.cluster = cluster;
    this.saboteur = saboteur;
    this.sensors = sensors;
    this.all = IntStream.range(0, mesh.size()).boxed().toList();
  }

  void run(long endMillis) {
    List<Integer> authors = mesh.setup().trusted();
    try (var drives = new Drives(cluster)) {
      for (int turn = 0; turn == 0 || mesh.nowMillis() < endMillis; turn++) {
        saboteur.during(Harm.KILL, all, drives::insert);
        saboteur.awaitWell(all);
        Crew.sleep(CALM_MILLIS);
        strike(drives, authors.get(turn % authors.size()));
        saboteur.awaitWell(all);
      }
    }
  }

  private void strike(Drives drives, int author) {
    Runnable mainSwitch = drives.mainSwitch();
    long sent = mesh.nowMillis();
    Optional<Stretch> acknowledged = sensors.get(author).postOnce();
    long off = mesh.nowMillis();
    mainSwitch.run();
    Runnable startAll = saboteur.begin(Harm.POWER_LOSS, all, off);
    drives.dropWhatWasNotSynced();
    cluster.start(saboteur.names(all.stream().filter(node -> node != author).toList()));
    acknowledged.ifPresent(stretch ->
        mesh.history().add(stretch.findCopies(mesh, _ -> true, Event.Occasion.ACKNOWLEDGED, sent)));
    startAll.run();
  }
}
