package repmesh.node.config;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.decision.EarlyRule;
import repmesh.core.decision.state.State;

/**
 * The enforcers that are switched on.
 *
 * @param leaseMillis how long a device keeps a prefix that the node does not renew
 * @param early null unless the node is to block short of a quorum
 * @param repeatHoldMillis the most that is added to the block of a repeat offender
 */
public record Enforcing(
    long leaseMillis,
    boolean isLeaseSet,
    List<Plan> plans,
    Limiting limiting,
    @Nullable EarlyRule early,
    long repeatHoldMillis) {
  public static final int NO_CAP = 0;

  static final List<String> KEYS =
      Stream.of(
              Stream.of("enforce.lease_seconds", "enforce.repeat_hold_seconds"),
              Limiting.KEYS.stream(),
              EarlyTable.KEYS.stream(),
              keys("nftables", "table"),
              keys("bird", "address", "as"),
              keys("crowdsec", "keys", "range_keys", "address_keys", "shared_keys", "lone_keys"),
              keys("list", "file", "line", "reload"))
          .flatMap(keys -> keys)
          .toList();

  private static final long LEAST_LEASE_SECONDS = 6;

  /** A bouncer that uses ipset can take no more than 24 days. */
  private static final long MOST_LEASE_SECONDS = 7 * 86_400;

  private static final int COPY_BYTES = 112;
  private static final int BAN_BYTES = 96;
  private static final int RANK_BYTES = 112;
  private static final int INHERITED_BYTES = 256;
  private static final int OFFENDER_BYTES = 96;

  private static final int BIRD_PORT = 1179;
  private static final long PRIVATE_AS = 64_666;

  /** One enforcer. {@code cap} is the most prefixes that its device gets, or {@link #NO_CAP}. */
  public record Plan(String name, boolean shadow, Set<State> states, int cap, Target target) {}

  /** What one kind of device needs to know. */
  public sealed interface Target {}

  public record ToNftables(String table) implements Target {}

  public record ToBird(InetSocketAddress address, long as) implements Target {}

  /**
   * A bouncer with one of {@code addressKeys} is given each range as its addresses. With one of
   * {@code rangeKeys}, it is known to understand ranges. Each of {@code sharedKeys} is one of the
   * others, and is used by replicas that nothing in their requests may tell apart. Each of {@code
   * loneKeys} is used by one bouncer at an address.
   */
  public record ToBouncers(
      List<String> keys,
      List<String> rangeKeys,
      List<String> addressKeys,
      List<String> sharedKeys,
      List<String> loneKeys)
      implements Target {
    public ToBouncers(List<String> keys, List<String> rangeKeys, List<String> addressKeys) {
      this(keys, rangeKeys, addressKeys, List.of(), List.of());
    }

    public List<String> allKeys() {
      return Stream.of(keys, rangeKeys, addressKeys).flatMap(List::stream).toList();
    }
  }

  /** {@code line} has {@code {}} in the place of the prefix. {@code reload} may be empty. */
  public record ToList(Path file, String line, List<String> reload) implements Target {}

  public Enforcing(long leaseMillis, List<Plan> plans) {
    this(leaseMillis, true, plans, Limiting.USUAL, null, 0);
  }

  /** What the enforcers keep in the heap for each block, by histograms of it. */
  public long bytesPerBlock() {
    long bytes = repeatHoldMillis > 0 ? OFFENDER_BYTES : 0;
    for (Plan plan : plans) {
      bytes += COPY_BYTES;
      bytes += plan.target instanceof ToBouncers ? BAN_BYTES : 0;
      bytes += plan.cap == NO_CAP ? 0 : RANK_BYTES;
    }
    return bytes;
  }

  /** What they keep besides, until the node has caught up: the last run's blocks. */
  public long bytesPerInheritedBlock() {
    return (long) plans.size() * INHERITED_BYTES;
  }

  /** A lease that is not set follows the hold. */
  Enforcing withHold(long holdMillis) {
    return isLeaseSet
        ? this
        : new Enforcing(
            1000 * Math.clamp(holdMillis / 1000, LEAST_LEASE_SECONDS, MOST_LEASE_SECONDS),
            false,
            plans,
            limiting,
            early,
            repeatHoldMillis);
  }

  static Enforcing read(ConfigFields in, Path folder, long holdMillis) {
    var plans = new ArrayList<Plan>();
    // Each enforcer is off, since it drops traffic, and only the operator knows the device and what
    // must be on the allowlist. Its mode "shadow" shows what would be dropped and drops nothing:
    // use it first. Its state "watch" acts sooner, but is off since three lying sites can put
    // anything on watch: add it only in shadow mode. The gains of those two were not measured:
    // journal/enforcing.md, journal/second-look.md.

    // Drops packets here, 5 ms after a block at p99 with 400,000 loaded, for 0.06 core. Turn it on
    // where this machine is the firewall; it needs CAP_NET_ADMIN. journal/nftables.md.
    plan(in, "nftables", key -> nftables(in, key), plans);
    // Gives a router a blackhole route in 32 to 165 ms from the verdict, among 400,000. Turn it on
    // where BIRD routes the traffic. journal/bird.md.
    plan(in, "bird", key -> bird(in, key), plans);
    // Serves CrowdSec's bouncers; a first pull of 400,000 took 0.6 and 0.9 s. Turn it on where
    // bouncers are deployed. journal/enforcing.md.
    plan(in, "crowdsec", key -> bouncers(in, key), plans);
    // Feeds any device that reads a file; through BIRD a block took 378 to 712 ms, among 400,000.
    // Turn it on where no other enforcer fits. journal/bird.md.
    plan(in, "list", key -> list(in, key, folder), plans);
    String lease = "enforce.lease_seconds";
    // Keeps out an attacker that returns when its block ends. Off, since the node then blocks
    // beyond what a quorum bears out. Turn it on where the same prefixes come back. The gain was
    // not measured: journal/feeds.md.
    String repeat = "enforce.repeat_hold_seconds";
    return new Enforcing(
            in.has(lease) ? 1000 * in.whole(lease, LEAST_LEASE_SECONDS, MOST_LEASE_SECONDS) : 0,
            in.has(lease),
            List.copyOf(plans),
            Limiting.read(in),
            EarlyTable.read(in),
            in.has(repeat) ? 1000 * in.whole(repeat, 0, 30 * 86_400) : 0)
        .withHold(holdMillis);
  }

  private static void plan(
      ConfigFields in, String name, Function<String, Target> read, List<Plan> on) {
    String table = "enforce." + name + ".";
    if (KEYS.stream().noneMatch(key -> key.startsWith(table) && in.has(key))) {
      return;
    }
    String mode = in.has(table + "mode") ? in.text(table + "mode") : "";
    in.require(
        List.of("enforce", "shadow", "off").contains(mode),
        table + "mode",
        () -> "must be \"enforce\", \"shadow\" or \"off\"");
    Target target = read.apply(table);
    boolean canLimit = target instanceof ToNftables || target instanceof ToBouncers;
    Set<State> states =
        in.has(table + "states")
            ? Set.copyOf(in.texts(table + "states", Enforcing::state))
            : canLimit
                ? Set.of(State.BLOCK, State.LOCAL, State.EARLY, State.LIMIT)
                : Set.of(State.BLOCK, State.LOCAL, State.EARLY);
    in.require(
        canLimit || !states.contains(State.LIMIT),
        table + "states",
        () -> "cannot have \"limit\": this device can only block");
    in.require(!states.isEmpty(), table + "states", () -> "needs a state, such as \"block\"");
    long cap = in.has(table + "cap") ? in.whole(table + "cap", 0, Integer.MAX_VALUE) : NO_CAP;
    if (!mode.equals("off")) {
      in.require(
          !(target instanceof ToBouncers bouncers && bouncers.allKeys().isEmpty()),
          table + "keys",
          () -> "needs a key for each bouncer; try: openssl rand -hex 16");
      on.add(new Plan(name, mode.equals("shadow"), states, (int) cap, target));
    }
  }

  private static Target nftables(ConfigFields in, String table) {
    String name = in.has(table + "table") ? in.text(table + "table") : "repmesh";
    in.require(
        name.matches("[a-z][a-z0-9_]{0,30}"),
        table + "table",
        () -> "must be a short name of small letters, digits and _");
    return new ToNftables(name);
  }

  private static Target bird(ConfigFields in, String table) {
    return new ToBird(
        Config.address(
            in,
            table + "address",
            new InetSocketAddress(InetAddress.getLoopbackAddress(), BIRD_PORT)),
        in.has(table + "as") ? in.whole(table + "as", 1, 0xffff_fffeL) : PRIVATE_AS);
  }

  private static Target bouncers(ConfigFields in, String table) {
    var target =
        new ToBouncers(
            bouncerKeys(in, table + "keys"),
            bouncerKeys(in, table + "range_keys"),
            bouncerKeys(in, table + "address_keys"),
            bouncerKeys(in, table + "shared_keys"),
            // Spares a slow bouncer two minutes of repeats: after a burst of 10,000, a new block
            // took a minute with them. Off, since replicas behind a proxy would miss bans. Name
            // each key that has none. journal/bugs/pooled-proxy-hides-replicas.md.
            bouncerKeys(in, table + "lone_keys"));
    in.require(
        target.allKeys().containsAll(target.sharedKeys()),
        table + "shared_keys",
        () -> "may name only keys that are also in keys, range_keys or address_keys");
    in.require(
        target.allKeys().containsAll(target.loneKeys())
            && target.loneKeys().stream().noneMatch(target.sharedKeys()::contains),
        table + "lone_keys",
        () -> "may name only keys of keys, range_keys or address_keys that are not in shared_keys");
    return target;
  }

  private static List<String> bouncerKeys(ConfigFields in, String key) {
    return in.has(key) ? in.texts(key, Enforcing::bouncerKey) : List.of();
  }

  private static Target list(ConfigFields in, String table, Path folder) {
    Path file = Config.pathOrInData(in, table + "file", folder, "blocklist.txt");
    String line = in.has(table + "line") ? in.text(table + "line") : "{}";
    in.require(
        line.split("\\{}", -1).length == 2 && line.lines().count() == 1 && !line.endsWith("\n"),
        table + "line",
        () -> "must be one line with one {} for the prefix, such as \"deny {};\"");
    return new ToList(
        file, line, in.has(table + "reload") ? in.texts(table + "reload", w -> w) : List.of());
  }

  private static String bouncerKey(String key) {
    ByteReader.require(
        key.matches("[!-~]{16,256}"),
        "a key is 16 to 256 characters with no spaces; try: openssl rand -hex 16");
    return key;
  }

  private static State state(String word) {
    return Stream.of(State.BLOCK, State.LOCAL, State.EARLY, State.LIMIT, State.WATCH)
        .filter(state -> state.name().toLowerCase(Locale.ROOT).equals(word))
        .findAny()
        .orElseThrow(
            () -> new MalformedException("a state is block, local, early, limit or watch"));
  }

  private static Stream<String> keys(String enforcer, String... own) {
    return Stream.concat(Stream.of("mode", "states", "cap"), Stream.of(own))
        .map(key -> "enforce." + enforcer + "." + key);
  }
}
