package repmesh.node.enforce;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.decision.state.State;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.node.config.Config;
import repmesh.node.config.Enforcing;
import repmesh.node.config.Limiting;
import repmesh.node.config.SideFile;
import repmesh.node.enforce.device.Bird;
import repmesh.node.enforce.device.BouncerLimits;
import repmesh.node.enforce.device.BouncerStarts;
import repmesh.node.enforce.device.Bouncers;
import repmesh.node.enforce.device.CidrList;
import repmesh.node.enforce.device.Device;
import repmesh.node.enforce.device.Nftables;
import repmesh.node.logbook.Logbook;
import repmesh.node.seam.Core;
import repmesh.node.seam.SparedAddress;

/** A node's enforcers and its allowlist. It must hear the core from the core's start. */
public final class Enforcement implements AutoCloseable {
  private static final Logbook LOG = Logbook.of(Enforcement.class);

  /** A limit may last only a minute, so it should not long outlive the node. */
  private static final long LIMIT_LEASE_MILLIS = 120_000;

  private static final String NO_POLICY =
      "it adds no block until this new node has been fresh, since the policy may allow what it would"
          + " block; check the node's links";

  private final Executor coreThread;
  private final LiveAllowlist allowlist;
  private final MeshAddresses meshAddresses;
  private final PolicyMark policyMark;
  private final List<Enforcer> enforcers = new ArrayList<>();
  private final List<Enforcer> blockers = new ArrayList<>();

  /** By their blocker's name. Each has its own ledger, so no restart takes a limit for a block. */
  private final Map<String, Enforcer> limiters = new TreeMap<>();

  private @Nullable Bouncers bouncers;
  private @Nullable BouncerLimits bouncerLimits;
  private @Nullable Core core;

  /** The versions of the roster in force and of the newest. For the core's thread. */
  private List<Long> rosterVersions = List.of();

  /** For the core's thread. */
  private List<Reporter> namedSeats = List.of();

  private volatile List<SparedAddress> spared = List.of();

  /** Guarded by this, as the next two are. */
  private @Nullable List<Prefix> allowed;

  private List<Prefix> allowedHere = List.of();
  private List<Prefix> allowedByPolicy = List.of();

  /** Reads the allowlist and what the last run enforced. Touches no device yet. */
  public Enforcement(Config config, Key id, Executor coreThread) {
    this.coreThread = coreThread;
    this.allowlist = LiveAllowlist.of(config);
    this.policyMark = new PolicyMark(SideFile.ofPolicyMark(config.keyFile(), id));
    this.meshAddresses = new MeshAddresses(config);
    long leaseMillis = config.enforcing().leaseMillis();
    long limitLeaseMillis = Math.min(leaseMillis, LIMIT_LEASE_MILLIS);
    for (Enforcing.Plan plan : config.enforcing().plans()) {
      blockers.add(add(plan, device(plan.target(), leaseMillis, config), leaseMillis, config));
      if (plan.states().contains(State.LIMIT)) {
        var ofLimits =
            new Enforcing.Plan(
                plan.name() + "-limit", plan.shadow(), plan.states(), plan.cap(), plan.target());
        Device device = limiter(plan.target(), limitLeaseMillis, config.enforcing().limiting());
        limiters.put(plan.name(), add(ofLimits, device, limitLeaseMillis, config));
      }
    }
  }

  /** Call off the core's thread. Returns once the core has the allowlist. */
  public void start(Core core) {
    this.core = core;
    CompletableFuture.runAsync(this::followRosters, coreThread)
        .thenRunAsync(this::tellWhetherToWait, coreThread)
        .join();
    allowlist.follow(this::allow);
    enforcers.forEach(Enforcer::start);
  }

  /** On the core's thread. */
  public void changed(Prefix prefix, State from, State to) {
    for (int i = 0; i < enforcers.size(); i++) {
      enforcers.get(i).changed(prefix, from, to);
    }
  }

  /** On the core's thread: how the state would have changed if nothing were local. */
  public void changedBeneathLocal(Prefix prefix, State from, State to) {
    for (int i = 0; i < enforcers.size(); i++) {
      enforcers.get(i).changedBeneathLocal(prefix, from, to);
    }
  }

  /** On the core's thread. */
  public void turnedFresh() {
    if (!policyMark.isSet()) {
      policyMark.set();
      tellWhetherToWait();
    }
    enforcers.forEach(enforcer -> enforcer.trustPooledBlocksIn(Timing.PROMISE_MILLIS));
  }

  /** On the core's thread. */
  public void caughtUp() {
    enforcers.forEach(Enforcer::caughtUp);
  }

  /** On the core's thread. */
  public synchronized void allowByPolicy(List<Prefix> networks) {
    allowedByPolicy = networks;
    tellEnforcers(true);
  }

  /** On the core's thread, which is in the middle of that change. */
  public void membershipChanged() {
    coreThread.execute(() -> {
      if (core == null) {
        return;
      }
      if (followRosters()) {
        synchronized (this) {
          tellEnforcers(true);
        }
        tellCore();
      }
      tellWhetherToWait();
    });
  }

  /** What the roster and the config name, and no device is given. In order. */
  public List<SparedAddress> spared() {
    return spared;
  }

  public LiveAllowlist allowlist() {
    return allowlist;
  }

  /** Null unless bouncers are configured. */
  public @Nullable Bouncers bouncers() {
    return bouncers;
  }

  /** Null unless bouncers are given limits. */
  public @Nullable BouncerLimits bouncerLimits() {
    return bouncerLimits;
  }

  /** One for each device, which is broken if it fails to block or to limit. */
  public List<Health> health() {
    return blockers.stream()
        .map(one -> withLimiter(one).map(Enforcer::health).reduce(Health::and).orElseThrow())
        .toList();
  }

  /** Why the node is not ready. A device that is only broken is retried, and is no reason. */
  public Optional<String> unreadyReason() {
    return enforcers.stream()
        .filter(Enforcer::hasDied)
        .map(dead ->
            "its %s enforcer has stopped, and needs a restart of the node".formatted(dead.name()))
        .findFirst();
  }

  /** How many prefixes the device of that name is to limit. */
  public int limitedBy(String name) {
    Enforcer limiter = limiters.get(name);
    return limiter == null ? 0 : limiter.health().prefixes();
  }

  /** Why an allowed network may still be dropped, in a sentence for each such enforcer. */
  public List<String> obstacles() {
    return blockers.stream()
        .flatMap(one -> withLimiter(one).flatMap(it -> Stream.ofNullable(it.obstacle())).limit(1))
        .toList();
  }

  /** Whether a device that fetched its list now could lose blocks that it has. */
  public boolean isListPartial(String name) {
    return name.equals("list")
        && enforcers.stream().anyMatch(one -> one.name().equals(name) && one.isPartial());
  }

  /** What the device of that name is to hold, or would be but for shadow mode, in order. */
  public Optional<CompletableFuture<List<Prefix>>> prefixesOf(String name) {
    return enforcers.stream()
        .filter(one -> one.name().equals(name))
        .findAny()
        .map(Enforcer::pieces);
  }

  /** Leaves in force whatever is enforced. */
  @Override
  public void close() {
    allowlist.close();
    try {
      policyMark.close();
      for (Enforcer enforcer : enforcers) {
        enforcer.stop();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private Enforcer add(Enforcing.Plan plan, Device device, long leaseMillis, Config config) {
    String name = "enforced-" + plan.name();
    var ledger =
        new DeviceLedger(config.dataDir().resolve(name), SideFile.beside(config.keyFile(), name));
    var scales = new Weigher.Scales(coreThread, prefix -> core().support(prefix));
    enforcers.add(new Enforcer(plan, device, ledger, leaseMillis, scales));
    return enforcers.getLast();
  }

  private Stream<Enforcer> withLimiter(Enforcer blocker) {
    return Stream.concat(Stream.of(blocker), Stream.ofNullable(limiters.get(blocker.name())));
  }

  private Core core() {
    return Objects.requireNonNull(core);
  }

  /** The enforcers first, so that a busy core does not keep a partner out. */
  private void allow(List<Prefix> networks) {
    synchronized (this) {
      allowedHere = networks;
      tellEnforcers(false);
    }
    CompletableFuture.runAsync(this::tellCore, coreThread).join();
  }

  private void tellCore() {
    List<Prefix> networks;
    synchronized (this) {
      networks = allowedHere;
    }
    core().allow(networks, spared);
  }

  /** On the core's thread. Tells whether other addresses are spared now. */
  private boolean followRosters() {
    Roster inForce = core().rosterInForce();
    Roster newest = core().roster().roster();
    List<Long> versions = List.of(inForce.version(), newest.version());
    if (versions.equals(rosterVersions)) {
      return false;
    }
    rosterVersions = versions;
    namedSeats = MeshAddresses.listedByHostName(inForce, newest);
    if (!namedSeats.isEmpty()) {
      LOG.warn("{}", describeNamedSeats());
    }
    List<SparedAddress> before = spared;
    spared = meshAddresses.under(inForce, newest);
    return !spared.equals(before);
  }

  /** On the core's thread, once the enforcers have all that is allowed. */
  private void tellWhetherToWait() {
    boolean lacksPolicy = !policyMark.isSet() && core != null && core.hasPolicyKeys();
    String reason =
        !namedSeats.isEmpty()
            ? "it adds no block, since " + describeNamedSeats()
            : lacksPolicy ? NO_POLICY : null;
    enforcers.forEach(enforcer -> enforcer.waitFor(reason));
  }

  private String describeNamedSeats() {
    return ("a block could cut off the %d seats that the roster lists by a host's name, such as %s;"
            + " fetch the roster, run `repmesh roster resolve FILE`, and sign and publish it")
        .formatted(namedSeats.size(), namedSeats.getFirst().address());
  }

  private void tellEnforcers(boolean isOfMesh) {
    List<Prefix> networks =
        Stream.of(
                allowedHere, allowedByPolicy, spared.stream().map(SparedAddress::address).toList())
            .flatMap(List::stream)
            .toList();
    var next = new Allowlist(networks);
    var counts = new TreeMap<Prefix, Integer>();
    Objects.requireNonNullElse(allowed, networks)
        .forEach(old -> counts.merge(old, 1, Integer::sum));
    List<Prefix> added =
        networks.stream().filter(network -> counts.merge(network, -1, Integer::sum) < 0).toList();
    if (allowed == null) {
      // The last run spared the mesh's addresses too, so no stray holds one.
      enforcers.forEach(enforcer -> enforcer.startsWith(allowedHere));
    }
    allowed = networks;
    for (Enforcer enforcer : enforcers) {
      if (isOfMesh) {
        enforcer.allowByPolicy(next, added);
      } else {
        enforcer.allow(next, added);
      }
    }
  }

  private Device limiter(Enforcing.Target target, long leaseMillis, Limiting limiting) {
    return switch (target) {
      case Enforcing.ToNftables nftables ->
          Nftables.limiting(nftables.table() + "_limit", leaseMillis, limiting);
      case Enforcing.ToBouncers crowdsec -> {
        bouncerLimits =
            new BouncerLimits(crowdsec, leaseMillis, limiting, Objects.requireNonNull(bouncers));
        yield bouncerLimits.device();
      }
      case Enforcing.ToBird _, Enforcing.ToList _ ->
          throw new IllegalArgumentException("this device can only block");
    };
  }

  private Device device(Enforcing.Target target, long leaseMillis, Config config) {
    return switch (target) {
      case Enforcing.ToNftables nftables -> new Nftables(nftables.table(), leaseMillis, true);
      case Enforcing.ToBird bird -> new Bird(bird, leaseMillis);
      case Enforcing.ToList list -> new CidrList(list);
      case Enforcing.ToBouncers crowdsec -> {
        var starts = BouncerStarts.keptIn(SideFile.beside(config.keyFile(), "bouncers"));
        bouncers = new Bouncers(crowdsec, leaseMillis, false, starts);
        yield bouncers;
      }
    };
  }
}
