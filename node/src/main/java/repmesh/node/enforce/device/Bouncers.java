package repmesh.node.enforce.device;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.Enforcing;
import repmesh.node.logbook.Logbook;

/** The bans that CrowdSec's bouncers fetch. The enforcer's thread writes, and the API's reads. */
public final class Bouncers implements Device {
  private static final Logbook LOG = Logbook.of(Bouncers.class);
  private static final long SILENCE_MILLIS = 120_000;
  private static final int MOST_LIFTS = 1_000_000;

  /** One that is forgotten gets everything again. */
  private static final int MOST_POSITIONS = 4_096;

  /** A burst takes the lock many times, so that the API's thread never waits long for it. */
  private static final int CHANGES_PER_LOCK = 256;

  private final List<byte[]> keys;
  private final int firstAddressKey;
  private final long leaseMillis;
  private final boolean limits;
  private final BanLog ranges = new BanLog();
  private final LinkedHashMap<Client, BouncerPosition> positions =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final CompletableFuture<Bouncers> loaded = new CompletableFuture<>();
  private @Nullable Expanded expanded;
  private long heardMillis;

  /**
   * One bouncer. Replicas share a key, so its address and its product count too.
   *
   * @param takesRanges if not, it is given their addresses
   */
  public record Client(int key, String address, String product, boolean takesRanges) {}

  /** It has every change after {@code afterChange}. */
  public record Poll(List<Ban> added, List<Ban> deleted, long afterChange) {}

  /** Made when the first bouncer needs it. {@code client} is the last that did. */
  private record Expanded(RangeExpansion bans, Client client, long askedMillis) {}

  public Bouncers(Enforcing.ToBouncers target, long leaseMillis) {
    this(target, leaseMillis, false);
  }

  Bouncers(Enforcing.ToBouncers target, long leaseMillis, boolean limits) {
    this.limits = limits;
    this.keys =
        Stream.concat(target.keys().stream(), target.addressKeys().stream())
            .map(key -> key.getBytes(UTF_8))
            .toList();
    this.firstAddressKey = target.keys().size();
    this.leaseMillis = leaseMillis;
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

  /** What a bouncer has yet to hear. If it has just started, that is everything. */
  public synchronized Poll poll(Client client, boolean startup, long nowMillis) {
    heardMillis = nowMillis;
    BouncerPosition position = positionOf(client);
    if (startup) {
      position.goBackTo(0);
    }
    if (client.takesRanges()) {
      return position.answer(ranges, nowMillis);
    }
    RangeExpansion bans = expanded == null ? new RangeExpansion(ranges) : expanded.bans();
    expanded = new Expanded(bans, client, nowMillis);
    return position.answer(bans.log(), nowMillis);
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
    loaded.complete(this);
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

  /** A bouncer that has not heard of a lift within a lease has let the ban lapse. */
  @Override
  public synchronized long tend(long nowMillis) {
    long lapsedMillis = nowMillis - leaseMillis - BouncerPosition.REPEAT_MILLIS;
    ranges.forgetLifts(lapsedMillis, MOST_LIFTS);
    if (expanded != null) {
      expanded.bans().log().forgetLifts(lapsedMillis, MOST_LIFTS);
      expanded.bans().fill(nowMillis);
    }
    return Long.MAX_VALUE;
  }

  @Override
  public synchronized @Nullable String complaint(long nowMillis) {
    if (!limits && nowMillis - heardMillis > SILENCE_MILLIS) {
      return "no bouncer has asked for 2 minutes; is one running, with this node's API and a key?";
    }
    if (expanded == null || nowMillis - expanded.askedMillis() > SILENCE_MILLIS) {
      return null;
    }
    String lacking = expanded.bans().shortfall();
    return lacking == null
        ? null
        : ("%s at %s takes only single addresses, and lacks %s: they are too many or too wide to"
                + " expand; put it in live or ipset mode")
            .formatted(expanded.client().product(), expanded.client().address(), lacking);
  }

  @Override
  public void close() {}

  private BouncerPosition positionOf(Client client) {
    // It does not say in which mode it runs.
    if (!positions.containsKey(client)
        && client.takesRanges()
        && client.product().equals("crowdsec-firewall-bouncer")) {
      LOG.warn(
          "if the firewall bouncer at {} is in nftables mode, it blocks only the first address of a"
              + " range; then move its key to enforce.crowdsec.address_keys",
          client.address());
    }
    BouncerPosition position = positions.computeIfAbsent(client, _ -> new BouncerPosition());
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
    if (expanded != null) {
      expanded.bans().ban(prefix, nowMillis);
    }
  }

  private void lift(Prefix prefix, long nowMillis) {
    ranges.lift(prefix, nowMillis);
    if (expanded != null) {
      expanded.bans().lift(prefix, nowMillis);
    }
  }
}
