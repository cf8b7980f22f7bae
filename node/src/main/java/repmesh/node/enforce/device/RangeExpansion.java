package repmesh.node.enforce.device;

import static repmesh.node.crypto.NodeSalt.SALT;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedSet;

/**
 * The bans as single addresses, for bouncers that understand no range. A ban is expanded whole or
 * not at all, and those that are not are counted.
 */
final class RangeExpansion {
  /** Traefik is slow to take them, and waits for that: journal/what-a-device-cannot-express.md. */
  static final int MOST_ADDRESSES = 1 << 16;

  private static final int MOST_HOST_BITS = 16;
  private static final long MILLIS_PER_OWED_LIFT = 2;

  private final BanLog addresses;
  private final SaltedSet<Prefix> expanded = new SaltedSet<>(SALT);

  /** Oldest first. */
  private final SaltedSet<Prefix> waitingForRoom = new SaltedSet<>(SALT);

  private final SaltedSet<Prefix> tooWide = new SaltedSet<>(SALT);

  /** Lifts of ranges that only the last run may have expanded, newest last. */
  private final SaltedSet<Prefix> owedLifts = new SaltedSet<>(SALT);

  private final BanLog ranges;
  private final long lastRunEndsMillis;
  private long room = MOST_ADDRESSES;
  private boolean hasNewRoom;
  private long liftAtMillis = Long.MIN_VALUE;

  /** A lease after {@code openedMillis}, all that the last run banned has run out. */
  RangeExpansion(BanLog ranges, long openedMillis, long leaseMillis) {
    this.addresses = new BanLog(leaseMillis);
    this.ranges = ranges;
    this.lastRunEndsMillis = openedMillis + leaseMillis;
    ranges.liftsAfter(0).forEach(lift -> lift(lift.prefix(), lift.changedMillis()));
    ranges.bansAfter(0).forEach(ban -> ban(ban.prefix(), ban.changedMillis()));
  }

  BanLog log() {
    return addresses;
  }

  void ban(Prefix prefix, long nowMillis) {
    if (hostBits(prefix) > MOST_HOST_BITS) {
      tooWide.add(prefix);
    } else if (expanded.contains(prefix) || cost(prefix) <= room) {
      room -= expanded.add(prefix) ? cost(prefix) : 0;
      waitingForRoom.remove(prefix);
      owedLifts.remove(prefix);
      addressesOf(prefix).forEach(address -> addresses.ban(address, nowMillis));
    } else {
      waitingForRoom.add(prefix);
    }
  }

  void lift(Prefix prefix, long nowMillis) {
    tooWide.remove(prefix);
    if (hostBits(prefix) > MOST_HOST_BITS) {
      return;
    }
    waitingForRoom.remove(prefix);
    boolean wasExpanded = expanded.remove(prefix);
    hasNewRoom |= wasExpanded;
    room += wasExpanded ? cost(prefix) : 0;
    owedLifts.remove(prefix);
    if (wasExpanded || cost(prefix) == 0) {
      liftAddresses(prefix, nowMillis);
    } else if (nowMillis < lastRunEndsMillis) {
      owedLifts.add(prefix);
    }
  }

  /** Expands owed lifts, newest first, and no faster than bouncers can take them. */
  void liftSome(long nowMillis) {
    liftAtMillis = Math.max(liftAtMillis, nowMillis - MOST_ADDRESSES * MILLIS_PER_OWED_LIFT);
    if (nowMillis >= lastRunEndsMillis) {
      owedLifts.clear();
    }
    while (!owedLifts.isEmpty() && liftAtMillis < nowMillis) {
      Prefix range = owedLifts.removeLast();
      liftAtMillis += cost(range) * MILLIS_PER_OWED_LIFT;
      liftAddresses(range, nowMillis);
    }
  }

  /** What a bouncer may still drop, or null. */
  @Nullable String unsentLifts() {
    return owedLifts.isEmpty()
        ? null
        : "%,d of the ranges, such as %s".formatted(owedLifts.size(), owedLifts.getLast());
  }

  /** Gives the room that lifts have made to the bans that fit and have waited longest. */
  void fill(long nowMillis) {
    if (!hasNewRoom) {
      return;
    }
    hasNewRoom = false;
    for (Prefix waiting : List.copyOf(waitingForRoom)) {
      if (cost(waiting) <= room) {
        ban(waiting, nowMillis);
      }
    }
  }

  /** What is not in force, or null. */
  @Nullable String shortfall() {
    int count = tooWide.size() + waitingForRoom.size();
    return count == 0
        ? null
        : "%,d of the ranges, such as %s"
            .formatted(count, (tooWide.isEmpty() ? waitingForRoom : tooWide).first());
  }

  private void liftAddresses(Prefix range, long nowMillis) {
    addressesOf(range)
        .filter(address -> !addresses.isBanned(address) || !isExpanded(address))
        .forEach(address -> addresses.lift(address, nowMillis));
    addresses.forgetLifts(Long.MIN_VALUE, 0, 3 * MOST_ADDRESSES + ranges.liftCount());
  }

  private boolean isExpanded(Prefix address) {
    return Stream.iterate(address, Prefix::wider)
        .limit(MOST_HOST_BITS + 1)
        .anyMatch(expanded::contains);
  }

  /** A ban of one address is passed on as it is. */
  private static long cost(Prefix prefix) {
    return hostBits(prefix) == 0 ? 0 : 1L << hostBits(prefix);
  }

  private static int hostBits(Prefix prefix) {
    return (prefix.v6() ? 128 : 32) - prefix.length();
  }

  private static Stream<Prefix> addressesOf(Prefix prefix) {
    return LongStream.range(0, 1L << hostBits(prefix))
        .mapToObj(host ->
            prefix.v6()
                ? new Prefix(true, prefix.high(), prefix.low() | host, 128)
                : new Prefix(false, prefix.high() | host << 32, 0, 32));
  }
}
