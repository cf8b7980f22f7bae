package repmesh.core.evidence;

import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.evidence.Tabs.NO_SLOT;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Consumer;
import repmesh.core.log.Entry;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scales;
import repmesh.core.quorum.Seats;
import repmesh.core.roster.Reporter;
import repmesh.core.trust.Weights;

/**
 * The evidence of one drawer once it is on the disk, behind an upper bound for each prefix.
 *
 * <p>The bound is the prefix's tab, plus what may be missing from that: its cell of the overflow,
 * and the flooders. It is never too low, so a quorum is never missed. A recount makes it exact.
 */
final class Cellar {
  /** How many times a cellar ages while a mark is held. */
  private static final int AGES = 6 * (Overflow.GENERATIONS - 1);

  /** At least, so that a watch ends in time also when the life is much shorter than the memory. */
  private static final int VISITS_PER_LIFE = 6;

  /** How many points under the floor a bound is recounted, so that the headroom is tight. */
  private static final int NEAR_POINTS = 3;

  private final Shared shared;
  private final Spill spill;
  private final Tabs tabs;
  private final Overflow overflow;
  private final EvictedPrefixes evicted;
  private final Tab tab = new Tab();

  /** How many hundredths make one unit of a tab's bound. */
  private final int unit;

  /** The highest floor under which a prefix lost its tab, since those were last searched. */
  private long evictionFloor;

  private long agedMillis;
  private int visits;
  private int ages;

  /** What all cellars have in common. */
  record Shared(
      Rules rules,
      Layout layout,
      long salt,
      Scales scales,
      Tally tally,
      Spool spool,
      Flooders flooders,
      WatchListener watchListener) {}

  Cellar(Shared shared, long nowMillis) {
    this.shared = shared;
    spill = new Spill(shared.spool, shared.layout);
    tabs = new Tabs(shared.layout.tabSets());
    overflow = new Overflow(shared.layout.overflowCells(), shared.layout.tabSets());
    evicted = new EvictedPrefixes(shared.spool, shared.layout);
    unit = 1 + (int) (seats().threshold() / Weights.FULL / Tab.MAX_BOUND);
    agedMillis = nowMillis;
  }

  /** Files a mark, and tells whether the prefix is now to be recounted. */
  boolean enter(Prefix prefix, long key, long mark, long nowMillis) {
    spill.append(key, mark, nowMillis);
    int seat = Mark.seat(mark);
    boolean isNotice = Mark.isNotice(mark);
    if (Reporter.isGuest(seat) && !isNotice) {
      return false;
    }
    int slot = tabs.find(prefix, key);
    if (slot == NO_SLOT) {
      if (!isNotice && shared.flooders.covers(seat, nowMillis)) {
        return isWarm(tab.unpack(0), key);
      }
      slot = tabs.weakest(key);
      if (!tabs.isFree(slot)) {
        shared.flooders.evicted(seat, nowMillis);
      }
      replace(slot, prefix, nowMillis);
    }
    tab.unpack(tabs.get(slot));
    tab.idle = 0;
    tab.noticed |= isNotice;
    tab.bound += Math.ceilDiv(isNotice ? Entry.CERTAIN : Mark.grade(mark), unit);
    long part = (long) shared.scales.current().of(seat) * Mark.grade(mark);
    boolean isAlive = Mark.millis(mark, nowMillis) + shared.rules.lifeMillis() > nowMillis;
    if (!isNotice && Mark.stance(mark) == ATTACK && part > 0 && isAlive) {
      tab.estimate += estimateOf(part);
      tab.addSite(seats().siteOf(seat));
    }
    boolean isDue = isDue(tab, key);
    store(slot, tab.watched || tab.suggestsWatch());
    return isDue;
  }

  long touch(long key) {
    return spill.touch(key) + tabs.touch(key) + overflow.touch(key);
  }

  long touchAll() {
    return spill.touchAll() + tabs.touchAll();
  }

  /** Takes over a dossier that was in memory only, or in a folder. */
  void takeOver(Prefix prefix, long key, Dossier dossier, long nowMillis) {
    for (int i = 0; i < dossier.size(); i++) {
      spill.append(key, dossier.mark(i), nowMillis);
    }
    int slot = claim(prefix, key, nowMillis);
    tab.unpack(0).watched = dossier.watched;
    tabs.set(slot, tab.pack());
    dossier.spilled = true;
    recounted(prefix, key, dossier, nowMillis);
  }

  /** Forgets a prefix whose marks go to a folder from now on. */
  void handOver(Prefix prefix, long key) {
    int slot = tabs.find(prefix, key);
    if (slot != NO_SLOT) {
      tabs.free(slot);
    }
  }

  void collect(long key, LongArrayList marks, long nowMillis) {
    spill.collect(key, marks, nowMillis);
  }

  void collectAll(long key, Long2ObjectMap<LongArrayList> marksByKey, long nowMillis) {
    spill.collectAll(key, marksByKey, nowMillis);
  }

  /** Makes the tab say just what the dossier does. */
  void recounted(Prefix prefix, long key, Dossier dossier, long nowMillis) {
    if (dossier.size() == 0 && tabs.find(prefix, key) == NO_SLOT && !isDue(tab.unpack(0), key)) {
      return;
    }
    int slot = claim(prefix, key, nowMillis);
    boolean wasWatched = tab.unpack(tabs.get(slot)).watched;
    int notices = Math.max(dossier.notices(ATTACK).size(), dossier.notices(CLEAR).size());
    int bound =
        Math.max(Math.max(dossier.bound(ATTACK), dossier.bound(CLEAR)), notices * Entry.CERTAIN);
    tab.unpack(0);
    tab.watched = wasWatched;
    tab.complete = true;
    tab.noticed = notices > 0;
    tab.bound = Math.ceilDiv(bound, unit);
    tab.near =
        (long) bound * Weights.FULL >= seats().floor() - 2 * NEAR_POINTS * seats().onePoint();
    tab.estimate = estimateOf(shared.tally.live(dossier, ATTACK, nowMillis));
    shared.tally.liveSites(dossier, nowMillis).stream().limit(3).forEach(tab::addSite);
    store(slot, shared.tally.isWatched(dossier, nowMillis));
  }

  /** In hundredths: no tally of the prefix is higher, whatever the weights. */
  int bound(Prefix prefix, long key) {
    return bound(look(prefix, key), overflow.bound(key));
  }

  /** Whether the prefix may have a quorum, or one that was called. */
  boolean isWarm(Prefix prefix, long key) {
    return isWarm(look(prefix, key), key);
  }

  /** Whether the prefix is warm, or was nearly so when it was last recounted. */
  boolean isNear(Prefix prefix, long key) {
    return look(prefix, key).near || isWarm(prefix, key);
  }

  boolean isNoticed(Prefix prefix, long key) {
    return look(prefix, key).noticed;
  }

  boolean isWatched(Prefix prefix, long key) {
    return look(prefix, key).watched;
  }

  void forEachWatched(Consumer<Prefix> visitor) {
    for (int slot = 0; slot < tabs.slots(); slot++) {
      if (tab.unpack(tabs.get(slot)).watched) {
        visitor.accept(tabs.prefix(slot));
      }
    }
  }

  /** Visits the prefixes that are warm. A bar that has fallen can add to them. */
  void forEachWarm(Consumer<Prefix> visitor, long nowMillis) {
    if (seats().floor() < evictionFloor
        && (long) bound(tab.unpack(0), overflow.highest()) * Weights.FULL >= seats().floor()) {
      evicted.forEach(
          prefix -> {
            if (isWarm(prefix, Drawer.keyOf(prefix, shared.salt))) {
              visitor.accept(prefix);
            }
          },
          nowMillis);
      evictionFloor = seats().floor();
    }
    for (int slot = 0; slot < tabs.slots(); slot++) {
      if (!tabs.isFree(slot)) {
        Prefix prefix = tabs.prefix(slot);
        if (isWarm(tab.unpack(tabs.get(slot)), Drawer.keyOf(prefix, shared.salt))) {
          visitor.accept(prefix);
        }
      }
    }
  }

  /** Fades the estimates and drops what is old, if it is time to, and tells whether it was. */
  boolean age(long nowMillis) {
    long stepMillis = (shared.rules.memoryMillis() + Mark.AHEAD_MILLIS) / AGES + 1;
    long lifeMillis = shared.rules.lifeMillis();
    long visitsPerAge = Math.ceilDiv(VISITS_PER_LIFE * stepMillis, lifeMillis);
    long visitMillis = Math.ceilDiv(stepMillis, visitsPerAge);
    if (nowMillis < agedMillis + visitMillis) {
      return false;
    }
    // A tab counts every visit for as long as a short life lasts, and only ages after that.
    long youth = visitsPerAge == 1 ? 0 : Math.ceilDiv(lifeMillis, visitMillis);
    boolean isAge = ++visits % visitsPerAge == 0;
    double kept = StrictMath.exp((double) (agedMillis - nowMillis) / lifeMillis);
    agedMillis = nowMillis;
    if (isAge && ++ages % (AGES / (Overflow.GENERATIONS - 1)) == 0) {
      overflow.turn();
    }
    for (int slot = 0; slot < tabs.slots(); slot++) {
      if (!tabs.isFree(slot)) {
        tab.unpack(tabs.get(slot));
        boolean isAlive = tab.idle * visitMillis < lifeMillis;
        boolean isOver = (isAge || tab.idle < youth) && tab.idle++ == youth + AGES;
        tab.estimate = isAlive ? (int) (tab.estimate * kept) : 0;
        // One point fades to this in a life.
        store(slot, tab.watched && tab.estimate >= Tab.ONE_POINT / Math.E);
        if (isOver) {
          tabs.free(slot);
        }
      }
    }
    return true;
  }

  private Tab look(Prefix prefix, long key) {
    int slot = tabs.find(prefix, key);
    return tab.unpack(slot == NO_SLOT ? 0 : tabs.get(slot));
  }

  private int bound(Tab of, int overflowed) {
    int units = of.bound + (of.complete ? 0 : overflowed);
    return units >= Tab.MAX_BOUND
        ? Dossier.MAX_BOUND
        : units * unit + (of.complete ? 0 : shared.flooders.bound());
  }

  private boolean isWarm(Tab of, long key) {
    return reaches(of, key, seats().floor());
  }

  private boolean isDue(Tab of, long key) {
    return reaches(of, key, seats().floor() - (of.near ? 0 : NEAR_POINTS * seats().onePoint()));
  }

  /** A quorum that is called may rest on forkers' verdicts that never came here. */
  private boolean reaches(Tab of, long key, long bar) {
    if (!of.noticed && (long) bound(of, overflow.highest()) * Weights.FULL < bar) {
      return false;
    }
    long missing = bar - (long) bound(of, of.complete ? 0 : overflow.bound(key)) * Weights.FULL;
    return missing <= 0
        || (of.noticed && shared.scales.highestSince(Stance.NEVER).granted() >= missing);
  }

  private int claim(Prefix prefix, long key, long nowMillis) {
    int slot = tabs.find(prefix, key);
    if (slot == NO_SLOT) {
      slot = tabs.weakest(key);
      replace(slot, prefix, nowMillis);
    }
    return slot;
  }

  private void replace(int slot, Prefix prefix, long nowMillis) {
    if (!tabs.isFree(slot)) {
      overflow.add(Drawer.keyOf(tabs.prefix(slot), shared.salt), tab.unpack(tabs.get(slot)).bound);
      evicted.add(tabs.prefix(slot), nowMillis);
      evictionFloor = Math.max(evictionFloor, seats().floor());
      store(slot, false);
    }
    tabs.take(slot, prefix);
  }

  /** Writes the tab back. The listener may look at other tabs, so that comes last. */
  private void store(int slot, boolean watched) {
    boolean flips = watched != tab.watched;
    tab.watched = watched;
    tabs.set(slot, tab.pack());
    if (flips) {
      shared.watchListener.flipped(tabs.prefix(slot), watched);
    }
  }

  private int estimateOf(long support) {
    return (int) Math.ceilDiv(support * Tab.ONE_POINT, seats().onePoint());
  }

  private Seats seats() {
    return shared.scales.seats();
  }
}
