package repmesh.node.enforce.device;

import static repmesh.node.crypto.NodeSalt.SALT;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedMap;
import repmesh.core.table.SaltedSet;

/** How each prefix has ended up, banned or lifted, in the order of its last change. */
final class BanLog {
  private static final int MOST_NEWS = 2_000;
  private static final int MOST_AWAITED_LIFTS = 100_000;

  /** The enforcer renews three times in a lease. */
  private static final int LEASES_PER_BAN = 4;

  private static final double MOST_MILLIS_PER_RENEWAL = 50;

  /** Both are oldest first, and share no prefix. */
  private final SaltedMap<Prefix, Ban> bans = new SaltedMap<>(SALT);

  private final SaltedMap<Prefix, Ban> lifts = new SaltedMap<>(SALT);

  /** The last changes that were no renewals, newest first. Some have been overtaken. */
  private final ArrayDeque<Ban> news = new ArrayDeque<>();

  /** Spread over time, so that no new ban waits behind them all. */
  private final SaltedSet<Prefix> dueRenewals = new SaltedSet<>(SALT);

  /** Each ban and renewal that a bouncer may still hold, oldest first. */
  private final ArrayDeque<Ban> leases = new ArrayDeque<>();

  private final long leaseMillis;
  private double renewAtMillis;
  private long forgottenChange;
  private long lastChange;

  BanLog(long leaseMillis) {
    this.leaseMillis = leaseMillis;
  }

  /** One that is banned already is renewed in its turn. */
  void ban(Prefix prefix, long nowMillis) {
    if (!bans.containsKey(prefix)) {
      lifts.remove(prefix);
      lease(announce(prefix, nowMillis));
    } else if (dueRenewals.add(prefix) && dueRenewals.size() == 1) {
      renewAtMillis = nowMillis;
    }
  }

  /** A bouncer may hold any of them from the last run, with less time left than it was now told. */
  void renewAll(long nowMillis) {
    bans.keySet().forEach(prefix -> ban(prefix, nowMillis));
  }

  /** Makes the renewals whose turn has come. All have theirs within {@code roundMillis}. */
  void renewSome(long roundMillis, long nowMillis) {
    while (!dueRenewals.isEmpty() && renewAtMillis <= nowMillis) {
      Ban old = Objects.requireNonNull(bans.get(dueRenewals.removeFirst()));
      lease(new Ban(old.prefix(), nowMillis, ++lastChange, old.firstChange()));
      renewAtMillis += Math.min(MOST_MILLIS_PER_RENEWAL, (double) roundMillis / bans.size());
    }
  }

  void lift(Prefix prefix, long nowMillis) {
    bans.remove(prefix);
    dueRenewals.remove(prefix);
    lifts.putAndMoveToLast(prefix, announce(prefix, nowMillis));
  }

  /** Some bouncers let no ban run out, so an old lift stays until all have heard it, if it fits. */
  void forgetLifts(long beforeMillis, long heardByAll, int most) {
    while (!lifts.isEmpty()) {
      Ban oldest = lifts.firstEntry().getValue();
      boolean isAwaited = oldest.change() > heardByAll && lifts.size() <= MOST_AWAITED_LIFTS;
      if (lifts.size() <= most && (oldest.changedMillis() >= beforeMillis || isAwaited)) {
        break;
      }
      lifts.pollFirstEntry();
      forgottenChange = oldest.change();
    }
    while (!leases.isEmpty()
        && (leases.size() > most + LEASES_PER_BAN * bans.size()
            || leases.getFirst().changedMillis() < beforeMillis)) {
      leases.removeFirst();
    }
  }

  /** The bans of which an earlier lease has run out between those times. */
  Stream<Ban> renewedAndDue(long fromMillis, long toMillis) {
    return leases.stream()
        .takeWhile(old -> old.changedMillis() + leaseMillis <= toMillis)
        .filter(old -> old.changedMillis() + leaseMillis >= fromMillis)
        .flatMap(old -> Stream.ofNullable(bans.get(old.prefix())));
  }

  /** That of the newest lift that it no longer has. */
  long forgottenChange() {
    return forgottenChange;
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

  @Nullable Ban lastOf(Prefix prefix) {
    return bans.getOrDefault(prefix, lifts.get(prefix));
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
            Stream.ofNullable(lastOf(made.prefix()))
                .filter(present -> present.firstChange() == made.change()));
  }

  /** The bans that hold all of {@code inner}, narrowest first. */
  List<Ban> covering(Prefix inner) {
    return IntStream.rangeClosed(0, inner.length())
        .mapToObj(bits -> bans.get(inner.widenedTo(inner.length() - bits)))
        .filter(Objects::nonNull)
        .toList();
  }

  private void lease(Ban ban) {
    bans.putAndMoveToLast(ban.prefix(), ban);
    leases.add(ban);
  }

  private Ban announce(Prefix prefix, long nowMillis) {
    lastChange++;
    var made = new Ban(prefix, nowMillis, lastChange, lastChange);
    news.addFirst(made);
    if (news.size() > MOST_NEWS) {
      news.removeLast();
    }
    return made;
  }
}
