package repmesh.core.quorum;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Entry;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.trust.PastWeights;
import repmesh.core.trust.Weights;

/**
 * The seats and their weights: as they are, and the most they have been of late. Either way only
 * the seats of the roster in force have any, since the bars are of that roster.
 */
public final class Scales {
  /** How finely the past is kept. Of late, each fall begins a period too. */
  private static final long PERIOD_MILLIS = 15_000;

  private static final long NO_PERIOD = Long.MIN_VALUE / 2;

  private final Rules rules;
  private final BitSet forkers = new BitSet();
  private final ArrayDeque<Period> periods = new ArrayDeque<>();
  private final ArrayDeque<Replaced> replaced = new ArrayDeque<>();
  private BitSet leftOut = new BitSet();
  private Seats seats;
  private Weights weights = new Weights(new int[0]);
  private PastWeights past = new PastWeights();
  private int[] newest = {};
  private int[] believed = {};
  private Scale current = new Scale(new int[0], 0);
  private Scale heads = current;
  private long rise;

  /** When the last period began that no fall did. */
  private long periodMillis = NO_PERIOD;

  private boolean isCurrent;
  private long lagMillis;
  private long tickMillis;
  private long lateLogMillis;

  /** A table that still holds the weights down. */
  private record Replaced(Weights weights, long atMillis) {}

  /** The highest weight of each seat, from the start of a period until now. */
  private static final class Period {
    final long startMillis;
    final boolean beganWithAFall;
    int[] highest;
    @Nullable Scale scale;

    Period(long startMillis, boolean beganWithAFall, int[] highest) {
      this.beganWithAFall = beganWithAFall;
      this.startMillis = startMillis;
      this.highest = highest;
    }
  }

  public Scales(Rules rules, Roster roster) {
    this.rules = rules;
    this.seats = new Seats(roster, rules);
  }

  public void admit(Roster roster) {
    Seats next = new Seats(roster, rules);
    rise += Math.max(0, seats.threshold() - next.threshold());
    if (!roster.equals(seats.roster())) {
      // A new seat joins the sum as it joins the count.
      replaced.clear();
    }
    seats = next;
    update();
  }

  public void reweigh(Weights table, long nowMillis) {
    if (isCurrent) {
      replaced.add(new Replaced(weights, nowMillis));
    }
    weights = table;
    update();
  }

  public void setPast(PastWeights past) {
    this.past = past;
  }

  /** The most that a tally on the current weights would lose by that table. */
  public long fallTo(Weights table) {
    long fall = 0;
    for (Reporter key : seats.roster().seats()) {
      int next = Math.min(table.of(key.seat()), table.attested(key.seat()));
      fall += Math.max(0, current.of(key.number()) - next);
    }
    return fall * Entry.CERTAIN;
  }

  public void forked(int seat) {
    forkers.set(seat);
    rise += (long) Weights.FULL * Entry.CERTAIN;
    update();
  }

  /** These seats may tell this node what no other will hear, so it finds no quorum with them. */
  public void leaveOut(BitSet next) {
    if (!next.equals(leftOut)) {
      leftOut = next;
      update();
    }
  }

  public boolean leavesOutAny() {
    return !leftOut.isEmpty();
  }

  /** The scale without the seats of {@link #leaveOut}. */
  public Scale lessThoseLeftOut(Scale scale) {
    return leftOut.isEmpty() ? scale : scale.without(leftOut);
  }

  /**
   * From now on the weights are of the present.
   *
   * @param wasAway whether the tables until now were never those of the mesh
   */
  public void start(boolean wasAway, long nowMillis) {
    isCurrent = true;
    if (wasAway) {
      forgetThePast(nowMillis);
    }
  }

  /** The tables until now were never those of the mesh. */
  public void forgetThePast(long nowMillis) {
    periods.clear();
    periodMillis = NO_PERIOD;
    startPeriod(nowMillis);
  }

  public void stop() {
    isCurrent = false;
  }

  public void setLagMillis(long millis) {
    lagMillis = millis;
  }

  /**
   * How long ago the news behind the weights, and behind every tally, was last known to be whole.
   */
  public long lagMillis() {
    return lagMillis;
  }

  public void setLateLogMillis(long millis) {
    lateLogMillis = millis;
  }

  /** How much later than most an honest log may come, in a mesh that is busy. */
  public long lateLogMillis() {
    return lateLogMillis;
  }

  public void tick(long nowMillis) {
    tickMillis = nowMillis;
    if (replaced.removeIf(table -> Math.abs(nowMillis - table.atMillis) >= Weights.RISE_MILLIS)) {
      update();
    }
    startPeriod(nowMillis);
  }

  /** Whether a quorum on the current weights would be one on other nodes' weights too. */
  public boolean isCurrent() {
    return isCurrent;
  }

  public Seats seats() {
    return seats;
  }

  public boolean hasForked(int seat) {
    return forkers.get(seat);
  }

  public Scale current() {
    return current;
  }

  /** One for each seat that has not forked, so that its tallies are in the units of a bound. */
  public Scale heads() {
    return heads;
  }

  /** What a seat's word weighs: its notices, and its answers in the lane. */
  public int wordOf(int seat) {
    return seat < believed.length ? believed[seat] : 0;
  }

  /** Whether these seats have so little credibility that they may all be liars. */
  public boolean mayAllBeLiars(IntStream numbers) {
    return numbers.mapToLong(this::wordOf).sum() < seats.beyondLiarsAmong(seats.liarsAtMost());
  }

  /** The most that any node may have counted since then, but for the point by which they differ. */
  public Scale highestSince(long sinceMillis) {
    Period found = null;
    for (Period period : periods.reversed()) {
      found = period;
      if (period.startMillis <= sinceMillis) {
        break;
      }
    }
    if (found == null) {
      return current;
    }
    if (found.scale == null) {
      found.scale = Scale.granting(found.highest, forkers);
    }
    return found.scale;
  }

  /** Whether a verdict of that stamp has ceased to count. */
  public boolean hasExpired(long stampMillis) {
    return stampMillis + rules.lifeMillis() <= tickMillis;
  }

  /** The scale for expired verdicts of that stamp: no seat has risen or joined since their end. */
  public Scale asOf(long stampMillis, Scale scale) {
    long expiredMillis = stampMillis + rules.lifeMillis();
    int[] bySeat = new int[seats.limit()];
    for (Reporter key : seats.roster().seats()) {
      if (key.countsFromMillis() < expiredMillis) {
        bySeat[key.number()] =
            Math.min(scale.of(key.number()), past.ceiling(key.seat(), expiredMillis));
      }
    }
    return new Scale(bySeat, scale.granted());
  }

  /** See {@link PastWeights#recall}. */
  public void recallKeys(BitSet keys) {
    past.recall(keys, seats.roster());
  }

  /** The bar for them, which is that of the largest roster since their end. */
  public long barAsOf(long stampMillis, long bar) {
    int most = Math.max(seats.count(), past.mostSeats(stampMillis + rules.lifeMillis()));
    return Math.ceilDiv(bar * most, seats.count());
  }

  /** The least {@code bound} of a prefix's evidence that could be a quorum at any node. */
  public int leastBound() {
    return (int) Math.ceilDiv(seats.floor(), Weights.FULL);
  }

  /** The same, for a prefix that forkers may have accused to other nodes. */
  public int leastBoundWithForkers() {
    return forkers.isEmpty()
        ? leastBound()
        : (int) Math.max(1, Math.ceilDiv(seats.floor() - highestSince(0).granted(), Weights.FULL));
  }

  /** Only grows. No tally has come nearer to a bar, without news, by more than this has grown. */
  public long rise() {
    return rise;
  }

  private void startPeriod(long nowMillis) {
    if (Math.abs(nowMillis - periodMillis) < PERIOD_MILLIS) {
      return;
    }
    periodMillis = nowMillis;
    periods.removeIf(period ->
        period.beganWithAFall && Math.abs(nowMillis - period.startMillis) > 2 * PERIOD_MILLIS);
    periods.addLast(new Period(nowMillis, false, newest.clone()));
    while (periods.stream().filter(period -> !period.beganWithAFall).count()
        > rules.memoryMillis() / PERIOD_MILLIS + 2) {
      periods.removeFirst();
    }
  }

  private void update() {
    newest = new int[seats.limit()];
    believed = new int[seats.limit()];
    var lasting = new int[seats.limit()];
    for (Reporter key : seats.roster().seats()) {
      int seat = key.number();
      newest[seat] = hasForked(seat) ? 0 : weights.of(key.seat());
      believed[seat] = Math.min(newest[seat], weights.attested(key.seat()));
      for (Replaced table : replaced) {
        believed[seat] = Math.min(believed[seat], table.weights.of(key.seat()));
      }
      lasting[seat] = leftOut.get(seat) ? 0 : believed[seat];
      rise += (long) Math.max(0, lasting[seat] - current.of(seat)) * Entry.CERTAIN;
    }
    current = new Scale(lasting, 0);
    var ones = new int[seats.limit()];
    Arrays.setAll(ones, seat -> seats.has(seat) && !hasForked(seat) ? 1 : 0);
    heads = new Scale(ones, 0);
    for (Period period : periods) {
      period.highest = Arrays.copyOf(period.highest, newest.length);
      for (int seat = 0; seat < newest.length; seat++) {
        period.highest[seat] = seats.has(seat) ? Math.max(period.highest[seat], newest[seat]) : 0;
      }
      period.scale = null;
    }
    if (!periods.isEmpty() && !Arrays.equals(periods.getLast().highest, newest)) {
      if (periods.getLast().beganWithAFall && periods.getLast().startMillis == tickMillis) {
        periods.removeLast();
      }
      periods.addLast(new Period(tickMillis, true, newest.clone()));
    }
  }
}
