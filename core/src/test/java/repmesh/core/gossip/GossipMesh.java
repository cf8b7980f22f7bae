package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.Page;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.roster.SignedRoster;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;
import repmesh.core.wire.MessageType;

/** Nodes that run only gossip, in simulated time, so that a test sees what each one hears. */
final class GossipMesh {
  /** One way, between two sites. */
  static final long FAR_MILLIS = 50;

  /** Decides what becomes of a frame as it is sent: itself, another, or null for none. */
  interface Tamperer {
    byte @Nullable [] apply(int from, int to, byte[] frame);
  }

  private final NavigableMap<Long, Deque<Runnable>> events = new TreeMap<>();
  private final Map<Integer, GossipNode> nodes = new LinkedHashMap<>();
  final SplittableRandom random;
  final SignedRoster roster;
  Rules rules = Rules.DEFAULT;
  Tamperer tamperer = (_, _, frame) -> frame;
  long farMillis = FAR_MILLIS;
  long horizonMillis = TestMesh.START_MILLIS - Rules.DEFAULT.memoryMillis();

  private final int sites;
  private BiPredicate<Integer, Integer> reaches = (_, _) -> true;
  private long nowMillis = TestMesh.START_MILLIS;

  GossipMesh(int seats, int sites, long seed) {
    this.sites = sites;
    random = new SplittableRandom(seed);
    var charter = new Charter("gossip-" + seed, List.of(FakeSigner.numbered(-1).key()), 1);
    roster =
        TestMesh.sign(
            Roster.found(charter, IntStream.range(0, seats).mapToObj(this::applicant).toList()));
    IntStream.range(0, seats).forEach(seat -> add(seat, null));
  }

  static GossipMesh running(int seats, long seed) {
    var mesh = new GossipMesh(seats, 8, seed);
    mesh.await(20_000, () -> mesh.running().allMatch(node -> node.gossip().sweptMillis() > NEVER));
    mesh.run(2_000);
    return mesh;
  }

  GossipNode add(int number, @Nullable Invitation invitation) {
    var node = new GossipNode(this, number, invitation);
    nodes.put(number, node);
    node.start();
    return node;
  }

  GossipNode node(int number) {
    return Objects.requireNonNull(nodes.get(number));
  }

  Stream<GossipNode> running() {
    return nodes.values().stream().filter(GossipNode::isRunning);
  }

  List<GossipNode> running(IntPredicate such) {
    return running().filter(node -> such.test(node.number)).toList();
  }

  long nowMillis() {
    return nowMillis;
  }

  /** These seats offer all that they hear, and relay and serve none of it. */
  void withhold(IntPredicate liars) {
    tamperer = (from, _, frame) -> liars.test(from) && passesOn(from, frame) ? null : frame;
  }

  void connect(BiPredicate<Integer, Integer> pairs) {
    reaches = pairs;
    dropBrokenLinks();
  }

  void cut(IntPredicate island) {
    connect((one, other) -> island.test(one) == island.test(other));
  }

  void heal() {
    connect((_, _) -> true);
  }

  /** Hands over items as a liar that is not their author, so that they are not relayed. */
  void slip(int from, int to, Page... pages) {
    inject(from, to, Arrays.stream(pages).map(page -> Item.of(page, null)).toList());
  }

  void inject(int from, int to, List<Item> items) {
    deliver(from, to, new GossipMessage.Relay(items).toFrame());
  }

  void run(long millis) {
    long endMillis = nowMillis + millis;
    while (!events.isEmpty() && events.firstKey() <= endMillis) {
      nowMillis = events.firstKey();
      Objects.requireNonNull(events.remove(nowMillis)).forEach(Runnable::run);
    }
    nowMillis = endMillis;
  }

  long await(long limitMillis, BooleanSupplier condition) {
    long fromMillis = nowMillis;
    while (!condition.getAsBoolean()) {
      assertThat(nowMillis - fromMillis).as("time waited").isLessThan(limitMillis);
      run(10);
    }
    return nowMillis - fromMillis;
  }

  long awaitHeard(long limitMillis, IntPredicate at, List<Page> pages) {
    return await(limitMillis, () -> running(at).stream().allMatch(node -> node.hasHeard(pages)));
  }

  /** Each of the authors writes a page of so many entries twice a second. */
  List<Page> write(long millis, IntPredicate authors, int entries) {
    var pages = new ArrayList<Page>();
    for (long left = millis; left > 0; left -= 500) {
      running(authors)
          .forEach(node -> schedule(random.nextLong(500), () -> pages.add(node.write(entries))));
      run(500);
    }
    return pages;
  }

  void schedule(long delayMillis, Runnable task) {
    events.computeIfAbsent(nowMillis + delayMillis, _ -> new ArrayDeque<>()).add(task);
  }

  void send(int from, int to, byte[] frame) {
    byte[] sent = tamperer.apply(from, to, frame);
    if (sent != null) {
      deliver(from, to, sent);
    }
  }

  void dropBrokenLinks() {
    for (GossipNode node : nodes.values()) {
      for (int peer : node.links.toIntArray()) {
        if (!canLink(node.number, peer)) {
          node.unlink(peer);
        }
      }
    }
  }

  private void deliver(int from, int to, byte[] frame) {
    assertThat(frame.length <= MessageType.MAX_FRAME_BYTES).isTrue();
    long delayMillis = from % sites == to % sites ? 1 : farMillis;
    if (!node(from).isUp(to)) {
      if (Reporter.isGuest(to) || !canLink(from, to)) {
        return;
      }
      node(from).link(to);
      node(to).link(from);
    }
    node(to).receive(delayMillis, from, frame);
  }

  private boolean canLink(int one, int other) {
    return reaches.test(one, other) && node(one).admits(other) && node(other).admits(one);
  }

  private Roster.Applicant applicant(int number) {
    return new Roster.Applicant(
        FakeSigner.numbered(number).key(),
        "sensor-" + number,
        "site-" + number % sites,
        "host-" + number + ":7300");
  }

  private static boolean passesOn(int from, byte[] frame) {
    MessageType type = MessageType.of(frame);
    if (type != MessageType.RELAY) {
      return type == MessageType.PULLED || type == MessageType.REFILL;
    }
    var in = new ByteReader(frame);
    in.skip(1);
    var relay = GossipMessage.Relay.read(in);
    return !relay.compact().isEmpty()
        || (!relay.items().isEmpty() && relay.items().getFirst().reporter() != from);
  }
}
