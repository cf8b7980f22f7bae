package repmesh.core.decision;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/** Ranks what is known of a prefix into its state, and tells the listener of each change. */
public final class StateView {
  private static final int EXPIRIES_PER_TICK = 1_000;

  private final EvidenceStore evidence;
  private final DecisionTable table;
  private final DecisionEngine.Listener listener;
  private final OwnAccusations certain;
  private final OwnAccusations likely;
  private final Salt salt;
  private final HoldTimes times;
  private Allowlist allowlist = new Allowlist(List.of());
  private boolean open;
  private boolean usesLog;

  StateView(
      HoldTimes times,
      Salt salt,
      EvidenceStore evidence,
      DecisionTable table,
      DecisionEngine.Listener listener) {
    this.salt = salt;
    this.certain = new OwnAccusations(95, salt);
    this.likely = new OwnAccusations(80, salt);
    this.evidence = evidence;
    this.table = table;
    this.times = times;
    this.listener = listener;
  }

  public State of(Prefix prefix) {
    return of(prefix, isBlocked(prefix));
  }

  /** The pooled block of exactly this prefix, whatever the allowlist says. */
  public @Nullable Block block(Prefix prefix, long nowMillis) {
    return blockOf(table.get(prefix), nowMillis);
  }

  /**
   * The pooled blocks among so many rows, less the allowlist: a block with an allowed network
   * inside it comes as the pieces that are left.
   */
  public BlockList blocks(@Nullable Prefix after, int rows, long nowMillis) {
    return blocks(after, rows, nowMillis, allowlist);
  }

  /** All pooled blocks, whole, whatever this node allows. */
  public List<Block> blocksAllowedOrNot(long nowMillis) {
    return blocks(null, Integer.MAX_VALUE, nowMillis, new Allowlist(List.of())).blocks();
  }

  private BlockList blocks(@Nullable Prefix after, int rows, long nowMillis, Allowlist cutOut) {
    DecisionTable.Batch batch = table.after(after, rows);
    var blocks = new ArrayList<Block>();
    for (Quorums row : batch.rows()) {
      Block whole = blockOf(row, nowMillis);
      for (Prefix piece : whole == null ? List.<Prefix>of() : cutOut.subtractFrom(row.prefix())) {
        blocks.add(new Block(piece, row.sinceMillis(), times.untilMillis(row.attackMillis())));
      }
    }
    return new BlockList(blocks, batch.resumeAfter());
  }

  /** The prefix may have been blocked, freed or cleared. */
  void decided(Quorums before, Quorums after) {
    Prefix prefix = after.prefix();
    if (before.blocks() != after.blocks() || isAccused(prefix)) {
      State was = of(prefix, before.blocks());
      noteClears(prefix);
      announce(prefix, was, of(prefix, after.blocks()));
    }
  }

  /** A watch has just begun, or just ended. */
  void watchFlipped(Prefix prefix, boolean watched) {
    boolean blocked = isBlocked(prefix);
    announce(prefix, of(prefix, blocked, !watched), of(prefix, blocked, watched));
  }

  void posted(Prefix prefix, int confidence, long postedMillis, long diesMillis) {
    changeAccusations(prefix, each -> each.posted(prefix, confidence, postedMillis, diesMillis));
  }

  void retract(Prefix prefix, long postedMillis) {
    changeAccusations(prefix, each -> each.retract(prefix, postedMillis));
  }

  void redate(long byMillis) {
    for (Prefix prefix : List.copyOf(likely.prefixes())) {
      changeAccusations(prefix, each -> each.redate(prefix, byMillis));
    }
  }

  void logged(Prefix prefix, int confidence, long stampMillis, long diesMillis) {
    changeAccusations(prefix, each -> each.logged(prefix, confidence, stampMillis, diesMillis));
  }

  /**
   * The node has caught up, or has given up waiting to. Until then it replays its old verdicts
   * without the clears that may have ended them, and its enforcers keep what they had.
   */
  void useLog() {
    if (!usesLog) {
      usesLog = true;
      var before = new SaltedMap<Prefix, State>(salt);
      likely.prefixes().forEach(prefix -> before.put(prefix, of(prefix)));
      before.keySet().forEach(this::noteClears);
      certain.useLog();
      likely.useLog();
      before.forEach((prefix, state) -> announce(prefix, state, of(prefix)));
    }
  }

  private boolean isAccused(Prefix prefix) {
    return likely.knows(prefix) || certain.knows(prefix);
  }

  /** Visits the prefixes whose state is local. */
  void forEachLocal(Consumer<Block> visitor) {
    for (Prefix prefix : likely.prefixes()) {
      Block block =
          (evidence.isWatched(prefix) && likely.stands(prefix) ? likely : certain).block(prefix);
      if (block != null && of(prefix) == State.LOCAL) {
        visitor.accept(block);
      }
    }
  }

  void expireAccusation(Prefix prefix, long nowMillis) {
    changeAccusations(prefix, each -> each.expire(prefix, nowMillis));
  }

  void tick(long nowMillis) {
    for (int i = 0; i < EXPIRIES_PER_TICK; i++) {
      Prefix overdue = certain.overdue(nowMillis);
      overdue = overdue != null ? overdue : likely.overdue(nowMillis);
      if (overdue == null) {
        return;
      }
      expireAccusation(overdue, nowMillis);
    }
  }

  /** Replaces the allowlist. */
  public void allow(Allowlist next) {
    Map<Prefix, State> before = all(prefix -> allowlist.covers(prefix) != next.covers(prefix));
    allowlist = next;
    before.forEach((prefix, state) -> announce(prefix, state, of(prefix)));
  }

  /** A million prefixes may be watched, so they are announced as they are found. */
  void open() {
    open = true;
    table.all().filter(Quorums::blocks).forEach(row -> reveal(row.prefix(), true));
    evidence.forEachWatched(prefix -> {
      if (!isBlocked(prefix)) {
        reveal(prefix, false);
      }
    });
  }

  boolean isOpen() {
    return open;
  }

  Allowlist allowlist() {
    return allowlist;
  }

  private void changeAccusations(Prefix prefix, Consumer<OwnAccusations> change) {
    State before = of(prefix);
    change.accept(certain);
    change.accept(likely);
    noteClears(prefix);
    announce(prefix, before, of(prefix));
  }

  /** The accusations keep a copy, so that the state from before a change can still be told. */
  private void noteClears(Prefix prefix) {
    long quorumMillis = table.get(prefix).clearMillis();
    certain.cleared(prefix, quorumMillis);
    likely.cleared(prefix, quorumMillis);
  }

  private @Nullable Block blockOf(Quorums row, long nowMillis) {
    return open && row.blocks() && !times.hasExpired(row.attackMillis(), nowMillis)
        ? new Block(row.prefix(), row.sinceMillis(), times.untilMillis(row.attackMillis()))
        : null;
  }

  private void reveal(Prefix prefix, boolean blocked) {
    announce(prefix, of(prefix, false, false), of(prefix, blocked, !blocked));
  }

  private boolean isBlocked(Prefix prefix) {
    return table.get(prefix).blocks();
  }

  private State of(Prefix prefix, boolean blocked) {
    return of(prefix, blocked, !(open && blocked) && evidence.isWatched(prefix));
  }

  private State of(Prefix prefix, boolean blocked, boolean hasWatch) {
    if (allowlist.covers(prefix)) {
      return State.ALLOWED;
    }
    if (open && blocked) {
      return State.BLOCK;
    }
    boolean watched = open && hasWatch;
    if (certain.stands(prefix) || (watched && likely.stands(prefix))) {
      return State.LOCAL;
    }
    return watched ? State.WATCH : State.NONE;
  }

  /** Most clients want only blocks, and there are many times more watches. */
  public void forEachIn(Set<State> wanted, BiConsumer<Prefix, State> visitor) {
    Map<Prefix, State> found =
        wanted.equals(Set.of(State.BLOCK)) ? blocked(_ -> true) : all(_ -> true);
    found.forEach((prefix, state) -> {
      if (state != State.NONE && wanted.contains(state)) {
        visitor.accept(prefix, state);
      }
    });
  }

  private Map<Prefix, State> blocked(Predicate<Prefix> wanted) {
    var blocked = new SaltedMap<Prefix, State>(salt);
    table
        .all()
        .filter(row -> row.blocks() && wanted.test(row.prefix()))
        .forEach(row -> blocked.put(row.prefix(), of(row.prefix(), true)));
    return blocked;
  }

  /** Every prefix that is blocked, watched or accused here, allowed or not. It takes a while. */
  private Map<Prefix, State> all(Predicate<Prefix> wanted) {
    Map<Prefix, State> all = blocked(wanted);
    Consumer<Prefix> note =
        prefix -> {
          if (wanted.test(prefix)) {
            all.computeIfAbsent(prefix, _ -> of(prefix, false));
          }
        };
    certain.prefixes().forEach(note);
    evidence.forEachWatched(note);
    return all;
  }

  private void announce(Prefix prefix, State from, State to) {
    if (from != to) {
      listener.changed(prefix, from, to);
    }
  }
}
