package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import repmesh.core.decision.state.State;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** A mesh, and the words in which these tests tell what its clients do and see. */
final class Story {
  static final Prefix TARGET = Prefix.parse("198.51.100.0/24");

  final TestMesh mesh;

  /** Seats whose own cores send nothing, because a test speaks for them. */
  private final Set<Integer> captured = new TreeSet<>();

  Story(int seats, long seed) {
    this(seats, seed, Rules.DEFAULT);
  }

  Story(int seats, long seed, Rules rules) {
    mesh = new TestMesh(seats, seed, rules);
    mesh.filter((from, _, _) -> !captured.contains(from));
    awaitReady();
  }

  static Prefix prefix(int number) {
    return Prefix.v4((11 << 24) + (number << 8), 24);
  }

  static Entry verdict(Kind kind, Prefix prefix) {
    return new Entry(kind, prefix, Category.OTHER, Entry.CERTAIN);
  }

  /** One on each of the first so many prefixes. */
  static Entry[] verdicts(Kind kind, int count) {
    return IntStream.range(0, count).mapToObj(i -> verdict(kind, prefix(i))).toArray(Entry[]::new);
  }

  Liar capture(int seat) {
    captured.add(seat);
    return new Liar(mesh, seat);
  }

  /** A claim then reaches only those to whom it is sent, so liars choose who endorses it. */
  void losePullsOfClaims() {
    mesh.loseAll(MessageType.ASK_SIGNED_CLAIM);
  }

  List<TestNode> honest() {
    return mesh.running().stream().filter(node -> !captured.contains(node.number())).toList();
  }

  /** The seats from {@code from} up to, but without, {@code to} post one entry each. */
  void say(Kind kind, Prefix prefix, int from, int to) {
    for (int seat = from; seat < to; seat++) {
      mesh.node(seat).post(null, verdict(kind, prefix));
    }
    mesh.run(200);
  }

  /** Those seats accuse the target, and its block is certified everywhere. */
  void block(int from, int to) {
    say(Kind.ATTACK, TARGET, from, to);
    await(node -> node.core().decisions().isCertified(TARGET));
  }

  long await(Predicate<TestNode> condition) {
    return mesh.await(Timing.PROMISE_MILLIS, () -> honest().stream().allMatch(condition));
  }

  void awaitReady() {
    mesh.await(
        30_000, () -> honest().stream().allMatch(node -> node.core().unreadyReason() == null));
  }

  /** Runs so long, and demands the condition of every honest node all the while. */
  void always(long millis, Predicate<TestNode> condition) {
    for (long left = millis; left > 0; left -= 100) {
      mesh.run(100);
      assertThat(honest().stream().filter(condition.negate()).map(TestNode::number))
          .as("nodes that fail after %d ms", millis - left)
          .isEmpty();
    }
  }

  void restartAll(long downMillis) {
    List<TestNode> nodes = mesh.running();
    nodes.forEach(TestNode::cutPower);
    mesh.run(downMillis);
    nodes.forEach(TestNode::start);
  }

  void publish(Roster next) {
    honest().getFirst().core().enrol(TestMesh.sign(next), _ -> {});
  }

  /** The honest nodes at which a block of the target has ended. */
  List<Integer> unblocked() {
    return honest().stream()
        .filter(node ->
            node.changes().stream()
                .anyMatch(change -> change.prefix().equals(TARGET) && change.from() == State.BLOCK))
        .map(TestNode::number)
        .toList();
  }

  /** The honest nodes that have stopped enforcing the target, if only for a moment. */
  List<Integer> unlisted() {
    Set<State> enforced = Set.of(State.BLOCK, State.LOCAL);
    return honest().stream()
        .filter(node ->
            node.changes().stream()
                .anyMatch(change ->
                    change.prefix().equals(TARGET)
                        && enforced.contains(change.from())
                        && !enforced.contains(change.to())))
        .map(TestNode::number)
        .toList();
  }

  /** Whether it is local on a quorum, and not only on the word of the node's own sensor. */
  static boolean awaitsCertificate(TestNode node) {
    return node.stateOf(TARGET) == State.LOCAL && node.core().decisions().awaitsCertificate(TARGET);
  }

  /** Whether the list of pooled blocks has it, certified or not. */
  static boolean lists(TestNode node) {
    return blocks(node) || awaitsCertificate(node);
  }

  static boolean blocks(TestNode node) {
    return node.stateOf(TARGET) == State.BLOCK;
  }

  static boolean enforces(TestNode node) {
    return blocks(node) || node.stateOf(TARGET) == State.LOCAL;
  }

  static boolean isFresh(TestNode node) {
    return node.core().condition() == Condition.FRESH;
  }

  /** Whether its answer on the target is not marked stale. */
  static boolean isSure(TestNode node) {
    return isFresh(node) && !node.core().decisions().isInDoubt(TARGET);
  }

  static boolean blocksIfFresh(TestNode node) {
    return !isFresh(node) || blocks(node);
  }
}
