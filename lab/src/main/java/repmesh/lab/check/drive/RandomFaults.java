package repmesh.lab.check.drive;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import repmesh.lab.check.history.FaultKind;
import repmesh.lab.check.history.Setup;

/**
 * Deals overlapping faults from a shuffled deck. Harmed nodes and liars together stay within 40% of
 * the seats, so the rest are always a connected majority, and one node at a time loses its disk.
 */
final class RandomFaults {
  private static final long LONG_MILLIS = 36_000;

  private enum Card {
    LONG_CUT,
    WIPE,
    ROLL_BACK,
    KILL,
    KILL_MANY,
    PAUSE,
    LONG_PAUSE,
    CUT,
    CUT_SITES,
    ONE_WAY,
    START_CUT_OFF
  }

  private final CheckedMesh mesh;
  private final FaultInjector injector;
  private final Random random;
  private final long endMillis;
  private final int mostHarmed;
  private final Set<Integer> harmed = ConcurrentHashMap.newKeySet();
  private final ReentrantLock losingADisk = new ReentrantLock(true);

  /** A short run still gets the faults that matter most. */
  private final List<Card> deck =
      new ArrayList<>(List.of(Card.LONG_CUT, Card.WIPE, Card.ROLL_BACK, Card.KILL, Card.PAUSE));

  RandomFaults(CheckedMesh mesh, FaultInjector injector, long endMillis, long seed) {
    this.mesh = mesh;
    this.injector = injector;
    this.endMillis = endMillis;
    this.random = new Random(seed);
    this.mostHarmed =
        Math.max(1, mesh.size() * 2 / 5 - mesh.setup().playing(Setup.Role.LIAR).size());
  }

  void run(long meanGapMillis) {
    try (var tasks = new TaskGroup()) {
      TaskGroup.sleep(meanGapMillis / 2);
      while (mesh.nowMillis() < endMillis) {
        int room = mostHarmed - harmed.size();
        if (room > 0) {
          deal(tasks, room);
        }
        long gap = room > 0 ? meanGapMillis / 2 + random.nextLong(meanGapMillis) : 200;
        TaskGroup.sleep(Math.min(gap, endMillis - mesh.nowMillis()));
      }
    }
  }

  private void deal(TaskGroup tasks, int room) {
    if (deck.isEmpty()) {
      Collections.addAll(deck, Card.values());
      Collections.shuffle(deck, random);
    }
    Card card = deck.removeFirst();
    List<Integer> nodes =
        switch (card) {
          case KILL_MANY, PAUSE -> anyUnharmed(1 + random.nextInt(room));
          case CUT_SITES -> wholeSites(room);
          default -> anyUnharmed(1);
        };
    harmed.addAll(nodes);
    var dice = new Random(random.nextLong());
    tasks.start(() -> {
      play(card, nodes, dice);
      nodes.forEach(harmed::remove);
    });
  }

  private void play(Card card, List<Integer> nodes, Random dice) {
    long brief = dice.nextLong(200, 5_000);
    long either = dice.nextBoolean() ? dice.nextLong(2_000, 29_000) : LONG_MILLIS;
    switch (card) {
      case KILL, KILL_MANY -> strike(FaultKind.KILL, nodes, brief);
      case PAUSE -> strike(FaultKind.PAUSE, nodes, 2 * brief);
      case LONG_PAUSE -> strike(FaultKind.PAUSE, nodes, LONG_MILLIS);
      case CUT -> strike(FaultKind.CUT, nodes, dice.nextLong(2_000, 31_000));
      case LONG_CUT -> strike(FaultKind.CUT, nodes, 60_000);
      case CUT_SITES -> strike(FaultKind.CUT, nodes, either);
      case ONE_WAY -> strike(dice.nextBoolean() ? FaultKind.MUTE : FaultKind.DEAFEN, nodes, either);
      case WIPE -> loseDisk(FaultKind.WIPE, nodes, brief);
      case ROLL_BACK -> {
        injector.saveDisk(nodes.getFirst());
        TaskGroup.sleep(inTime(2_000 + brief));
        loseDisk(FaultKind.ROLL_BACK, nodes, brief);
      }
      case START_CUT_OFF -> {
        injector.during(
            FaultKind.CUT,
            nodes,
            () -> {
              injector.during(FaultKind.KILL, nodes, () -> {});
              TaskGroup.sleep(inTime(LONG_MILLIS));
            });
        injector.awaitWell(nodes);
      }
    }
  }

  private void loseDisk(FaultKind harm, List<Integer> nodes, long millis) {
    losingADisk.lock();
    try {
      strike(harm, nodes, millis);
    } finally {
      losingADisk.unlock();
    }
  }

  private void strike(FaultKind harm, List<Integer> nodes, long millis) {
    injector.strike(harm, nodes, inTime(millis));
  }

  private long inTime(long millis) {
    return Math.min(millis, endMillis - mesh.nowMillis());
  }

  private List<Integer> anyUnharmed(int count) {
    var nodes = new ArrayList<>(mesh.setup().trusted());
    nodes.removeAll(harmed);
    Collections.shuffle(nodes, random);
    return List.copyOf(nodes.subList(0, count));
  }

  private List<Integer> wholeSites(int room) {
    List<Integer> nodes = Sites.upTo(room, mesh.setup(), Set.copyOf(harmed), random);
    return nodes.isEmpty() ? anyUnharmed(room) : nodes;
  }
}
