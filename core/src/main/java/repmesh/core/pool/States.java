package repmesh.core.pool;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import repmesh.core.evidence.Cabinet;
import repmesh.core.log.Prefix;

/** Ranks what is known of a prefix into its state, and tells the listener of each change. */
final class States {
  private static final int EXPIRIES_PER_TICK = 1_000;

  private final Cabinet cabinet;
  private final Docket docket;
  private final Pool.Listener listener;
  private final Sightings certain = new Sightings(95);
  private final Sightings likely = new Sightings(80);
  private Allowlist allowlist = new Allowlist(List.of());
  private boolean open;

  States(Cabinet cabinet, Docket docket, Pool.Listener listener) {
    this.cabinet = cabinet;
    this.docket = docket;
    this.listener = listener;
  }

  State of(Prefix prefix) {
    return of(prefix, isBlocked(prefix));
  }

  /** Makes a change that concerns one prefix. */
  private void change(Prefix prefix, Runnable change) {
    State before = of(prefix);
    change.run();
    announce(prefix, before, of(prefix));
  }

  /** A case was just blocked, or just freed. */
  void blockFlipped(Case ruled) {
    Prefix prefix = ruled.prefix;
    announce(prefix, of(prefix, !ruled.isBlocked()), of(prefix, ruled.isBlocked()));
  }

  /** A watch has just begun, or just ended. */
  void watchFlipped(Prefix prefix, boolean watched) {
    boolean blocked = isBlocked(prefix);
    announce(prefix, of(prefix, blocked, !watched), of(prefix, blocked, watched));
  }

  void sight(Prefix prefix, int confidence, long diesMillis) {
    change(
        prefix,
        () -> {
          certain.add(prefix, confidence, diesMillis);
          likely.add(prefix, confidence, diesMillis);
        });
  }

  void expireSighting(Prefix prefix, long nowMillis) {
    change(
        prefix,
        () -> {
          certain.expire(prefix, nowMillis);
          likely.expire(prefix, nowMillis);
        });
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
    if (certain.has(prefix) || (watched && likely.has(prefix))) {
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
    var blocked = new LinkedHashMap<Prefix, State>();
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
