package repmesh.core.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntBinaryOperator;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.MeshCore;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Forced;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Signer;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** Whole cores in simulated time. The same seed and calls give the same run. */
public final class TestMesh {
  public static final long START_MILLIS = 1_800_000_000_000L;

  private static final FakeSigner ENROLMENT = FakeSigner.numbered(-1);

  /** Sees each frame as it is sent, and says whether it gets through. */
  public interface Filter {
    boolean passes(int from, int to, byte[] frame);
  }

  private record Event(long atMillis, long order, LongSupplier notBefore, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::atMillis).thenComparingLong(Event::order));
  private final Map<Integer, TestNode> nodes = new TreeMap<>();
  private final Set<Long> links = new LinkedHashSet<>();
  private final SplittableRandom random;
  private final SignedRoster founders;
  private Rules rules;
  private final Set<MessageType> lost = EnumSet.noneOf(MessageType.class);
  private Filter filter = (_, _, _) -> true;
  private BiPredicate<Integer, Integer> reaches = (_, _) -> true;
  private long delayMillis = 5;
  private IntBinaryOperator extraDelay = (_, _) -> 0;
  private long nowMillis = START_MILLIS;
  private long scheduled;

  /** Starts so many seats, in up to eight sites. */
  public TestMesh(int seats, long seed, Rules rules) {
    this.random = new SplittableRandom(seed);
    this.rules = rules;
    var charter = new Charter("test-" + seed, List.of(ENROLMENT.key()), 1);
    founders =
        sign(
            Roster.found(
                charter, IntStream.range(0, seats).mapToObj(TestMesh::applicant).toList()));
    for (int seat = 0; seat < seats; seat++) {
      add(seat, founders, null);
    }
    nodes().forEach(TestNode::start);
  }

  /** A mesh with the default rules in which every node is ready. */
  public static TestMesh ready(int seats, long seed) {
    var mesh = new TestMesh(seats, seed, Rules.DEFAULT);
    mesh.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    return mesh;
  }

  public static Roster.Applicant applicant(int number) {
    return new Roster.Applicant(
        FakeSigner.numbered(number).key(),
        "sensor-" + number,
        "site-" + number % 8,
        "host-" + number + ":7300");
  }

  public static SignedRoster sign(Roster roster) {
    return SignedRoster.unsigned(roster).signedBy(ENROLMENT);
  }

  /** As an operator does who has lost too many seats to hand the mesh over. */
  public static SignedRoster signForced(Roster roster) {
    return sign(Forced.of(roster));
  }

  /** A machine that is not started yet. Its key is {@link FakeSigner#numbered} by its number. */
  public TestNode add(int number, SignedRoster roster, @Nullable Invitation invitation) {
    return add(number, FakeSigner.numbered(number), roster, invitation);
  }

  /** The same with any key. */
  public TestNode add(
      int number, Signer key, SignedRoster roster, @Nullable Invitation invitation) {
    var node = new TestNode(this, number, key, roster, invitation);
    nodes.put(number, node);
    return node;
  }

  public TestNode node(int number) {
    return Objects.requireNonNull(nodes.get(number));
  }

  public List<TestNode> nodes() {
    return List.copyOf(nodes.values());
  }

  public List<TestNode> running() {
    return nodes.values().stream().filter(TestNode::isRunning).toList();
  }

  public SignedRoster founders() {
    return founders;
  }

  public Rules rules() {
    return rules;
  }

  /** A node takes them at its next start. */
  public void startWith(Rules next) {
    rules = next;
  }

  public SplittableRandom random() {
    return random;
  }

  public long nowMillis() {
    return nowMillis;
  }

  public void filter(Filter next) {
    filter = next;
  }

  /** Set it while little is in flight: a shorter delay lets frames overtake. */
  public void delay(long millis) {
    delayMillis = millis;
  }

  /** So many milliseconds more, by sender and receiver. */
  public void delayEach(IntBinaryOperator millis) {
    extraDelay = millis;
  }

  /** These nodes reach only each other. */
  public void cut(IntPredicate island) {
    connect((one, other) -> island.test(one) == island.test(other));
  }

  /** Whatever the filter says, from now on. */
  public void loseAll(MessageType type) {
    lost.add(type);
  }

  public void heal() {
    connect((_, _) -> true);
  }

  /** Links only those pairs. The test must give the same both ways round. */
  public void connect(BiPredicate<Integer, Integer> pairs) {
    reaches = pairs;
    dropBrokenLinks();
  }

  /** Sends as that node's thief, past the filter. The node must be running. */
  public void inject(int from, int to, Message message) {
    deliver(from, to, message.toFrame());
  }

  public void run(long millis) {
    long endMillis = nowMillis + millis;
    while (!events.isEmpty() && events.element().atMillis <= endMillis) {
      Event event = events.remove();
      nowMillis = event.atMillis;
      long notBefore = event.notBefore.getAsLong();
      if (notBefore > nowMillis) {
        events.add(new Event(notBefore, event.order, event.notBefore, event.task));
      } else {
        event.task.run();
      }
    }
    nowMillis = endMillis;
  }

  /** Runs until the condition holds, and returns how long that took. Fails after the limit. */
  public long await(long limitMillis, BooleanSupplier condition) {
    long fromMillis = nowMillis;
    while (!condition.getAsBoolean()) {
      assertThat(nowMillis - fromMillis).as("time waited").isLessThan(limitMillis);
      run(10);
    }
    return nowMillis - fromMillis;
  }

  /** The same, until it holds at every running node. */
  public long awaitAll(long limitMillis, Predicate<TestNode> condition) {
    return await(limitMillis, () -> running().stream().allMatch(condition));
  }

  void schedule(long atMillis, boolean overtakes, LongSupplier notBefore, Runnable task) {
    events.add(
        new Event(atMillis, (overtakes ? Long.MIN_VALUE : 0) + scheduled++, notBefore, task));
  }

  void send(int from, int to, byte[] frame) {
    if (filter.passes(from, to, frame) && !lost.contains(MessageType.of(frame))) {
      deliver(from, to, frame);
    }
  }

  boolean isLinked(int one, int other) {
    return links.contains(pair(one, other));
  }

  void dropBrokenLinks() {
    for (long link : List.copyOf(links)) {
      int one = (int) (link >> 32);
      int other = (int) link;
      if (!canLink(one, other)) {
        links.remove(link);
        tell(one, core -> core.linkDown(other));
        tell(other, core -> core.linkDown(one));
      }
    }
  }

  private void deliver(int from, int to, byte[] frame) {
    assertThat(frame.length).isLessThanOrEqualTo(MessageType.MAX_FRAME_BYTES);
    if (!isLinked(from, to)) {
      if (Reporter.isGuest(to) || !canLink(from, to)) {
        return;
      }
      links.add(pair(from, to));
      tell(from, core -> core.linkUp(to));
      tell(to, core -> core.linkUp(from));
    }
    TestNode node = node(to);
    MessageType type = MessageType.of(frame);
    node.later(
        delayMillis + extraDelay.applyAsInt(from, to) + node.queueFrame(),
        type != MessageType.RELAY && type != MessageType.REFILL,
        () -> {
          if (node.core().admit(from, frame.length)) {
            node.core().receive(from, frame);
          }
        });
  }

  private void tell(int number, Consumer<MeshCore> event) {
    TestNode node = node(number);
    if (node.isRunning()) {
      node.later(delayMillis, () -> event.accept(node.core()));
    }
  }

  private boolean canLink(int one, int other) {
    return reaches.test(one, other) && admits(one, other) && admits(other, one);
  }

  private boolean admits(int number, int peer) {
    TestNode node = nodes.get(number);
    return node != null
        && node.isRunning()
        && node.core().directory().admits(node.core().directory().find(peer));
  }

  private static long pair(int one, int other) {
    return (long) Math.min(one, other) << 32 | Math.max(one, other);
  }
}
