package repmesh.lab.check.drive;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import repmesh.lab.check.history.FaultKind;

/** Set pieces, one fault at a time. Each is played to its end at least once. */
final class ScriptedFaults {
  private static final long OUTAGE_MILLIS = 20_000;
  private static final long CALM_MILLIS = 12_000;
  private static final long STEP_MILLIS = 600;
  private static final int SITE_DRAWS = 50;

  private final CheckedMesh mesh;
  private final FaultInjector injector;
  private final Random random;
  private final long endMillis;

  ScriptedFaults(CheckedMesh mesh, FaultInjector injector, long endMillis, long seed) {
    this.mesh = mesh;
    this.injector = injector;
    this.endMillis = endMillis;
    this.random = new Random(seed);
  }

  /** A fifth of the nodes dead, a fifth silent, and then sites with two fifths cut away. */
  void outages() {
    int fifth = Math.max(1, mesh.size() / 5);
    do {
      afterCalm(FaultKind.KILL, shuffled().subList(0, fifth), OUTAGE_MILLIS);
      afterCalm(FaultKind.PAUSE, shuffled().subList(0, fifth), OUTAGE_MILLIS);
      afterCalm(FaultKind.CUT, sitesWithTwoFifths(), 60_000);
    } while (mesh.nowMillis() < endMillis);
  }

  /** Every node in turn, all at once, and then a wipe when the first news has long expired. */
  void restarts() {
    do {
      TaskGroup.sleep(CALM_MILLIS);
      shuffled().forEach(node -> injector.strike(FaultKind.KILL, List.of(node), 0));
      afterCalm(FaultKind.KILL, IntStream.range(0, mesh.size()).boxed().toList(), 2_000);
      afterCalm(FaultKind.WIPE, shuffled().subList(0, 1), 0);
    } while (mesh.nowMillis() < endMillis);
    TaskGroup.sleep(CALM_MILLIS);
  }

  /** A few wipes, each at the worst moment. */
  void tails() {
    do {
      TaskGroup.sleep(CALM_MILLIS);
      List<Integer> nodes = shuffled();
      wipeAfterASeal(nodes.get(0), nodes.get(1));
    } while (mesh.nowMillis() < endMillis);
  }

  /**
   * Pauses hold an author's page at the point where all have stored it and the author does not know
   * yet. It then goes on, heard only by a confidant, and is wiped. The confidant is away until the
   * author has written again, and can then prove a fork unless the author found that page.
   */
  private void wipeAfterASeal(int author, int confidant) {
    List<Integer> others =
        IntStream.range(0, mesh.size()).filter(node -> node != author).boxed().toList();
    Runnable wakeOthers = injector.begin(FaultKind.PAUSE, others);
    TaskGroup.sleep(STEP_MILLIS);
    Runnable wakeAuthor = injector.begin(FaultKind.PAUSE, List.of(author));
    wakeOthers.run();
    TaskGroup.sleep(STEP_MILLIS);
    Runnable unmute = injector.begin(FaultKind.MUTE, List.of(author, confidant));
    wakeAuthor.run();
    TaskGroup.sleep(STEP_MILLIS);
    Runnable wakeConfidant = injector.begin(FaultKind.PAUSE, List.of(confidant));
    injector.during(FaultKind.WIPE, List.of(author), unmute);
    TaskGroup.sleep(CALM_MILLIS);
    wakeConfidant.run();
    injector.awaitWell(List.of(author, confidant));
  }

  private void afterCalm(FaultKind harm, List<Integer> nodes, long millis) {
    TaskGroup.sleep(CALM_MILLIS);
    injector.strike(harm, nodes, millis);
  }

  private List<Integer> sitesWithTwoFifths() {
    return Stream.generate(() -> Sites.upTo(mesh.size() * 2 / 5, mesh.setup(), Set.of(), random))
        .limit(SITE_DRAWS)
        .max(Comparator.comparingInt(List::size))
        .orElseThrow();
  }

  private List<Integer> shuffled() {
    var nodes = new ArrayList<>(mesh.setup().trusted());
    Collections.shuffle(nodes, random);
    return nodes;
  }
}
