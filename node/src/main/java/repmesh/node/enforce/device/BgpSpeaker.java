package repmesh.node.enforce.device;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.Neighbour;

/**
 * Announces the prefixes to one BGP neighbour, as blackholes or as FlowSpec rules. Graceful restart
 * makes it the watchdog: it keeps them for a lease after the node has gone, and then drops them.
 */
public final class BgpSpeaker implements Device {
  /** BIRD's own default. A node that is frozen for so long loses its routes. */
  private static final int LONGEST_HOLD_SECONDS = 240;

  private final Bgp.Kind kind;
  private final Neighbour neighbour;
  private final int limitBytes;
  private final int leaseSeconds;
  private final Map<EntryLabel, Bgp.Attributes> byLabel = new LinkedHashMap<>();
  private Function<Prefix, EntryLabel> labelOf = _ -> new EntryLabel(State.BLOCK, null);
  private Blackholes blackholes = new Blackholes();
  private @Nullable BgpSession session;

  /** Null while there is no session, or if all routes are alike. */
  private @Nullable RouteLabels labels;

  private @Nullable Prefix refused;

  private interface Talk {
    void over(BgpSession session) throws IOException;
  }

  private BgpSpeaker(Bgp.Kind kind, Neighbour neighbour, int limitBytes, long leaseMillis) {
    this.kind = kind;
    this.neighbour = neighbour;
    this.limitBytes = limitBytes;
    this.leaseSeconds = (int) (leaseMillis / 1000);
  }

  public static BgpSpeaker ofBlackholes(Neighbour neighbour, long leaseMillis) {
    return new BgpSpeaker(Bgp.Kind.BLACKHOLE, neighbour, 0, leaseMillis);
  }

  /** {@code limitBytes}: what a limited prefix may send in a second. */
  public static BgpSpeaker ofFlowSpec(Neighbour neighbour, int limitBytes, long leaseMillis) {
    return new BgpSpeaker(Bgp.Kind.FLOWSPEC, neighbour, limitBytes, leaseMillis);
  }

  @Override
  public boolean blocksAndLimits() {
    return kind == Bgp.Kind.FLOWSPEC;
  }

  @Override
  public int limited() {
    return labels == null ? 0 : labels.limits();
  }

  @Override
  public void takeLabelsFrom(Function<Prefix, EntryLabel> source) {
    labelOf = source;
  }

  @Override
  public void decided(Prefix prefix) {
    if (labels != null) {
      labels.decided(prefix);
    }
  }

  @Override
  public void open(long nowMillis) throws IOException {
    int holdSeconds = Math.min(leaseSeconds, LONGEST_HOLD_SECONDS);
    int restartSeconds = Math.min(leaseSeconds, Bgp.LONGEST_RESTART_SECONDS);
    session = new BgpSession(kind, blackholes);
    if (blocksAndLimits() || !neighbour.communities().isEmpty()) {
      labels = new RouteLabels(this::attributesOf);
    }
    talk(peer -> peer.establish(neighbour, holdSeconds, restartSeconds));
  }

  @Override
  public void change(List<Prefix> added, List<Prefix> removed, long nowMillis) throws IOException {
    added.forEach(prefix -> blackholes.block(prefix, nowMillis));
    removed.forEach(blackholes::lift);
    sendUpdate();
  }

  @Override
  public void sweep(Collection<Prefix> wanted) throws IOException {
    for (boolean v6 : List.of(false, true)) {
      if (takes(v6)) {
        talk(peer -> peer.send(Bgp.endOfRoutes(kind, v6)));
      }
    }
  }

  @Override
  public List<Prefix> takeLongerRoutes() {
    return blackholes.takeLongerRoutes();
  }

  /** Graceful restart keeps a route through the end of one session, but not of two. */
  @Override
  public boolean dropsStraysAtClose() {
    return true;
  }

  @Override
  public long tend(long nowMillis) throws IOException {
    long dueMillis;
    try {
      dueMillis = Objects.requireNonNull(session).tend();
    } catch (IOException e) {
      throw explain(e);
    }
    sendUpdate();
    if (labels == null) {
      return dueMillis;
    }
    announce(labels.takeOutdated(nowMillis));
    return Math.min(dueMillis, nowMillis + RouteLabels.TURN_MILLIS);
  }

  @Override
  public @Nullable String complaint(long nowMillis) {
    return refused == null
        ? blackholes.complaint(nowMillis)
        : "the neighbour at %s takes no %s for IPv%d, such as %s; add that family to its session"
            .formatted(address(), kind.words(), refused.v6() ? 6 : 4, refused);
  }

  @Override
  public void close() {
    if (session != null) {
      session.close();
      session = null;
    }
    blackholes = new Blackholes();
    labels = null;
    refused = null;
  }

  private Bgp.Attributes attributesOf(Prefix route) {
    return byLabel.computeIfAbsent(
        labelOf.apply(route),
        label ->
            new Bgp.Attributes(
                neighbour.communities().stream()
                    .filter(it -> it.isFor(label.state(), label.category()))
                    .toList(),
                label.state() == State.LIMIT ? limitBytes : 0));
  }

  private void sendUpdate() throws IOException {
    Blackholes.Update update = blackholes.takeUpdate();
    withdraw(update.withdrawn());
    announce(update.announced());
    withdraw(update.replaced());
  }

  private void announce(List<Prefix> routes) throws IOException {
    var alike = new LinkedHashMap<Bgp.Attributes, List<Prefix>>();
    for (Prefix route : routes) {
      Bgp.Attributes attributes = labels == null ? Bgp.Attributes.PLAIN : labels.announce(route);
      alike.computeIfAbsent(attributes, _ -> new ArrayList<>()).add(route);
      refused = takes(route.v6()) ? refused : route;
    }
    for (var some : alike.entrySet()) {
      send(some.getValue(), it -> Bgp.announce(kind, neighbour.as(), some.getKey(), it));
    }
  }

  private void withdraw(List<Prefix> routes) throws IOException {
    if (labels != null) {
      routes.forEach(labels::withdraw);
    }
    refused = refused != null && routes.contains(refused) ? null : refused;
    send(routes, it -> Bgp.withdraw(kind, it));
  }

  private void send(List<Prefix> routes, Function<List<Prefix>, List<byte[]>> updates)
      throws IOException {
    for (boolean v6 : List.of(false, true)) {
      List<Prefix> some = routes.stream().filter(it -> it.v6() == v6 && takes(v6)).toList();
      for (byte[] update : some.isEmpty() ? List.<byte[]>of() : updates.apply(some)) {
        talk(peer -> peer.send(update));
      }
    }
  }

  private boolean takes(boolean v6) {
    return Objects.requireNonNull(session).takes(v6);
  }

  private void talk(Talk talk) throws IOException {
    try {
      talk.over(Objects.requireNonNull(session));
    } catch (IOException e) {
      throw explain(e);
    }
  }

  private String address() {
    return NetUtil.toSocketAddressString(neighbour.address());
  }

  private IOException explain(IOException cause) {
    return new IOException(
        "no BGP session with %s (%s); check its config and password, as with `birdc show protocols all`"
            .formatted(address(), cause.getMessage()),
        cause);
  }
}
