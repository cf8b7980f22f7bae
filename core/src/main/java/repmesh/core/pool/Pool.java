package repmesh.core.pool;

import static repmesh.core.pool.Stance.ATTACK;
import static repmesh.core.pool.Stance.CLEAR;
import static repmesh.core.pool.Stance.NEVER;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;
import repmesh.core.pool.Dossier.Range;
import repmesh.core.roster.Roster;
import repmesh.core.trust.Evidence;
import repmesh.core.trust.Weights;

/** Weighs verdicts and decides. Times are mesh time. */
public final class Pool implements Evidence, Demand {
  /** A snapshot is split by prefix into this many parts, each under 4 MiB. */
  public static final int SNAPSHOT_PARTS = 4;

  /** More than any stamp is ahead of the present. */
  private static final long AHEAD_MILLIS = 5_000;

  /** How long a review that cannot block is put off, so that one serves many pages. */
  private static final long BATCH_MILLIS = 100;

  /** How long the weights of two nodes may be a whole step apart. */
  private static final long RECHECK_MILLIS = 2_000;

  /** A tally is too dear to make for every verdict on a blocked prefix. */
  private static final int SATIETY_STEP = 32;

  private final Rules rules;
  private final int ownSeat;
  private final Dossiers dossiers;
  private final Docket docket = new Docket();
  private final Outbox outbox = new Outbox();
  private final Scales scales;
  private final Tally tally;
  private final Agreement agreement;
  private final Judge judge;
  private final States states;
  private final Rounds rounds;
  private final Satiety satiety;

  /** The present as of the last call, for the calls that do not give it. */
  private long lastMillis;

  /** Hears of every change of state, at once. It must not call the pool. */
  public interface Listener {
    void changed(Prefix prefix, State from, State to);
  }

  public Pool(Rules rules, Roster roster, int ownSeat, RandomGenerator random, Listener listener) {
    this.rules = rules;
    this.ownSeat = ownSeat;
    dossiers = new Dossiers(random.nextLong());
    scales = new Scales(rules, roster);
    tally = new Tally(rules, scales);
    agreement = new Agreement(rules, ownSeat, scales, tally, outbox, random);
    judge = new Judge(rules, scales, tally, agreement, docket);
    states = new States(dossiers, docket, listener);
    rounds = new Rounds(rules, dossiers, docket, scales, tally, judge, states);
    satiety = new Satiety(dossiers, scales, tally);
  }

  /** The roster changed. */
  public void admit(Roster roster) {
    scales.admit(roster);
  }

  /** A new table. The first comes before any news. */
  public void reweigh(Weights weights, long nowMillis) {
    scales.tick(nowMillis);
    scales.reweigh(weights);
  }

  /** Counts one page, an empty one and this node's own too. Logs come interleaved in any order. */
  public void count(int seat, long stampMillis, News news, long nowMillis) {
    lastMillis = nowMillis;
    scales.heard(seat, stampMillis, nowMillis);
    if (stampMillis < nowMillis - rules.memoryMillis()) {
      return;
    }
    for (News.Item item : news.items()) {
      long loggedMillis = stampMillis - item.ageMillis();
      if (item.kind() != Kind.CONFIRM_ATTACK
          && item.confidence() > 0
          && loggedMillis >= nowMillis - rules.memoryMillis()) {
        countVerdict(seat, loggedMillis, item, nowMillis);
      }
    }
    for (Notice notice : news.notices()) {
      countNotice(seat, stampMillis, notice, nowMillis);
    }
  }

  /** A verdict of this node's own sensor, as soon as it is posted. */
  public void sense(Entry verdict, long nowMillis) {
    if (verdict.kind() == Kind.ATTACK) {
      states.sight(verdict.prefix(), verdict.confidence(), nowMillis + rules.lifeMillis());
    }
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
  }

  /** The node has caught up, its weights too. Until the first time only local decisions show. */
  public void open(long nowMillis) {
    rounds.caughtUp(nowMillis);
    if (!states.isOpen()) {
      states.open();
    }
  }

  /** Called every 50 ms or so. */
  public void tick(long nowMillis) {
    lastMillis = nowMillis;
    scales.tick(nowMillis);
    states.tick(nowMillis);
    outbox.tick(nowMillis);
    rounds.tick(nowMillis);
    satiety.tick(nowMillis);
  }

  @Override
  public boolean isSated(Prefix prefix) {
    return satiety.isSated(prefix);
  }

  /** Names who hears when a prefix stops being sated. */
  public void onWanted(Consumer<Prefix> listener) {
    satiety.onWanted(listener);
  }

  @Override
  public int headroom(Prefix prefix) {
    Dossier dossier = dossiers.find(prefix);
    int bar = (int) (scales.seats().threshold() / Weights.FULL);
    if (dossier == null) {
      return bar;
    }
    return dossier.settled ? BLOCKED : bar - dossier.bound(ATTACK);
  }

  @Override
  public boolean hasNotices() {
    return states.isOpen() && outbox.hasReady();
  }

  @Override
  public List<Notice> takeNotices(int max) {
    return hasNotices() ? outbox.take(max, lastMillis) : List.of();
  }

  /** Brings the prefix up to date first, so the listener may hear of it. */
  public Decision decide(Prefix prefix, long nowMillis) {
    states.expireSighting(prefix, nowMillis);
    if (!states.isOpen()) {
      return new Decision(prefix, states.of(prefix), 0, 0, 0);
    }
    Dossier dossier = Objects.requireNonNullElseGet(dossiers.find(prefix), Dossier::new);
    Case open = docket.find(prefix);
    if (open != null) {
      rounds.review(open, nowMillis);
    }
    rounds.checkWatch(prefix, dossier, nowMillis);
    return new Decision(
        prefix,
        states.of(prefix),
        scales.seats().share(tally.live(dossier, ATTACK, nowMillis)),
        scales.seats().share(tally.live(dossier, CLEAR, nowMillis)),
        tally.sites(dossier, nowMillis));
  }

  /**
   * The pooled blocks, less the allowlist: a block with an allowed network inside it comes as the
   * pieces that are left.
   */
  public List<Block> blocks(long nowMillis) {
    var blocks = new ArrayList<Block>();
    if (states.isOpen()) {
      docket
          .all()
          .filter(open -> open.isBlocked() && nowMillis < judge.untilMillis(open))
          .forEach(open -> {
            for (Prefix piece : states.allowlist().subtractFrom(open.prefix)) {
              blocks.add(new Block(piece, open.sinceMillis, judge.untilMillis(open)));
            }
          });
    }
    return blocks;
  }

  /** Visits every prefix whose state, as the listener last heard it, is not none. */
  public void forEachDecided(BiConsumer<Prefix, State> visitor) {
    states
        .all()
        .forEach((prefix, state) -> {
          if (state != State.NONE) {
            visitor.accept(prefix, state);
          }
        });
  }

  /** Benign confirmations come as clear verdicts. Of a seat's repeats, the first and last stay. */
  @Override
  public void forEachVerdict(Prefix prefix, Visitor visitor) {
    Dossier dossier = dossiers.find(prefix);
    if (dossier == null) {
      return;
    }
    for (Stance stance : Stance.values()) {
      Range range = dossier.verdicts(stance);
      for (int i = range.from(); i < range.to(); i++) {
        visitor.verdict(
            dossier.seat(i), stance == ATTACK, dossier.grade(i), dossier.millis(i, lastMillis));
      }
    }
  }

  /** The held blocks and lifts of one part, for this node's disk and for peers. */
  public byte[] snapshot(int part) {
    return Snapshot.write(docket.part(part));
  }

  /** Takes a part from this node's own disk, at start. Nothing expires until the pool opens. */
  public void restore(byte[] snapshot, long nowMillis) {
    Snapshot.merge(List.of(snapshot), 0, this::take);
  }

  /** Takes one part from peers. Up to {@code liarsAtMost} of the snapshots may be anything. */
  public void adopt(List<byte[]> snapshots, int liarsAtMost, long nowMillis) {
    Snapshot.merge(snapshots, liarsAtMost, this::take);
  }

  private void take(Snapshot.Row row) {
    Case open = docket.open(row.prefix());
    if (row.attackMillis() > open.quorumMillis(ATTACK)
        || row.clearMillis() > open.quorumMillis(CLEAR)) {
      open.raise(ATTACK, row.attackMillis());
      open.raise(CLEAR, row.clearMillis());
      // This quorum has led elsewhere for a while, so a lift need not wait.
      open.liftMillis = 0;
      docket.hasten(open, 0);
    }
    if (!states.isOpen() && row.sinceMillis() != NEVER && open.leads(ATTACK)) {
      open.sinceMillis =
          open.isBlocked() ? Math.min(open.sinceMillis, row.sinceMillis()) : row.sinceMillis();
    }
  }

  private void countVerdict(int seat, long stampMillis, News.Item item, long nowMillis) {
    Prefix prefix = item.prefix();
    Stance stance = Stance.of(item.kind() == Kind.ATTACK);
    long lifeMillis = rules.lifeMillis();
    Dossier dossier = dossiers.open(prefix);
    long repeatsMillis =
        dossier.addVerdict(stance, seat, item.confidence(), stampMillis, lifeMillis, nowMillis);
    // A repeat of a verdict that outlives all there are so far can renew a quorum, but make none.
    boolean adds = repeatsMillis == NEVER || repeatsMillis + lifeMillis <= nowMillis + AHEAD_MILLIS;
    if (stance == ATTACK && dossier.settled) {
      dossier.renewed = true;
    } else if (!judge.deservesCase(dossier)) {
      dossier.tracked = false;
    } else {
      Case open = docket.open(prefix);
      if (!dossier.tracked) {
        open.dueRise = 0;
      } else if (adds || open.hasQuorum()) {
        open.dueRise -= (long) scales.current().of(seat) * item.confidence();
      }
      boolean mayCross = scales.rise() >= open.dueRise;
      if (mayCross && stance == ATTACK) {
        rounds.reviewSoon(open, nowMillis);
      } else if (mayCross || !dossier.notices(stance).isEmpty()) {
        docket.hasten(open, nowMillis + BATCH_MILLIS);
      }
    }
    if (dossier.settled && dossier.size() % SATIETY_STEP == 0) {
      satiety.check(prefix, dossier, nowMillis);
    }
    if (stance == ATTACK && adds && !dossier.watched) {
      rounds.checkWatch(prefix, dossier, nowMillis);
    }
    if (stance == ATTACK && seat == ownSeat && stampMillis + lifeMillis > nowMillis) {
      states.sight(prefix, item.confidence(), stampMillis + lifeMillis);
    }
  }

  private void countNotice(int seat, long stampMillis, Notice notice, long nowMillis) {
    long quorumMillis = notice.quorumMillis();
    if (quorumMillis > stampMillis + AHEAD_MILLIS
        || quorumMillis < nowMillis - rules.memoryMillis()) {
      return;
    }
    Dossier dossier = dossiers.open(notice.prefix());
    if (dossier.settled && notice.attack() && !notice.second()) {
      Case held = docket.find(notice.prefix());
      if (held != null && agreement.isEcho(held, dossier, quorumMillis, nowMillis)) {
        return;
      }
    }
    int rank = notice.second() ? Dossier.SECOND : Dossier.CALL;
    if (dossier.addNotice(Stance.of(notice.attack()), seat, rank, quorumMillis, nowMillis)) {
      Case open =
          judge.deservesCase(dossier) ? docket.open(notice.prefix()) : docket.find(notice.prefix());
      if (open != null) {
        open.recheckMillis = notice.second() ? nowMillis + RECHECK_MILLIS : open.recheckMillis;
        docket.hasten(open, nowMillis);
      }
    }
  }
}
