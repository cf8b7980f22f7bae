package repmesh.node.enforce.device;

import static repmesh.node.crypto.NodeSalt.SALT;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedMap;

/** How each prefix has ended up, banned or lifted, in the order of its last change. */
final class BanLog {
  private static final int MOST_NEWS = 2_000;

  /** Both are oldest first, and share no prefix. */
  private final SaltedMap<Prefix, Ban> bans = new SaltedMap<>(SALT);

  private final SaltedMap<Prefix, Ban> lifts = new SaltedMap<>(SALT);

  /** The last changes that were no renewals, newest first. Some have been overtaken. */
  private final ArrayDeque<Ban> news = new ArrayDeque<>();

  private long lastId;
  private long lastChange;

  void ban(Prefix prefix, long nowMillis) {
    Ban old = bans.get(prefix);
    lifts.remove(prefix);
    bans.putAndMoveToLast(
        prefix,
        old == null
            ? announce(++lastId, prefix, nowMillis)
            : new Ban(old.id(), prefix, nowMillis, ++lastChange, old.firstChange()));
  }

  void lift(Prefix prefix, long nowMillis) {
    Ban old = bans.remove(prefix);
    lifts.putAndMoveToLast(prefix, announce(old == null ? ++lastId : old.id(), prefix, nowMillis));
  }

  void forgetLifts(long beforeMillis, int most) {
    while (!lifts.isEmpty()
        && (lifts.size() > most || lifts.firstEntry().getValue().changedMillis() < beforeMillis)) {
      lifts.pollFirstEntry();
    }
  }

  long lastChange() {
    return lastChange;
  }

  int liftCount() {
    return lifts.size();
  }

  boolean isBanned(Prefix prefix) {
    return bans.containsKey(prefix);
  }

  List<Ban> bansAfter(long change) {
    return bans.lastValuesWhile(ban -> ban.change() > change);
  }

  List<Ban> liftsAfter(long change) {
    return lifts.lastValuesWhile(lift -> lift.change() > change);
  }

  /** The bans and lifts made since then that still stand, newest first. */
  Stream<Ban> newsSince(long millis) {
    return news.stream()
        .takeWhile(made -> made.changedMillis() >= millis)
        .flatMap(made ->
            Stream.ofNullable(bans.getOrDefault(made.prefix(), lifts.get(made.prefix())))
                .filter(present -> present.firstChange() == made.change()));
  }

  /** The bans that hold all of {@code inner}, narrowest first. */
  List<Ban> covering(Prefix inner) {
    return IntStream.rangeClosed(0, inner.length())
        .mapToObj(bits -> bans.get(inner.widenedTo(inner.length() - bits)))
        .filter(Objects::nonNull)
        .toList();
  }

  private Ban announce(long id, Prefix prefix, long nowMillis) {
    lastChange++;
    var made = new Ban(id, prefix, nowMillis, lastChange, lastChange);
    news.addFirst(made);
    if (news.size() > MOST_NEWS) {
      news.removeLast();
    }
    return made;
  }
}
