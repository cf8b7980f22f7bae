package repmesh.lab.check.drive;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import repmesh.lab.check.history.Harm;

/** Set pieces, one fault at a time. Each is played to its end at least once. */
final class Drills {
  private static final long OUTAGE_MILLIS = 20_000;
  private static final long CALM_MILLIS = 12_000;
  private static final long STEP_MILLIS = 600;
  private static final int SITE_DRAWS = 50;

  private final Mesh mesh;
  private final Saboteur saboteur;
  private final Random random;
  private final long endMillis;

  Drills(Mesh mesh, Saboteur saboteur, long endMillis, long seed) {
    this.mesh = mesh;
    this.saboteur = saboteur;
    this.endMillis = endMillis;
    this.random = new Random(seed);
  }

  /** A fifth of the nodes dead, a fifth silent, and then sites with two fifths cut away. */
  void outages() {
    int fifth = Math.max(1, mesh.size() / 5);
    do {
      afterCalm(Harm.KILL, shuffled().subList(0, fifth), OUTAGE_MILLIS);
      afterCalm(Harm.PAUSE, shuffled().subList(0, fifth), OUTAGE_MILLIS);
      afterCalm(Harm.CUT, sitesWithTwoFifths(), 60_000);
    } while (mesh.nowMillis() < endMillis);
  }

  /** Every node in turn, all at once, and then a wipe when the first news has long expired. */
  void restarts() {
    do {
      Crew.sleep(CALM_MILLIS);
      shuffled().forEach(node -> saboteur.strike(Harm.KILL, List.of(node), 0));
      afterCalm(Harm.KILL, IntStream.range(0, mesh.size()).boxed().toList(), 2_000);
      afterCalm(Harm.WIPE, shuffled().subList(0, 1), 0);
    } while (mesh.nowMillis() < endMillis);
    Crew.sleep(CALM_MILLIS);
  }

  /** A few wipes, each at the worst moment. */
  void tails() {
    do {
      Crew.sleep(CALM_MILLIS);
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
    Runnable wakeOthers = saboteur.begin(Harm.PAUSE, others);
    Crew.sleep(STEP_MILLIS);
    Runnable wakeAuthor = saboteur.begin(Harm.PAUSE, List.of(author));
    wakeOthers.run();
    Crew.sleep(STEP_MILLIS);
    Runnable unmute = saboteur.begin(Harm.MUTE, List.of(author, confidant));
    wakeAuthor.run();
    Crew.sleep(STEP_MILLIS);
    Runnable wakeConfidant = saboteur.begin(Harm.PAUSE, List.of(confidant));
    saboteur.during(Harm.WIPE, List.of(author), unmute);
    Crew.sleep(CALM_MILLIS);
    wakeConfidant.run();
    saboteur.awaitWell(List.of(author, confidant));
  }

  private void afterCalm(Harm harm, List<Integer> nodes, long millis) {
    Crew.sleep(CALM_MILLIS);
    saboteur.strike(harm, nodes, millis);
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
