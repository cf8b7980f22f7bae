package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.MeshCore;
import repmesh.core.decision.state.State;
import repmesh.core.host.Clock;
import repmesh.core.host.Disk;
import repmesh.core.host.Machine;
import repmesh.core.host.Shelf;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.PolicyKeys;
import repmesh.core.policy.SignedChange;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.roster.SignedRoster;
import repmesh.node.BootMarker;
import repmesh.node.Node;
import repmesh.node.Tap;
import repmesh.node.config.ApiTls;
import repmesh.node.config.Config;
import repmesh.node.config.Enforcing;
import repmesh.node.config.KeyFile;
import repmesh.node.config.PolicyFile;
import repmesh.node.config.RosterFile;
import repmesh.node.crypto.Ed25519;
import repmesh.node.http.RawClient;
import repmesh.node.http.Served;
import repmesh.testing.Loopback;

/** Real nodes in this process, each in a site of its own, with real sockets and disks. */
final class SmallMesh implements AutoCloseable {
  private final List<Ed25519> policyKeys = List.of(Ed25519.generate(), Ed25519.generate());
  private final Ed25519 enrolmentKey = Ed25519.generate();
  private final List<Config> configs = new ArrayList<>();
  private final Map<Integer, Node> running = new HashMap<>();
  private final Map<Integer, ClockAndDiskTap> taps = new HashMap<>();
  private final AtomicLong skippedMillis = new AtomicLong();
  private final Map<Integer, String> diskFailures = new ConcurrentHashMap<>();
  private final Roster roster;

  SmallMesh(Path folder, int seats) throws IOException {
    this(folder, seats, 0);
  }

  SmallMesh(Path folder, int seats, Enforcing enforcing) throws IOException {
    this(folder, seats, 0, enforcing);
  }

  SmallMesh(Path folder, int seats, int deadSeats) throws IOException {
    this(folder, seats, deadSeats, new Enforcing(Rules.DEFAULT.holdMillis(), List.of()));
  }

  /** The dead seats are in up to 40 sites, and their nodes never run. */
  SmallMesh(Path folder, int seats, int deadSeats, Enforcing enforcing) throws IOException {
    var founders = new ArrayList<Roster.Applicant>();
    for (int i = 0; i < seats; i++) {
      Ed25519 key = Ed25519.generate();
      KeyFile.write(folder.resolve("key-" + i), key);
      InetSocketAddress peers = freeAddress(Loopback.host(i + 1));
      String address = peers.getHostString() + ":" + peers.getPort();
      founders.add(new Roster.Applicant(key.key(), "node-" + i, "site-" + i, address));
      configs.add(
          new Config(
              folder.resolve("key-" + i),
              folder.resolve("roster"),
              null,
              folder.resolve("data-" + i),
              Shelf.VOLUME_PAGES,
              null,
              peers,
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              null,
              Served.TOKENS,
              Rules.DEFAULT,
              List.of(),
              folder.resolve("allowlist-" + i),
              0,
              enforcing));
    }
    for (int i = seats; i < seats + deadSeats; i++) {
      String address = "127.9.%d.%d:1".formatted(i / 200, 1 + i % 200);
      founders.add(
          new Roster.Applicant(Ed25519.generate().key(), "node-" + i, "site-" + i % 40, address));
    }
    roster = Roster.found(new Charter("test", List.of(enrolmentKey.key()), 1), founders);
    RosterFile.write(folder.resolve("roster"), sign(roster));
  }

  /** An enforcer that needs no privilege and no file. */
  static Enforcing bouncers() {
    var target = new Enforcing.ToBouncers(List.of("a-bouncer's-key"), List.of(), List.of());
    var plan = new Enforcing.Plan("crowdsec", false, Set.of(State.BLOCK), Enforcing.NO_CAP, target);
    return new Enforcing(Rules.DEFAULT.holdMillis(), List.of(plan));
  }

  Roster roster() {
    return roster;
  }

  SignedRoster sign(Roster next) {
    return SignedRoster.unsigned(next).signedBy(enrolmentKey);
  }

  /** Publishes a roster with two policy keys, and returns a change that both have signed. */
  PolicyFile signedPolicy(String kind, String prefix, String note) {
    return signedPolicy(0, kind, prefix, note);
  }

  PolicyFile signedPolicy(int seat, String kind, String prefix, String note) {
    var keys =
        new PolicyKeys(
            policyKeys.stream()
                .map(
                    key -> new PolicyKeys.Named("key-" + policyKeys.indexOf(key), key.key(), false))
                .toList(),
            2,
            0);
    if (client(seat).read("/v1/status").get("roster_version").asLong() == roster.version()) {
      client(seat).post("/v1/roster", RosterFile.format(sign(keys.applyTo(roster))));
    }
    var change =
        new PolicyChange(
            kind,
            prefix,
            policyKeys.getFirst().key(),
            false,
            System.currentTimeMillis(),
            PolicyChange.FOR_GOOD,
            0,
            note,
            "");
    return new PolicyFile(roster.meshId(), List.of(SignedChange.unsigned(change)))
        .signedBy(policyKeys.getFirst())
        .signedBy(policyKeys.getLast());
  }

  String id(int seat) {
    return roster.rows().get(seat).key().toString();
  }

  void start(int seat) throws IOException {
    var tap = new ClockAndDiskTap(seat);
    taps.put(seat, tap);
    running.put(seat, Node.start(configs.get(seat), tap));
  }

  /** Starts a seat again at the address that its API had. */
  void startAt(int seat, InetSocketAddress api) throws IOException {
    startAt(seat, api, null);
  }

  void startAt(int seat, InetSocketAddress api, @Nullable ApiTls tls) throws IOException {
    Config old = configs.get(seat);
    configs.set(
        seat,
        new Config(
            old.keyFile(),
            old.rosterFile(),
            null,
            old.dataDir(),
            old.volumePages(),
            null,
            old.peerListen(),
            api,
            tls,
            old.apiTokens(),
            old.rules(),
            List.of(),
            old.allowlistFile(),
            0,
            old.enforcing()));
    start(seat);
  }

  /** Starts a node that is no founder, with the files that its index names. */
  void start(int index, Path folder, @Nullable Path invitation) throws IOException {
    Config like = configs.getFirst();
    var config =
        new Config(
            folder.resolve("key-" + index),
            like.rosterFile(),
            invitation,
            folder.resolve("data-" + index),
            like.volumePages(),
            null,
            new InetSocketAddress(Loopback.host(index + 1), 0),
            like.apiListen(),
            null,
            like.apiTokens(),
            like.rules(),
            List.of(),
            folder.resolve("allowlist-" + index),
            0,
            like.enforcing());
    running.put(index, Node.start(config, new ClockAndDiskTap(index)));
  }

  /** Returns when all are fresh. */
  void startAll() throws IOException {
    for (int seat = 0; seat < configs.size(); seat++) {
      start(seat);
    }
    IntStream.range(0, configs.size()).forEach(this::awaitFresh);
  }

  /** Has each of the seats give this verdict on each prefix. */
  void say(String stance, List<String> prefixes, int... seats) {
    String rest = "'stance':'%s','category':'scan','confidence':0.9".formatted(stance);
    post("/v1/verdicts", rest, prefixes, seats);
  }

  void confirmBenign(List<String> prefixes, int... seats) {
    post("/v1/confirmations", "'outcome':'benign'", prefixes, seats);
  }

  /** So many /24s, counted from 10.0.0.0/24. */
  static List<String> prefixes(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(i -> Prefix.v4((10 << 24) + (i << 8), 24).toString())
        .toList();
  }

  /** Moves the nodes' clocks on, as if their process had been paused. */
  void skip(long millis) {
    skippedMillis.addAndGet(millis);
  }

  /** As {@link #skip}, and returns once the seat's core has taken its first turn since. */
  void skipToNextTurn(int seat, long millis) {
    ClockAndDiskTap tap = Objects.requireNonNull(taps.get(seat));
    tap.core
        .thenAcceptAsync(
            core -> {
              skip(millis);
              var _ = core.poll();
            },
            tap.thread.join())
        .join();
  }

  /** The seat's core does nothing until {@code release} is complete. */
  void hangCore(int seat, CompletableFuture<?> release) {
    Objects.requireNonNull(taps.get(seat)).thread.join().execute(release::join);
  }

  /** Has the seat's disk report this failure, or with null, none. */
  void setDiskFailure(int seat, @Nullable String failure) {
    diskFailures.compute(seat, (_, _) -> failure);
  }

  void stop(int seat) {
    Objects.requireNonNull(running.remove(seat)).close();
  }

  CheckedClient client(int seat) {
    return new CheckedClient(address(seat));
  }

  InetSocketAddress address(int seat) {
    return Objects.requireNonNull(running.get(seat)).apiAddress();
  }

  String url(int seat) {
    return "http://127.0.0.1:" + address(seat).getPort() + "/";
  }

  List<String> operations(int seat) {
    return Objects.requireNonNull(running.get(seat)).apiOperations();
  }

  void awaitFresh(int seat) {
    CheckedClient client = client(seat);
    Served.await(
        "node " + seat + " is fresh, with all the evidence",
        () ->
            client.read("/v1/status").get("state").asString().equals("fresh")
                && !client.read("/v1/status").get("partial").asBoolean());
  }

  @Override
  public void close() {
    running.values().forEach(Node::close);
    try {
      for (int seat = 0; seat < configs.size(); seat++) {
        BootMarker.remove(roster.rows().get(seat).key());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits out the allowance, and nothing else. */
  private void post(String path, String fields, List<String> prefixes, int[] seats) {
    String body =
        prefixes.stream().map(p -> "{'prefix':'" + p + "'," + fields + "}").toList().toString();
    String request = RawClient.post(path, body.replace('\'', '"'));
    for (int seat : seats) {
      CheckedClient client = client(seat);
      Served.await(
          "node " + seat + " acknowledges",
          () -> {
            RawClient.Reply reply = client.send(request);
            assertThat(reply.status()).as(reply.body()).isIn(200, 429);
            return reply.status() == 200;
          });
    }
  }

  private final class ClockAndDiskTap implements Tap {
    private final int seat;
    private final CompletableFuture<Executor> thread = new CompletableFuture<>();
    private final CompletableFuture<MeshCore> core = new CompletableFuture<>();

    ClockAndDiskTap(int seat) {
      this.seat = seat;
    }

    @Override
    public void attach(MeshCore built) {
      core.complete(built);
    }

    @Override
    public Machine machine(Machine real, Executor coreThread) {
      thread.complete(coreThread);
      var clock =
          new Clock() {
            @Override
            public long uptimeMillis() {
              return real.clock().uptimeMillis() + skippedMillis.get();
            }

            @Override
            public long wallMillis() {
              return real.clock().wallMillis() + skippedMillis.get();
            }
          };
      InvocationHandler failing =
          (_, method, arguments) ->
              method.getName().equals("failure") && diskFailures.containsKey(seat)
                  ? diskFailures.get(seat)
                  : method.invoke(real.disk(), arguments);
      var disk =
          (Disk)
              Proxy.newProxyInstance(
                  Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, failing);
      return new Machine(
          clock,
          real.links(),
          disk,
          real.claims(),
          real.keyFolder(),
          real.signer(),
          real.verifier(),
          real.tagging(),
          real.random(),
          real.worker(),
          real.heapBytes());
    }
  }

  static InetSocketAddress freeAddress(String host) throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral(host))) {
      return (InetSocketAddress) socket.getLocalSocketAddress();
    }
  }
}
