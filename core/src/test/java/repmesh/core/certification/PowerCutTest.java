package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Timing;
import repmesh.core.log.Sections;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** All of 7 seats lose power in the moment in which the first shows a certificate. */
class PowerCutTest {
  private static final Set<MessageType> PAGES = Set.of(MessageType.REFILL, MessageType.PULLED);

  private Story story = new Story(7, 1);
  private int attackers;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aBlockOutlastsItThoughItsAccusersStayDown(int seed) {
    story = new Story(7, seed);
    slowTheDisks();
    story.say(Kind.ATTACK, Story.TARGET, 0, 2);

    cutPowerOnceAny(Story::blocks);
    start(2, 7);

    story.always(15_000, Story::blocksIfFresh);
    story.always(1_000, Story::isFresh);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void soDoesALift(int seed) {
    story = new Story(7, seed);
    story.block(5, 7);
    story.mesh.run(2_000);
    slowTheDisks();
    story.say(Kind.CLEAR, Story.TARGET, 0, 2);

    cutPowerOnceAny(node -> !Story.blocks(node));
    start(2, 7);

    story.always(25_000, node -> !Story.isSure(node) || !Story.blocks(node));
    story.always(1_000, Story::isFresh);
  }

  /** Of the five that come back, only three have vouched for it, or have its pages. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itWaitsForSeatsThatComeLateOrFetchSlowly(boolean areLate) {
    story.mesh.nodes().subList(5, 7).forEach(TestNode::cutPower);
    story.mesh.nodes().forEach(node -> node.takeForEachSync(100));
    story.say(Kind.ATTACK, Story.TARGET, 0, 2);
    cutPowerOnceAny(Story::blocks);

    story.mesh.filter((_, to, frame) -> to < 5 || !PAGES.contains(MessageType.of(frame)));
    for (int seat = 2; seat < 7; seat++) {
      start(seat, seat + 1);
      story.always(areLate ? 60_000 : 0, Story::blocksIfFresh);
    }
    story.always(60_000, Story::blocksIfFresh);
    story.mesh.filter((_, _, _) -> true);

    story.always(20_000, Story::blocksIfFresh);
    story.always(1_000, Story::isFresh);
  }

  /** Seats endorse at 20%, but find only at 21%. */
  @Test
  void aBlockOutlastsItThoughNobodyWouldFindItAgain() {
    claimWhatNobodyFinds();

    cutPowerOnceAny(Story::blocks);
    start(2, 7);

    story.always(15_000, Story::blocksIfFresh);
    story.always(1_000, Story::isFresh);
  }

  @Test
  void aSeatThatComesBackAloneStillEnforcesTheBlock() {
    slowTheDisks();
    story.say(Kind.ATTACK, Story.TARGET, 0, 2);
    story.mesh.await(20_000, () -> story.honest().stream().allMatch(Story::blocks));
    story.mesh.nodes().forEach(TestNode::cutPower);

    start(4, 5);
    story.mesh.run(11_000);

    story.always(60_000, Story::lists);
  }

  @Test
  void whatTooFewHadVouchedForKeepsNobodyStaleForLong() {
    story.mesh.nodes().forEach(node -> node.data().setSpoolFull(true));
    story.mesh.nodes().subList(3, 7).forEach(node -> node.besideKey().setSyncsHung(true));
    story.say(Kind.ATTACK, Story.TARGET, 0, 2);
    story.always(3_000, node -> !Story.blocks(node));
    story.mesh.nodes().forEach(TestNode::cutPower);
    story.mesh.nodes().forEach(node -> node.data().setSpoolFull(false));
    story.mesh.nodes().forEach(node -> node.besideKey().setSyncsHung(false));

    story.mesh.nodes().subList(0, 2).forEach(node -> node.data().wipe());

    start(0, 5);

    story.mesh.await(20_000, () -> story.honest().stream().allMatch(Story::isFresh));
  }

  /** The gap is that of a cold mesh, and the sensors' retries bring new blocks all the time. */
  @Test
  void freshnessWaitsForTheRecalledBlocksAndNotForThoseThatFollow() {
    slowTheDisks();
    story.say(Kind.ATTACK, Story.TARGET, 0, 2);
    cutPowerOnceAny(Story::blocks);
    start(0, 7);
    story.mesh.nodes().forEach(node -> node.core().pace().set(1_250));
    story.mesh.nodes().forEach(node -> node.takeForEachSync(500));
    story.mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.CLAIM);
    attackUntil(12_000, _ -> false);
    assertThat(story.honest()).noneMatch(Story::isFresh);

    story.mesh.filter((_, _, _) -> true);
    attackUntil(10_000, Story::blocks);
    attackUntil(2_500, Story::isFresh);

    assertThat(story.honest()).allMatch(Story::isFresh).allMatch(Story::blocks);
  }

  /** One watermark is enough for a lift, and seat 6 has no finding to hold its own back. */
  @Test
  void aSeatThatRecallsNothingStatesNoWatermarkWhileTheOthersDo() {
    story.mesh.node(6).cutPower();
    claimWhatNobodyFinds();
    cutPowerOnceAny(Story::blocks);
    story.mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.CLAIM);
    start(2, 7);

    story.always(15_000, node -> watermarkOf(node) == Timing.NEVER);
  }

  @Test
  void notesGoOnceTheCertificateIsSaved() {
    for (int i = 0; i < 20; i++) {
      story.say(Kind.ATTACK, Story.prefix(i), 0, 2);
      story.mesh.run(2_000);
    }
    story.mesh.run(3_000);

    assertThat(story.mesh.node(3).besideKey().backup().values().entrySet())
        .filteredOn(value -> value.getKey().startsWith("vouched-"))
        .hasSizeBetween(1, 8)
        .allMatch(value -> value.getValue().length == 0);
  }

  private void claimWhatNobodyFinds() {
    Liar liar = story.capture(0);
    long quorumMillis = story.mesh.nowMillis();
    story.mesh.node(1).post(null, accusation(100));
    story.mesh.node(2).post(null, accusation(42));
    story.mesh.run(3_000);
    story.mesh.nodes().forEach(node -> node.takeForEachSync(50));
    liar.claimInTurn(
        Timing.NEVER, List.of(), new Finding.Quorum(Stance.ATTACK, Story.TARGET, quorumMillis));
  }

  private static long watermarkOf(TestNode node) {
    Vote vote = node.core().sections().get(Sections.Tag.CERTIFICATION, Vote::read);
    return vote == null ? Timing.NEVER : vote.watermarkMillis();
  }

  private void attackUntil(long mostMillis, Predicate<TestNode> holds) {
    for (long millis = 0;
        millis < mostMillis && !story.honest().stream().allMatch(holds);
        millis += 100) {
      Entry attack = Story.verdict(Kind.ATTACK, Story.prefix(attackers++));
      story.mesh.nodes().subList(0, 2).forEach(node -> node.post(null, attack));
      story.always(100, Story::blocksIfFresh);
    }
  }

  private static Entry accusation(int confidence) {
    return new Entry(Kind.ATTACK, Story.TARGET, Category.OTHER, confidence);
  }

  private void slowTheDisks() {
    story.mesh.nodes().forEach(node -> node.takeForEachSync(1_500));
  }

  private void cutPowerOnceAny(Predicate<TestNode> shows) {
    story.mesh.await(20_000, () -> story.honest().stream().anyMatch(shows));
    List<TestNode> nodes = story.mesh.nodes();
    nodes.forEach(TestNode::cutPower);
    nodes.forEach(node -> node.takeForEachSync(2));
    story.mesh.run(30_000);
  }

  private void start(int from, int to) {
    IntStream.range(from, to).mapToObj(story.mesh::node).forEach(TestNode::start);
  }
}
