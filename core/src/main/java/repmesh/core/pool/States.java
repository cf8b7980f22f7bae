package repmesh.core.pool;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import repmesh.core.evidence.Cabinet;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/** Ranks what is known of a prefix into its state, and tells the listener of each change. */
final class States {
  private static final int EXPIRIES_PER_TICK = 1_000;

  private final Cabinet cabinet;
  private final Docket docket;
  private final Pool.Listener listener;
  private final Sightings certain;
  private final Sightings likely;
  private final Salt salt;
  private Allowlist allowlist = new Allowlist(List.of());
  private boolean open;
  private boolean usesLog;

  States(Salt salt, Cabinet cabinet, Docket docket, Pool.Listener listener) {
    this.salt = salt;
    this.certain = new Sightings(95, salt);
    this.likely = new Sightings(80, salt);
    this.cabinet = cabinet;
    this.docket = docket;
    this.listener = listener;
  }

  State of(Prefix prefix) {
    return of(prefix, isBlocked(prefix));
  }

  /** A case was just reviewed, so it may have been blocked, freed or cleared. */
  void reviewed(Case ruled, boolean wasBlocked) {
    Prefix prefix = ruled.prefix;
    if (ruled.isBlocked() != wasBlocked || isSighted(prefix)) {
      State before = of(prefix, wasBlocked);
      noteClears(prefix);
      announce(prefix, before, of(prefix, ruled.isBlocked()));
    }
  }

  /** A watch has just begun, or just ended. */
  void watchFlipped(Prefix prefix, boolean watched) {
    boolean blocked = isBlocked(prefix);
    announce(prefix, of(prefix, blocked, !watched), of(prefix, blocked, watched));
  }

  void posted(Prefix prefix, int confidence, long postedMillis, long diesMillis) {
    changeSightings(prefix, each -> each.posted(prefix, confidence, postedMillis, diesMillis));
  }

  void retract(Prefix prefix, long postedMillis) {
    changeSightings(prefix, each -> each.retract(prefix, postedMillis));
  }

  void logged(Prefix prefix, int confidence, long stampMillis, long diesMillis) {
    changeSightings(prefix, each -> each.logged(prefix, confidence, stampMillis, diesMillis));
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

  boolean isSighted(Prefix prefix) {
    return likely.knows(prefix) || certain.knows(prefix);
  }

  /** Visits the prefixes whose state is local. */
  void forEachLocal(Consumer<Block> visitor) {
    for (Prefix prefix : likely.prefixes()) {
      Block block =
          (cabinet.isWatched(prefix) && likely.stands(prefix) ? likely : certain).block(prefix);
      if (block != null && of(prefix) == State.LOCAL) {
        visitor.accept(block);
      }
    }
  }

  void expireSighting(Prefix prefix, long nowMillis) {
    changeSightings(prefix, each -> each.expire(prefix, nowMillis));
  }

  void tick(long nowMillis) {
    for (int i = 0; i < EXPIRIES_PER_TICK; i++) {
      Prefix overdue = certain.overdue(nowMillis);
      overdue = overdue != null ? overdue : likely.overdue(nowMillis);
      if (overdue == null) {
        return;
      }
      expireSighting(overdue, nowMillis);
    }
  }

  void allow(Allowlist next) {
    Map<Prefix, State> before = all(prefix -> allowlist.covers(prefix) != next.covers(prefix));
    allowlist = next;
    before.forEach((prefix, state) -> announce(prefix, state, of(prefix)));
  }

  /** A million prefixes may be watched, so they are announced as they are found. */
  void open() {
    open = true;
    docket.all().filter(Case::isBlocked).forEach(next -> reveal(next.prefix, true));
    cabinet.forEachWatched(prefix -> {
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

  private void changeSightings(Prefix prefix, Consumer<Sightings> change) {
    State before = of(prefix);
    change.accept(certain);
    change.accept(likely);
    noteClears(prefix);
    announce(prefix, before, of(prefix));
  }

  /** The sightings keep a copy, since a case's times also change where nothing is announced. */
  private void noteClears(Prefix prefix) {
    Case found = docket.find(prefix);
    long quorumMillis = found == null ? Stance.NEVER : found.quorumMillis(Stance.CLEAR);
    certain.cleared(prefix, quorumMillis);
    likely.cleared(prefix, quorumMillis);
  }

  private void reveal(Prefix prefix, boolean blocked) {
    announce(prefix, of(prefix, false, false), of(prefix, blocked, !blocked));
  }

  private boolean isBlocked(Prefix prefix) {
    Case found = docket.find(prefix);
    return found != null && found.isBlocked();
  }

  private State of(Prefix prefix, boolean blocked) {
    return of(prefix, blocked, !(open && blocked) && cabinet.isWatched(prefix));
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
  void forEachIn(Set<State> wanted, BiConsumer<Prefix, State> visitor) {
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
    docket
        .all()
        .filter(next -> next.isBlocked() && wanted.test(next.prefix))
        .forEach(next -> blocked.put(next.prefix, of(next.prefix, true)));
    return blocked;
  }

  /** Every prefix that is blocked, watched or sighted, allowed or not. It takes a while. */
  private Map<Prefix, State> all(Predicate<Prefix> wanted) {
    Map<Prefix, State> all = blocked(wanted);
    Consumer<Prefix> note =
        prefix -> {
          if (wanted.test(prefix)) {
            all.computeIfAbsent(prefix, _ -> of(prefix, false));
          }
        };
    certain.prefixes().forEach(note);
    cabinet.forEachWatched(note);
    return all;
  }

  private void announce(Prefix prefix, State from, State to) {
    if (from != to) {
      listener.changed(prefix, from, to);
    }
  }
}
