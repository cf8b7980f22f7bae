package repmesh.node.enforce.device;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.Limiting;
import repmesh.node.enforce.device.NftElements.Edit;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Drops packets by their source, before routing, in a table of the node's own. The nft command lays
 * out the sets and rules, which seldom change. Elements go over netlink, each with a timeout.
 */
public final class Nftables implements Device {
  private static final String CHAIN = "sources";

  /** Begins the name of a chain that sees a device's packets before a flowtable or a bridge. */
  private static final String INGRESS = "ingress_";

  /** Has their rules. There may be hundreds of both. */
  private static final String AT_INGRESS = INGRESS + "sources";

  private static final int RAW_PRIORITY = -300;

  /** An empty set that says that the others were filled only to count. */
  private static final String SHADOW_MARK = "shadow";

  private static final long CHECK_MILLIS = 1_000;

  /**
   * The operator's way to the API, and the node's to BIRD, must outlast any block. So must
   * neighbour discovery, or a block around the gateway's address would end all IPv6. No router
   * forwards a packet with that hop limit.
   */
  private static final List<String> EXEMPTIONS =
      List.of(
          "iif lo ip saddr 127.0.0.1 accept",
          "iif lo ip6 saddr ::1 accept",
          "icmpv6 type 133-136 ip6 hoplimit 255 accept");

  private final String table;
  private final long leaseMillis;
  private final boolean drops;
  private final @Nullable NftMeters meters;
  private final Set<NftSet> sets = new LinkedHashSet<>();
  private @Nullable NftElements elements;
  private @Nullable NftEvents events;

  /** Whether sets were there before, and so may hold anything. */
  private boolean inherited;

  /** An element of each set, to notice a flush. It is an old one: a new one may have come since. */
  private final Map<NftSet, Prefix> samples = new HashMap<>();

  /** A saved ruleset that is loaded again looks the same, but has other handles. */
  private List<String> tableMarks = List.of();

  private List<String> ruleMarks = List.of();
  private List<Flowtable> flowtables = List.of();
  private @Nullable BridgePorts bridges;
  private BridgePorts.Names bridgePorts = BridgePorts.Names.NONE;
  private List<String> unfilteredPorts = List.of();
  private String portsRefusal = "";

  /** One may vanish with its device, which is no reason to fill the sets again. */
  private List<String> ingressChains = List.of();

  /** The priority of each device's. They are made anew only if they must, which is slow. */
  private Map<String, Integer> ingressHooks = Map.of();

  /** The devices whose packets an ingress chain has counted before prerouting. */
  private List<String> counted = List.of();

  private List<String> ingressMarks = List.of();
  private int ingressRules;
  private boolean wasInShadow;
  private long checkAtMillis;

  public Nftables(String table, long leaseMillis, boolean drops) {
    this(table, leaseMillis, drops, null);
  }

  private Nftables(String table, long leaseMillis, boolean drops, @Nullable NftMeters meters) {
    this.meters = meters;
    this.table = table;
    this.leaseMillis = leaseMillis;
    this.drops = drops;
  }

  /** Drops only what a prefix sends beyond those rates. */
  public static Nftables limiting(String table, long leaseMillis, Limiting rates) {
    return new Nftables(table, leaseMillis, true, new NftMeters(rates));
  }

  @Override
  public boolean limits() {
    return meters != null;
  }

  /** The packets are still counted, which shows what enforcing would do. */
  @Override
  public Device inShadow(Collection<Prefix> leftovers) {
    return new Nftables(table, leaseMillis, false, meters);
  }

  @Override
  public void open(long nowMillis) throws IOException {
    sets.clear();
    findSets();
    List<NftSet> neverEnforced = drops && wasInShadow ? List.copyOf(sets) : List.of();
    neverEnforced.forEach(sets::remove);
    inherited = !sets.isEmpty();
    samples.clear();
    ingressHooks = Map.of();
    elements = new NftElements(table);
    bridges = new BridgePorts();
    runScript(neverEnforced);
    wasInShadow = !drops;
    tableMarks = elements.tableMarks();
    events = new NftEvents(table, elements.port());
  }

  @Override
  public void change(List<Prefix> added, List<Prefix> removed, long nowMillis) throws IOException {
    Map<NftSet, List<Prefix>> additions = bySet(added);
    if (sets.addAll(additions.keySet())) {
      layOut(List.of());
    }
    for (var some : additions.entrySet()) {
      elements().edit(Edit.RENEW, some.getKey().name(), some.getValue(), leaseMillis);
      samples.putIfAbsent(some.getKey(), some.getValue().getFirst());
    }
    for (var some : bySet(removed).entrySet()) {
      // A run that ended in a sweep has left spare sets.
      for (NftSet set : List.of(some.getKey(), some.getKey().asSpare())) {
        if (sets.contains(set)) {
          elements().edit(Edit.REMOVE, set.name(), some.getValue(), leaseMillis);
        }
      }
    }
    removed.forEach(prefix -> samples.remove(NftSet.of(prefix), prefix));
  }

  /**
   * Rebuilds the sets while spare ones stand in. Reading a large set back takes far longer, and one
   * transaction for it all is more than a node in a container may send.
   */
  @Override
  public void sweep(Collection<Prefix> wanted) throws IOException {
    if (!inherited) {
      return;
    }
    Map<NftSet, List<Prefix>> contents = bySet(wanted);
    replace(true, contents.keySet().stream().map(NftSet::asSpare).toList());
    for (var some : contents.entrySet()) {
      String spare = some.getKey().asSpare().name();
      elements().edit(Edit.FILL, spare, some.getValue(), leaseMillis);
    }
    replace(false, contents.keySet());
    for (var some : contents.entrySet()) {
      elements().edit(Edit.FILL, some.getKey().name(), some.getValue(), leaseMillis);
    }
    replace(true, List.of());
  }

  @Override
  public boolean canRead() {
    return true;
  }

  @Override
  public Optional<List<Prefix>> read() throws IOException {
    var held = new ArrayList<Prefix>();
    for (NftSet set : sets) {
      held.addAll(elements().list(set));
    }
    return Optional.of(held);
  }

  /** Reloading a machine's firewall usually begins with {@code flush ruleset}. */
  @Override
  public long tend(long nowMillis) throws IOException {
    if (nowMillis >= checkAtMillis) {
      checkAtMillis = nowMillis + CHECK_MILLIS;
      requireSameMarks();
      int meterRules = meters == null ? 0 : meters.ruleCount();
      if (ruleMarks.size() != EXEMPTIONS.size() + counted.size() + sets.size() + meterRules) {
        throw new IOException("something else has changed the rules in the node's table");
      }
      if (Objects.requireNonNull(events).wasEdited()) {
        throw new IOException("something else has changed the elements in the node's table");
      }
      for (var sample : samples.entrySet()) {
        elements().require(sample.getKey().name(), sample.getValue());
      }
      if (!readFlowtables().equals(flowtables)
          || !readBridgePorts().equals(bridgePorts)
          || !areIngressChainsIntact()) {
        layOut(List.of());
      }
    }
    return checkAtMillis;
  }

  @Override
  public @Nullable String complaint(long nowMillis) {
    if (!unfilteredPorts.isEmpty()) {
      return "packets that cross a bridge from %s are not filtered; %s"
          .formatted(unfilteredPorts.getFirst(), portsRefusal);
    }
    return flowtables.stream()
        .map(Flowtable::complaint)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  @Override
  public boolean isInDoubt() {
    return events != null && events.hasLostSome();
  }

  @Override
  public void close() {
    if (elements != null) {
      elements.close();
      elements = null;
    }
    if (bridges != null) {
      bridges.close();
      bridges = null;
    }
    if (events != null) {
      events.close();
      events = null;
    }
  }

  private NftElements elements() {
    return Objects.requireNonNull(elements);
  }

  private void requireSameMarks() throws IOException {
    if (!elements().tableMarks().equals(tableMarks) || !readRuleMarks().equals(ruleMarks)) {
      throw new IOException("something else has changed the rules in the node's table");
    }
  }

  private boolean areIngressChainsIntact() throws IOException {
    return ingressMarks.size() == ingressHooks.size() + ingressRules
        && readMarks(ingressChains).equals(ingressMarks);
  }

  private List<String> readRuleMarks() throws IOException {
    return readMarks(meters == null ? List.of(CHAIN) : List.of(CHAIN, NftMeters.CHAIN));
  }

  private List<String> readMarks(List<String> chains) throws IOException {
    var marks = new ArrayList<String>();
    for (String chain : chains) {
      marks.addAll(elements().ruleMarks(chain));
    }
    return marks;
  }

  /** In shadow mode a second chain would count each packet twice. */
  private List<Flowtable> readFlowtables() throws IOException {
    return drops ? elements().flowtables() : List.of();
  }

  private BridgePorts.Names readBridgePorts() throws IOException {
    return Objects.requireNonNull(bridges).read();
  }

  private void findSets() throws IOException {
    wasInShadow = false;
    String listing = nft("", "--json", "--terse", "list sets inet");
    try {
      for (JsonNode item : JsonMapper.shared().readTree(listing).path("nftables")) {
        if (item.path("set").path("table").asString().equals(table)) {
          String name = item.path("set").path("name").asString();
          NftSet.named(name).ifPresent(sets::add);
          wasInShadow |= name.equals(SHADOW_MARK);
        }
      }
    } catch (JacksonException e) {
      throw new IOException("nft lists no JSON; the node needs version 0.9.4 or later", e);
    }
  }

  /** Puts empty sets in the place of all the spare ones, or of all the usual ones. */
  private void replace(boolean spare, Collection<NftSet> empty) throws IOException {
    List<NftSet> old = sets.stream().filter(set -> set.spare() == spare).toList();
    old.forEach(sets::remove);
    sets.addAll(empty);
    layOut(old);
  }

  private void layOut(List<NftSet> dropped) throws IOException {
    requireSameMarks();
    NftEvents others = Objects.requireNonNull(events);
    var _ = others.wasEdited();
    if (!areIngressChainsIntact()) {
      ingressHooks = Map.of();
    }
    runScript(dropped);
    others.passOverOwn();
  }

  /** A bridge that cannot be filtered must not keep the rest from being so. */
  private void runScript(List<NftSet> dropped) throws IOException {
    bridgePorts = readBridgePorts();
    List<String> plain = bridgePorts.ports().stream().filter(Flowtable::isPlain).toList();
    try {
      nft(script(dropped, plain), "-f", "-");
      portsRefusal = "its name is not plain";
      unfilteredPorts =
          bridgePorts.ports().stream().filter(port -> !Flowtable.isPlain(port)).toList();
    } catch (IOException e) {
      if (plain.isEmpty()) {
        throw e;
      }
      ingressHooks = Map.of();
      nft(script(dropped, List.of()), "-f", "-");
      portsRefusal = "that needs Linux 5.10 and nft 0.9.7, and here " + e.getMessage();
      unfilteredPorts = bridgePorts.ports();
    }
    ruleMarks = readRuleMarks();
    ingressMarks = readMarks(ingressChains);
  }

  /** One transaction, which keeps the elements of every set that is not {@code dropped}. */
  private String script(List<NftSet> dropped, List<String> ports) throws IOException {
    String own = "inet " + table;
    var script = new ArrayList<String>();
    script.add("add table " + own);
    script.add("add counter %s matched".formatted(own));
    script.addAll(emptyChains(own, ports));
    dropped.forEach(set -> script.add("delete set %s %s".formatted(own, set.name())));
    if (!drops) {
      script.add("add set %s %s { type ipv4_addr; }".formatted(own, SHADOW_MARK));
    } else if (wasInShadow) {
      script.add("delete set %s %s".formatted(own, SHADOW_MARK));
    }
    for (NftSet set : sets) {
      script.add("add set %s %s %s".formatted(own, set.name(), set.declaration()));
    }
    String verdict = " counter name matched " + (drops ? "drop" : "accept");
    if (meters != null) {
      script.addAll(meters.script(own, verdict));
    }
    // No jump, or a packet that is in two sets would pass for its own repeat.
    String action = meters == null ? verdict : " goto " + NftMeters.CHAIN;
    counted.forEach(
        device -> script.add("add rule %s %s iifname \"%s\" accept".formatted(own, CHAIN, device)));
    for (String chain : ingressHooks.isEmpty() ? List.of(CHAIN) : List.of(CHAIN, AT_INGRESS)) {
      String rule = "add rule %s %s ".formatted(own, chain);
      EXEMPTIONS.forEach(exemption -> script.add(rule + exemption));
      sets.forEach(set -> script.add(rule + set.match() + action));
    }
    ingressRules = ingressHooks.isEmpty() ? 0 : EXEMPTIONS.size() + sets.size();
    return String.join("\n", script) + "\n";
  }

  /**
   * Chooses the chains for the flowtables and those ports, and gives the commands that leave just
   * those.
   */
  private List<String> emptyChains(String own, List<String> ports) throws IOException {
    flowtables = readFlowtables();
    var commands = new ArrayList<String>();
    commands.add(
        "add chain %s %s { type filter hook prerouting priority raw; }".formatted(own, CHAIN));
    commands.add("flush chain %s %s".formatted(own, CHAIN));
    Map<String, Integer> hooks = Flowtable.hooksBefore(flowtables);
    // To drop twice does no harm, but a meter or a count must see each packet once.
    boolean countsOnce = meters != null || !drops;
    List<String> behind =
        countsOnce && ports.equals(bridgePorts.ports()) ? bridgePorts.behind() : List.of();
    behind.forEach(hooks::remove);
    counted =
        countsOnce
            ? Stream.concat(hooks.keySet().stream(), behind.stream())
                .filter(Flowtable::isPlain)
                .toList()
            : List.of();
    ports.forEach(port -> hooks.merge(port, RAW_PRIORITY, Math::min));
    if (hooks.isEmpty() || !hooks.equals(ingressHooks)) {
      commands.addAll(replaceIngressChains(own, hooks));
    } else {
      commands.add("flush chain %s %s".formatted(own, AT_INGRESS));
    }
    return commands;
  }

  /** The shared chain is made last, so that it is listed and deleted after those that go to it. */
  private List<String> replaceIngressChains(String own, Map<String, Integer> hooks)
      throws IOException {
    var commands = new ArrayList<String>();
    List<String> old = elements().chains().stream().filter(it -> it.startsWith(INGRESS)).toList();
    old.forEach(chain -> commands.add("flush chain %s %s".formatted(own, chain)));
    old.forEach(chain -> commands.add("delete chain %s %s".formatted(own, chain)));
    var names = new ArrayList<String>();
    hooks.forEach((device, priority) -> {
      names.add(INGRESS + (names.size() + 1));
      commands.add(
          "add chain %s %s { type filter hook ingress device \"%s\" priority %d; }"
              .formatted(own, names.getLast(), device, priority));
    });
    if (!hooks.isEmpty()) {
      commands.add("add chain %s %s".formatted(own, AT_INGRESS));
      names.forEach(
          name -> commands.add("add rule %s %s goto %s".formatted(own, name, AT_INGRESS)));
      names.add(AT_INGRESS);
    }
    ingressChains = List.copyOf(names);
    ingressHooks = hooks;
    return commands;
  }

  private static String nft(String input, String... arguments) throws IOException {
    var command = new ArrayList<>(List.of("nft"));
    command.addAll(List.of(arguments));
    try {
      return Program.run(command, input);
    } catch (IOException e) {
      throw String.valueOf(e.getMessage()).contains("not permitted")
          ? new IOException("nft may not change the firewall; the node needs CAP_NET_ADMIN", e)
          : e;
    }
  }

  private static Map<NftSet, List<Prefix>> bySet(Collection<Prefix> prefixes) {
    return prefixes.stream().collect(Collectors.groupingBy(NftSet::of));
  }
}
