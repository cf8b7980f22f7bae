package repmesh.lab.arena.play;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import repmesh.core.credibility.Standing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Directory;

/** An honest node's real evidence and credibility. */
public final class Viewer {
  /** On a whole minute. */
  public static final long START_MILLIS = 1_800_000_000_000L;

  /** As often as a node ticks. */
  public static final long TICK_MILLIS = 50;

  private record Due(HeardPage page, long order) {}

  private final ArenaSeats cast;
  private final CertifiedScorer scorer;
  private final Set<Prefix> everBlocked = new HashSet<>();
  private final Set<Prefix> everLifted = new HashSet<>();
  private final Queue<Due> due =
      new PriorityQueue<>(
          Comparator.<Due>comparingLong(each -> each.page().heardMillis())
              .thenComparingLong(Due::order));

  private long nowMillis;

  private long expected;

  public Viewer(ArenaSeats cast, long nowMillis) {
    this.cast = cast;
    this.nowMillis = nowMillis;
    scorer = new CertifiedScorer(cast, this::changed);
  }

  public double weight(int seat) {
    return scorer.weight(seat);
  }

  void admit(Directory directory) {
    scorer.admit(directory);
  }

  List<Standing> standings() {
    return scorer.standings();
  }

  public long nowMillis() {
    return nowMillis;
  }

  /** The page will be counted when its time has come. */
  public void expect(HeardPage page) {
    due.add(new Due(page, expected++));
  }

  /** Lets time pass. Longer ticks than a node's save time, and leave less of it for judging. */
  public void runUntil(long millis, long tickMillis) {
    while (nowMillis < millis) {
      nowMillis += tickMillis;
      while (!due.isEmpty() && due.element().page().heardMillis() <= nowMillis) {
        scorer.hear(due.remove().page(), nowMillis);
      }
      scorer.tick(nowMillis);
    }
  }

  /** Effective weights by seat, from 0 to 1. */
  public double[] weights() {
    double[] bySeat = new double[cast.seats()];
    for (int seat = 0; seat < bySeat.length; seat++) {
      bySeat[seat] = weight(seat);
    }
    return bySeat;
  }

  /** The most by which any tally could differ between the two, in points of support. */
  public double pointsFrom(Viewer other) {
    double[] own = weights();
    double[] theirs = other.weights();
    double higher = 0;
    double lower = 0;
    for (int seat = 0; seat < own.length; seat++) {
      higher += Math.max(0, own[seat] - theirs[seat]);
      lower += Math.max(0, theirs[seat] - own[seat]);
    }
    return 100 * Math.max(higher, lower) / own.length;
  }

  /** Of the given seats, in their order. */
  public double[] credibility(List<Integer> seats) {
    List<Standing> standings = standings();
    return seats.stream().mapToDouble(seat -> standings.get(seat).credibility()).toArray();
  }

  long countBlocked(Set<Prefix> prefixes) {
    return prefixes.stream().filter(everBlocked::contains).count();
  }

  long countLifted(Set<Prefix> prefixes) {
    return prefixes.stream().filter(everLifted::contains).count();
  }

  private void changed(Prefix prefix, boolean isBlocked) {
    (isBlocked ? everBlocked : everLifted).add(prefix);
  }
}
