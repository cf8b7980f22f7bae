package repmesh.core.pool;

import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.Cabinet;
import repmesh.core.evidence.Dossier;
import repmesh.core.evidence.Dossier.Range;
import repmesh.core.evidence.Mark;
import repmesh.core.evidence.Stance;
import repmesh.core.evidence.Tally;
import repmesh.core.host.MemoryScratch;
import repmesh.core.host.Scratch;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scales;
import repmesh.core.roster.Roster;
import repmesh.core.table.Salt;
import repmesh.core.trust.Evidence;
import repmesh.core.trust.Weights;

/** Weighs verdicts and decides. Times are mesh time. */
public final class Pool implements Evidence, Demand {
  /** A snapshot is split by prefix into this many parts, each under 4 MiB. */
  public static final int SNAPSHOT_PARTS = 4;

  /** A node that catches up hears a large sample at once, so it asks for far thinner slices. */
  public static final int SLICES = 256;

  /** The order of the rows in a snapshot. */
  public static final Comparator<Prefix> ORDER = Docket.ORDER;

  /** A page older than this is part of a replay, if the node has been away. */
  private static final long REPLAYED_MILLIS = 10_000;

  private final Rules rules;
  private final int ownSeat;
  private final Cabinet cabinet;
  private final Docket docket = new Docket();
  private final Outbox outbox;
  private final Scales scales;
  private final Tally tally;
  private final Judge judge;
  private final States states;
  private final LocalDecisions local;
  private final Rounds rounds;
  private final Intake intake;
  private final Trays trays;
  private final Restored restored;
  private final Adoption adoption;
  private final Blocklist blocklist;
  private final Doubts doubts;
  private final RosterChange rosterChange;

  /** The present as of the last call, for the calls that do not give it. */
  private long lastMillis;

  /** Hears of every change of state, at once. It must not call the pool. */
  public interface Listener {
    void changed(Prefix prefix, State from, State to);
  }

  /** A pool that keeps all its evidence in memory, however much there is. */
  public Pool(Rules rules, Roster roster, int ownSeat, RandomGenerator random, Listener listener) {
    this(rules, roster, ownSeat, new MemoryScratch(Long.MAX_VALUE), random, listener);
  }

  public Pool(
      Rules rules,
      Roster roster,
      int ownSeat,
      Scratch scratch,
      RandomGenerator random,
      Listener listener) {
    this.rules = rules;
    this.ownSeat = ownSeat;
    scales = new Scales(rules, roster);
    tally = new Tally(rules, scales);
    var salt = Salt.draw(random);
    outbox = new Outbox(salt);
    cabinet = new Cabinet(rules, scratch, salt.secret(), scales, tally, this::watchFlipped);
    states = new States(salt, cabinet, docket, listener);
    local = new LocalDecisions(rules.lifeMillis(), states);
    rosterChange = new RosterChange(docket, scales, tally);
    restored = new Restored(rules, salt, docket, cabinet, scales, tally, rosterChange);
    adoption = new Adoption(docket, states, restored);
    doubts = new Doubts(salt, docket, cabinet, scales, adoption, rosterChange);
    var agreement =
        new Agreement(rules, ownSeat, scales, tally, outbox, doubts, rosterChange, random);
    judge = new Judge(rules, scales, tally, agreement, rosterChange, docket);
    var reprieve = new Reprieve(rules, cabinet, scales, judge, scratch.memoryBytes());
    rounds = new Rounds(cabinet, docket, scales, judge, states, reprieve);
    blocklist = new Blocklist(docket, states, judge);
    intake = new Intake(scales, cabinet, docket, states, judge, rounds, reprieve, rosterChange);
    trays = new Trays(cabinet, intake, scratch.memoryBytes());
  }

  /** Takes the roster in force, which may be the same as before. */
  public void admit(Roster roster, long nowMillis) {
    Roster before = scales.seats().roster();
    scales.admit(roster);
    rosterChange.note(before, roster, nowMillis);
    rounds.barFell();
  }

  /** A new table. The first comes before any news. */
  public void reweigh(Weights weights, long nowMillis) {
    scales.tick(nowMillis);
    scales.reweigh(weights, nowMillis);
  }

  /** Counts one page, an empty one and this node's own too. Logs come interleaved in any order. */
  public void count(int seat, long stampMillis, News news, long nowMillis) {
    lastMillis = nowMillis;
    scales.heard(seat, stampMillis, nowMillis);
    long horizonMillis = nowMillis - rules.memoryMillis();
    boolean isReplay = stampMillis < nowMillis - REPLAYED_MILLIS && hasBeenAway(nowMillis);
    if (!isReplay) {
      cabinet.prefetch(news.items());
    }
    for (News.Item item : news.items()) {
      long loggedMillis = stampMillis - item.ageMillis();
      if (item.kind() != Kind.CONFIRM_ATTACK
          && item.confidence() > 0
          && loggedMillis >= horizonMillis) {
        countVerdict(seat, loggedMillis, item, isReplay, nowMillis);
      }
    }
    for (Notice notice : scales.seats().has(seat) ? news.notices() : List.<Notice>of()) {
      long quorumMillis = notice.quorumMillis();
      if (quorumMillis >= horizonMillis && quorumMillis <= stampMillis + Mark.AHEAD_MILLIS) {
        intake.notice(seat, notice, nowMillis);
      }
    }
    cabinet.trim(nowMillis);
  }

  public LocalDecisions local() {
    return local;
  }

  /** A fork was proved, just before the seat's weight drops. No more of its news will come. */
  public void forked(int seat, long nowMillis) {
    scales.tick(nowMillis);
    scales.forked(seat);
    rounds.forked();
  }

  /** Replaces the allowlist. */
  public void allow(List<Prefix> allowlist, long nowMillis) {
    states.allow(new Allowlist(allowlist));
  }

  /**
   * The node has turned stale. Once it misses news, it finds no quorum by itself until it is opened
   * again, since its weights may be ones that the mesh has left behind.
   */
  public void lag() {
    scales.turnedStale();
    states.useLog();
  }

  /** Whether the node has missed so much that it must catch up before it finds any quorum. */
  public boolean hasBeenAway(long nowMillis) {
    return scales.hasBeenAway(nowMillis);
  }

  /**
   * The node has caught up, and will open the pool once this says true. Each call does a part of
   * the work that would otherwise make {@link #open} take long.
   */
  public boolean settle(long nowMillis) {
    trays.putAway(nowMillis);
    restored.resolve(nowMillis);
    return rounds.settle(nowMillis);
  }

  /** The node has caught up, its weights too. Until the first time only local decisions show. */
  public void open(long nowMillis) {
    trays.putAway(nowMillis);
    restored.resolve(nowMillis);
    rounds.caughtUp(nowMillis);
    if (!states.isOpen()) {
      states.open();
    }
    states.useLog();
  }

  /** Called every 50 ms or so. */
  public void tick(long nowMillis) {
    beginTick(nowMillis);
    for (boolean hasMore = true; hasMore; ) {
      hasMore = step(nowMillis);
    }
  }

  /** Does a little of the tick, and tells whether there is more. */
  public boolean step(long nowMillis) {
    return rounds.step(nowMillis);
  }

  /**
   * A {@link #tick} that leaves its reviews to {@link #step}, so that news need not wait for them.
   */
  public void beginTick(long nowMillis) {
    lastMillis = nowMillis;
    scales.tick(nowMillis);
    states.tick(nowMillis);
    outbox.tick(nowMillis);
    trays.tick(nowMillis);
    rounds.tick(nowMillis);
    cabinet.tick(nowMillis);
    cabinet.trim(nowMillis);
  }

  /** The weights in use, and how far the news behind them goes. */
  public Scales scales() {
    return scales;
  }

  /** False for as long as evidence that the disk has lost would still count. */
  public boolean isWhole(long nowMillis) {
    return cabinet.isWhole(nowMillis);
  }

  @Override
  public boolean isSated(Prefix prefix) {
    Case open = docket.find(prefix);
    return open != null && open.sated;
  }

  /** Names who hears when a prefix stops being sated. It must not call the pool. */
  public void onWanted(Consumer<Prefix> listener) {
    judge.satiety().onWanted(listener);
  }

  @Override
  public int headroom(Prefix prefix) {
    Case open = docket.find(prefix);
    if (open != null && open.isBlocked() && open.liftMillis == Case.NOT_DUE) {
      return BLOCKED;
    }
    long byBound = scales.seats().threshold() / Weights.FULL - cabinet.attackBound(prefix);
    Dossier dossier = cabinet.find(prefix);
    long byTally =
        open != null && dossier != null && dossier.tracked
            ? (open.dueRise - scales.rise()) / Weights.FULL
            : 0;
    return (int) Math.max(0, Math.max(byBound, byTally));
  }

  @Override
  public boolean hasNotices() {
    return states.isOpen() && outbox.hasReady();
  }

  @Override
  public List<Notice> takeNotices(int max) {
    return hasNotices() ? outbox.take(max, lastMillis) : List.of();
  }

  public Doubts doubts() {
    return doubts;
  }

  /** Brings the prefix up to date first, so the listener may hear of it. */
  public Decision decide(Prefix prefix, long nowMillis) {
    states.expireSighting(prefix, nowMillis);
    if (!states.isOpen()) {
      return new Decision(prefix, states.of(prefix), 0, 0, 0);
    }
    trays.emptyFor(prefix, nowMillis);
    cabinet.trim(nowMillis);
    Dossier dossier = cabinet.read(prefix, nowMillis);
    Case open = docket.find(prefix);
    if (open != null) {
      rounds.review(open, nowMillis);
    }
    cabinet.checkWatch(prefix, dossier, nowMillis);
    return new Decision(
        prefix,
        states.of(prefix),
        scales.seats().share(tally.live(dossier, ATTACK, nowMillis)),
        scales.seats().share(tally.live(dossier, CLEAR, nowMillis)),
        tally.liveSites(dossier, nowMillis).cardinality());
  }

  /**
   * The support, at little cost and with no effect. Where the evidence is on the disk, it is the
   * upper bound instead.
   */
  public double supportInMemory(Prefix prefix, long nowMillis) {
    Dossier dossier = cabinet.find(prefix);
    return scales
        .seats()
        .share(
            dossier == null || dossier.isShelved()
                ? (long) cabinet.attackBound(prefix) * Weights.FULL
                : tally.live(dossier, ATTACK, nowMillis));
  }

  /**
   * The pooled blocks, less the allowlist: a block with an allowed network inside it comes as the
   * pieces that are left.
   */
  public List<Block> blocks(long nowMillis) {
    return blocks(0, SLICES, nowMillis);
  }

  /** Those of {@code count} of the {@link #SLICES}. */
  public List<Block> blocks(int firstSlice, int count, long nowMillis) {
    return blocklist.slices(firstSlice, count, nowMillis);
  }

  /** The pooled block of exactly this prefix, whatever the allowlist says. Reads no evidence. */
  public @Nullable Block block(Prefix prefix, long nowMillis) {
    return blocklist.find(prefix, nowMillis);
  }

  /** As the listener last heard it. Reads no evidence. */
  public State stateOf(Prefix prefix) {
    return states.of(prefix);
  }

  /** Visits every prefix whose state, as the listener last heard it, is wanted and is not none. */
  public void forEachDecided(Set<State> wanted, BiConsumer<Prefix, State> visitor) {
    states.forEachIn(wanted, visitor);
  }

  /** Benign confirmations come as clear verdicts. Of a seat's repeats, the first and last stay. */
  @Override
  public void forEachVerdict(Prefix prefix, Visitor visitor) {
    trays.emptyFor(prefix, lastMillis);
    cabinet.trim(lastMillis);
    Dossier dossier = cabinet.read(prefix, lastMillis);
    for (Stance stance : Stance.values()) {
      Range range = dossier.verdicts(stance);
      for (int i = range.from(); i < range.to(); i++) {
        visitor.verdict(
            dossier.seat(i), stance == ATTACK, dossier.grade(i), dossier.millis(i, lastMillis));
      }
    }
  }

  @Override
  public long diskWork() {
    return cabinet.work();
  }

  /** The held blocks and lifts of one part, for this node's disk. */
  public byte[] snapshot(int part) {
    return Snapshot.write(docket.part(part));
  }

  /** The same for so many slices in a row. */
  public byte[] slices(int first, int count) {
    return Snapshot.write(docket.slices(first, count));
  }

  /** Takes a part from this node's own disk, at start. Nothing expires until the pool opens. */
  public void restore(byte[] snapshot, long nowMillis) {
    adoption.restore(snapshot, nowMillis);
  }

  /** Takes one part from peers. Up to {@code liarsAtMost} of the snapshots may be anything. */
  public void adopt(List<byte[]> snapshots, int liarsAtMost, long nowMillis) {
    adoption.adopt(snapshots, liarsAtMost);
    restored.compare(snapshots, liarsAtMost);
  }

  private void countVerdict(
      int seat, long stampMillis, News.Item item, boolean isReplay, long nowMillis) {
    Stance stance = Stance.of(item.kind() == Kind.ATTACK);
    long mark = Mark.verdict(stance, seat, item.confidence(), stampMillis);
    if (seat == ownSeat) {
      local.logged(item, stampMillis, nowMillis);
    }
    if (isReplay) {
      trays.add(item.prefix(), mark, nowMillis);
    } else {
      int warm = rules.profile().warmHeadroom(scales.seats().count());
      boolean wasCold = headroom(item.prefix()) > warm;
      intake.verdict(item.prefix(), mark, nowMillis);
      if (wasCold && headroom(item.prefix()) <= warm) {
        judge.satiety().wanted(item.prefix());
      }
    }
  }

  private void watchFlipped(Prefix prefix, boolean watched) {
    states.watchFlipped(prefix, watched);
  }
}
