package repmesh.node.enforce.device;

import static java.nio.charset.StandardCharsets.UTF_8;
import static repmesh.node.crypto.NodeSalt.SALT;

import java.security.MessageDigest;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedSet;
import repmesh.node.config.Enforcing;
import repmesh.node.enforce.device.BouncerPosition.Replicas;

/** The bans that CrowdSec's bouncers fetch. The enforcer's thread writes, and the API's reads. */
public final class Bouncers implements Device {
  /** For a poll whose connection says nothing about who sent it. */
  public static final long NO_CONNECTION = 0;

  /** The same, but a proxy has named the machine that it came from. */
  public static final long FORWARDED = -1;

  static final long SILENCE_MILLIS = 120_000;
  private static final String FIREWALL = "crowdsec-firewall-bouncer";

  /** Twice as many as the enforcer asks for, so each is over before the next begins. */
  private static final int RENEWAL_ROUNDS_PER_LEASE = 6;

  private static final int MOST_LIFTS = 1_000_000;

  /** One that is forgotten gets everything again. */
  private static final int MOST_POSITIONS = 4_096;

  /** A burst takes the lock many times, so that the API's thread never waits long for it. */
  private static final int CHANGES_PER_LOCK = 256;

  private final List<byte[]> keys;
  private final Enforcing.ToBouncers target;
  private final int firstRangeKey;
  private final int firstAddressKey;
  private final long leaseMillis;
  private final boolean limits;
  private final BouncerStarts starts;
  private final BanLog ranges;
  private final LinkedHashMap<Client, BouncerPosition> positions =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final CompletableFuture<Bouncers> loaded = new CompletableFuture<>();
  private @Nullable Expanded expanded;
  private long openedMillis;
  private long heardMillis;

  /** The last firewall bouncer whose key does not say in which mode it runs. */
  private @Nullable Client undeclared;

  private long undeclaredMillis;

  /** The last poll of a bouncer that has missed lifts, and of one that skips IPv6 ranges. */
  private @Nullable Visit behind;

  private @Nullable Visit withoutIpv6;
  private final SaltedSet<Prefix> ipv6Ranges = new SaltedSet<>(SALT);

  private record Visit(Client client, long millis) {
    boolean isRecent(long nowMillis) {
      return nowMillis - millis <= SILENCE_MILLIS;
    }
  }

  /**
   * One bouncer. Replicas share a key, so its address and its product count too.
   *
   * @param takesRanges if not, it is given their addresses
   */
  public record Client(int key, String address, String product, boolean takesRanges) {
    /** It may run a program for each decision, and polls no further meanwhile. */
    boolean isSlow() {
      return product.equals(FIREWALL) || product.equals("crowdsec-custom-bouncer");
    }

    /** It empties its sets as it starts. */
    boolean startsEmpty() {
      return product.equals(FIREWALL) && takesRanges;
    }

    /** In stream mode it looks an IPv6 client up only by its address. No request shows that. */
    boolean skipsIpv6Ranges() {
      return product.equals("nodejs-cs-bouncer") && takesRanges;
    }

    /** In nftables mode it skips what is in its set. It deletes before it adds. */
    boolean ignoresRenewals() {
      return product.equals(FIREWALL) && !takesRanges;
    }
  }

  /**
   * It has every change after {@code afterChange}.
   *
   * @param owedLifts so many of {@code deleted}, from its start, must be told
   */
  public record Poll(List<Ban> added, List<Ban> deleted, int owedLifts, long afterChange) {
    public List<Ban> deletedLessRepeats(Predicate<Prefix> isSpared) {
      return Stream.concat(
              deleted.stream().limit(owedLifts),
              deleted.stream().skip(owedLifts).filter(lift -> !isSpared.test(lift.prefix())))
          .toList();
    }
  }

  /** Made when the first bouncer needs it. {@code client} is the last that did. */
  private record Expanded(RangeExpansion bans, Client client, long askedMillis) {}

  public Bouncers(Enforcing.ToBouncers target, long leaseMillis) {
    this(target, leaseMillis, false, BouncerStarts.inMemory());
  }

  public Bouncers(
      Enforcing.ToBouncers target, long leaseMillis, boolean limits, BouncerStarts starts) {
    this.starts = starts;
    this.limits = limits;
    this.keys = target.allKeys().stream().map(key -> key.getBytes(UTF_8)).toList();
    this.target = target;
    this.firstRangeKey = target.keys().size();
    this.firstAddressKey = firstRangeKey + target.rangeKeys().size();
    this.leaseMillis = leaseMillis;
    this.ranges = new BanLog(leaseMillis);
  }

  @Override
  public boolean limits() {
    return limits;
  }

  /** The number of this key. */
  public OptionalInt admit(String key) {
    OptionalInt found = OptionalInt.empty();
    for (int i = 0; i < keys.size(); i++) {
      found = MessageDigest.isEqual(key.getBytes(UTF_8), keys.get(i)) ? OptionalInt.of(i) : found;
    }
    return found;
  }

  public boolean isAddressKey(int key) {
    return key >= firstAddressKey;
  }

  /**
   * Why the bouncer cannot be served, or null. In nftables mode a firewall bouncer blocks only the
   * first address of a range, and its requests are the same in every mode.
   */
  public synchronized @Nullable String refusal(Client client, long nowMillis) {
    if (!client.product().equals(FIREWALL)
        || !client.takesRanges()
        || client.key() >= firstRangeKey) {
      return null;
    }
    heardMillis = nowMillis;
    undeclared = client;
    undeclaredMillis = nowMillis;
    return refusalOf(client);
  }

  /** What a bouncer has yet to hear. If it has just started, that is everything. */
  public synchronized Poll poll(Client client, long connection, boolean startup, long nowMillis) {
    heardMillis = nowMillis;
    BanLog log = client.takesRanges() ? ranges : expandFor(client, nowMillis);
    renewSome(nowMillis);
    BouncerPosition position = positionOf(client);
    Poll poll = position.answer(log, connection, startup, lapsedAt(nowMillis), nowMillis);
    if (position.hasMissedLifts()) {
      behind = new Visit(client, nowMillis);
    } else if (behind != null && behind.client().equals(client)) {
      behind = null;
    }
    if (client.skipsIpv6Ranges()) {
      withoutIpv6 = new Visit(client, nowMillis);
    }
    return poll;
  }

  /** The answer was refused or cut short, so the bouncer has yet to hear all of it. */
  public synchronized void undelivered(Client client, Poll poll) {
    positionOf(client).goBackTo(poll.afterChange);
  }

  /** Until then, a ban of the last run may be missing. */
  public CompletableFuture<Bouncers> whenLoaded() {
    return loaded;
  }

  @Override
  public void loaded() {
    if (loaded.complete(this)) {
      synchronized (this) {
        if (expanded != null) {
          expanded.bans().log().renewAll(Uptime.millis());
        }
      }
    }
  }

  /** The bans that hold all of {@code inner}, for a bouncer that asks as each client comes. */
  public synchronized List<Ban> covering(Prefix inner) {
    heardMillis = Uptime.millis();
    return ranges.covering(inner);
  }

  public synchronized List<Ban> all() {
    heardMillis = Uptime.millis();
    return ranges.bansAfter(0);
  }

  /** Never 0, which to ipset means for ever. */
  public long secondsLeft(Ban ban) {
    return Math.max(1, (ban.changedMillis() + leaseMillis - Uptime.millis()) / 1000);
  }

  @Override
  public synchronized void open(long nowMillis) {
    openedMillis = nowMillis;
    heardMillis = nowMillis;
  }

  /** Adding first keeps in force the addresses of a range that is replaced by its pieces. */
  @Override
  public void change(List<Prefix> added, List<Prefix> removed, long nowMillis) {
    inTurns(added, prefix -> ban(prefix, nowMillis));
    inTurns(removed, prefix -> lift(prefix, nowMillis));
  }

  /** There is no telling what else a bouncer holds. That ends with its lease. */
  @Override
  public void sweep(Collection<Prefix> wanted) {}

  @Override
  public boolean canSweep() {
    return false;
  }

  @Override
  public synchronized long tend(long nowMillis) {
    long lapsedMillis = lapsedAt(nowMillis);
    ranges.forgetLifts(lapsedMillis, heardByAll(true), MOST_LIFTS);
    if (expanded != null) {
      expanded.bans().log().forgetLifts(lapsedMillis, heardByAll(false), MOST_LIFTS);
      expanded.bans().fill(nowMillis);
    }
    renewSome(nowMillis);
    return nowMillis + leaseMillis / RENEWAL_ROUNDS_PER_LEASE;
  }

  @Override
  public synchronized @Nullable String complaint(long nowMillis) {
    if (!limits && nowMillis - heardMillis > SILENCE_MILLIS) {
      return "no bouncer has asked for 2 minutes; is one running, with this node's API and a key?";
    }
    if (undeclared != null && nowMillis - undeclaredMillis <= SILENCE_MILLIS) {
      return refusalOf(undeclared);
    }
    if (!limits && behind != null && behind.isRecent(nowMillis)) {
      return "%s at %s was away for too long to hear of all lifts; restart it, or it may keep those bans"
          .formatted(behind.client().product(), behind.client().address());
    }
    if (withoutIpv6 != null && withoutIpv6.isRecent(nowMillis) && !ipv6Ranges.isEmpty()) {
      return "%s at %s takes no IPv6 range, and lacks %,d, such as %s; put it in live mode"
          .formatted(
              withoutIpv6.client().product(),
              withoutIpv6.client().address(),
              ipv6Ranges.size(),
              ipv6Ranges.first());
    }
    if (expanded == null || nowMillis - expanded.askedMillis() > SILENCE_MILLIS) {
      return null;
    }
    String lacking = expanded.bans().shortfall();
    String unsent = expanded.bans().unsentLifts();
    if (lacking == null && unsent != null) {
      return "%s at %s has yet to hear of the end of %s; restart it to free them at once"
          .formatted(expanded.client().product(), expanded.client().address(), unsent);
    }
    return lacking == null
        ? null
        : ("%s at %s takes only single addresses, and lacks %s: they are too many or too wide to"
                + " expand; put it in live or ipset mode")
            .formatted(expanded.client().product(), expanded.client().address(), lacking);
  }

  @Override
  public void close() {}

  private long lapsedAt(long nowMillis) {
    return nowMillis - leaseMillis - BouncerPosition.SHARED_REPEAT_MILLIS;
  }

  private long heardByAll(boolean takeRanges) {
    return positions.entrySet().stream()
        .filter(one -> one.getKey().takesRanges() == takeRanges)
        .mapToLong(one -> one.getValue().settledChange())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private Replicas replicasOf(Client client) {
    String key = target.allKeys().stream().skip(client.key()).findFirst().orElse("");
    if (target.loneKeys().contains(key)) {
      return Replicas.NONE;
    }
    return target.sharedKeys().contains(key) ? Replicas.CERTAIN : Replicas.POSSIBLE;
  }

  private static String refusalOf(Client client) {
    return ("the firewall bouncer at %s is refused, since its key does not say its mode; under"
            + " [enforce.crowdsec], move the key to address_keys = [\"KEY\"] for nftables, or else to"
            + " range_keys = [\"KEY\"]")
        .formatted(client.address());
  }

  private BanLog expandFor(Client client, long nowMillis) {
    RangeExpansion bans =
        expanded == null ? new RangeExpansion(ranges, openedMillis, leaseMillis) : expanded.bans();
    if (client.ignoresRenewals() && !positions.containsKey(client)) {
      bans.log().renewAll(nowMillis + 1);
    }
    expanded = new Expanded(bans, client, nowMillis);
    bans.liftSome(nowMillis);
    return bans.log();
  }

  private void renewSome(long nowMillis) {
    ranges.renewSome(leaseMillis / RENEWAL_ROUNDS_PER_LEASE, nowMillis);
    if (expanded != null) {
      expanded.bans().log().renewSome(leaseMillis / RENEWAL_ROUNDS_PER_LEASE, nowMillis);
    }
  }

  private BouncerPosition positionOf(Client client) {
    BanLog log = client.takesRanges() || expanded == null ? ranges : expanded.bans().log();
    BouncerPosition position =
        positions.computeIfAbsent(
            client, _ -> new BouncerPosition(client, replicasOf(client), starts, log.lastChange()));
    if (positions.size() > MOST_POSITIONS) {
      positions.pollFirstEntry();
    }
    return position;
  }

  private void inTurns(List<Prefix> prefixes, Consumer<Prefix> change) {
    prefixes.stream()
        .gather(Gatherers.windowFixed(CHANGES_PER_LOCK))
        .forEach(some -> {
          synchronized (this) {
            some.forEach(change);
          }
        });
  }

  private void ban(Prefix prefix, long nowMillis) {
    ranges.ban(prefix, nowMillis);
    if (prefix.v6() && !Addresses.isSingle(prefix)) {
      ipv6Ranges.add(prefix);
    }
    if (expanded != null) {
      expanded.bans().ban(prefix, nowMillis);
    }
  }

  private void lift(Prefix prefix, long nowMillis) {
    ranges.lift(prefix, nowMillis);
    ipv6Ranges.remove(prefix);
    if (expanded != null) {
      expanded.bans().lift(prefix, nowMillis);
    }
  }
}
