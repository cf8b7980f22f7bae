package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/**
 * Of 11 seats, 3 are a quorum and 5 a certificate. Seats 9 and 10 lie, and have lost their weight.
 * They accuse the target with one honest seat, and then act as if they too had been wiped.
 */
class StaleWeightsTest {
  private final Story story = new Story(11, 1);

  @Test
  void wipedNodesThatGetTheHistoryLateCertifyNoBlockOfSunkLiars() {
    sinkTheLiars();
    getTheHistoryLate(6);

    story.always(1_000, node -> Story.isFresh(node) && !Story.lists(node));
  }

  @Test
  void norDoTheyShowOne() {
    sinkTheLiars();
    getTheHistoryLate(8);

    assertThat(story.unblocked()).isEmpty();
  }

  @Test
  void norDoTheyEnforceOne() {
    sinkTheLiars();
    story.say(Kind.ATTACK, TARGET, 8, 11);
    var history = EnumSet.of(MessageType.CERTIFICATE, MessageType.CLAIMS);
    story.mesh.filter((_, _, frame) -> !history.contains(MessageType.of(frame)));

    story.mesh.node(0).kill();
    loseBothCopies(story.mesh.node(0));
    story.mesh.node(0).start();

    story.always(12_000, node -> node.number() > 0 || !Story.enforces(node));
  }

  @Test
  void aWipedMajorityThatStartsInACutCertifiesNoneAtTheHeal() {
    sinkTheLiars();
    story.mesh.cut(seat -> seat >= 5);
    wipeFrom(5);
    story.mesh.run(30_000);
    story.say(Kind.ATTACK, TARGET, 8, 11);
    story.mesh.run(15_000);
    assertThat(Story.awaitsCertificate(story.mesh.node(5))).as("the island cannot know").isTrue();

    story.mesh.heal();
    story.mesh.run(20_000);

    story.always(1_000, node -> Story.isFresh(node) && !Story.lists(node));
  }

  @Test
  void norDoesOneWhoseDisksAreFromBeforeTheFall() {
    story.mesh.run(1_000);
    List<TestNode> island = story.mesh.nodes().subList(5, 11);
    var backups = island.stream().map(node -> node.data().backup()).toList().iterator();
    story.mesh.run(30_000);
    sinkTheLiars();
    story.mesh.cut(seat -> seat >= 5);
    for (TestNode node : island) {
      node.kill();
      node.loseHistoryBesideKey();
      node.data().restore(backups.next());
      node.start();
    }
    story.mesh.run(30_000);
    story.say(Kind.ATTACK, TARGET, 8, 11);
    story.mesh.run(15_000);
    assertThat(Story.awaitsCertificate(story.mesh.node(5))).as("the island cannot know").isTrue();

    story.mesh.heal();
    story.mesh.run(20_000);

    story.always(1_000, node -> Story.isFresh(node) && !Story.lists(node));
  }

  @Test
  void norIfTheLiarsHaveLostTheirWeightByAFork() {
    forkAndWipeInACut();
    accuseWithTheForkers();
    assertThat(Story.awaitsCertificate(story.mesh.node(5))).as("the island cannot know").isTrue();

    story.mesh.heal();
    story.mesh.run(20_000);

    story.always(1_000, node -> Story.isFresh(node) && !Story.lists(node));
  }

  @Test
  void norIfTheForkersBridgeTheCutAndPassOnAllButTheProofs() {
    forkAndWipeInACut();
    accuseWithTheForkers();

    var proofs = EnumSet.of(MessageType.MEMBERSHIP_UPDATE, MessageType.PROOF, MessageType.LOG_END);
    story.mesh.filter(
        (from, to, frame) -> from >= 5 || to < 5 || !proofs.contains(MessageType.of(frame)));
    story.mesh.connect((one, other) -> (one >= 5) == (other >= 5) || Math.max(one, other) >= 9);
    story.mesh.run(20_000);

    assertThat(story.mesh.nodes().subList(0, 5)).noneMatch(Story::lists);
    story.mesh.filter((_, _, _) -> true);
    story.mesh.heal();
    story.await(node -> Story.isFresh(node) && !Story.lists(node));
  }

  @Test
  void norIfOneOfThemHasSunkAndShowsItsOwnForkInPlaceOfTheOthers() {
    sink(9);
    fork(10, seat -> seat < 5, 1);
    story.mesh.cut(seat -> seat >= 5);
    wipeFrom(5);
    story.mesh.run(30_000);
    fork(9, seat -> seat >= 5, 6);
    story.say(Kind.ATTACK, TARGET, 7, 9);

    var proofs = EnumSet.of(MessageType.MEMBERSHIP_UPDATE, MessageType.PROOF, MessageType.LOG_END);
    story.mesh.filter(
        (from, to, frame) -> (from >= 5) == (to >= 5) || !proofs.contains(MessageType.of(frame)));
    story.mesh.connect((one, other) -> (one >= 5) == (other >= 5) || Math.max(one, other) >= 9);
    story.mesh.run(20_000);

    assertThat(story.mesh.nodes().subList(0, 5)).noneMatch(Story::lists);
  }

  @Test
  void anIslandThatMissedTheFallCertifiesNoneAtTheHeal() {
    story.mesh.cut(seat -> seat >= 5 && seat < 9);
    sinkTheLiars();
    // The liars go over to the island, and tell it nothing.
    story.mesh.cut(seat -> seat >= 5);
    wipeFrom(9);
    story.mesh.run(30_000);
    story.say(Kind.ATTACK, TARGET, 8, 11);
    story.mesh.run(15_000);

    story.mesh.heal();
    story.mesh.run(20_000);

    story.always(1_000, node -> !node.core().decisions().isCertified(TARGET));
  }

  @Test
  void wipedNodesDoNotTakeVotesThatNameOnlyTheLiarsClaimsForTheHistory() {
    sinkTheLiars();
    story.mesh.run(Rules.DEFAULT.memoryMillis());
    long stampMillis = story.mesh.nowMillis();
    // At 20% every seat bears a quorum out, and none claims it.
    var edge = new Entry(Kind.ATTACK, Story.prefix(200), Category.SCAN, 75);
    IntStream.range(0, 3).forEach(seat -> story.mesh.node(seat).post(null, edge));
    story.say(Kind.ATTACK, TARGET, 8, 11);
    // The history is late, and no claim joins the tips, as if the liars kept adding to them.
    var late = EnumSet.of(MessageType.CERTIFICATE, MessageType.CLAIMS, MessageType.CLAIM);
    story.mesh.filter((from, _, frame) -> from >= 6 || !late.contains(MessageType.of(frame)));
    wipeFrom(6);
    story.mesh.run(2_000);

    for (int age = 3; age > 0; age--) {
      var findings = new Finding[Claim.MAX_FINDINGS];
      Arrays.fill(findings, new Finding.Unknown());
      findings[0] = new Finding.Quorum(Stance.ATTACK, edge.prefix(), stampMillis - age);
      // Or the refill would bring the old confirmations, and with them the debts.
      findings[1] = new Finding.Progress(stampMillis - 70_000);
      findings[findings.length - 1] = findings[0];
      new Liar(story.mesh, 10).claimInTurn(Timing.NEVER, List.of(), findings);
      story.mesh.run(Turns.TURN_MILLIS);
    }
    story.mesh.run(20_000);

    assertThat(story.mesh.nodes().subList(0, 6)).noneMatch(Story::lists);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aWipedWideMajorityThatStartsInACutCertifiesNoneEither(boolean byAFork, boolean losesBoth) {
    if (byAFork) {
      forkTheLiars();
    } else {
      sinkTheLiars();
      story.mesh.run(Rules.DEFAULT.memoryMillis());
    }
    story.mesh.cut(seat -> seat >= 4);
    restartFrom(4, losesBoth ? StaleWeightsTest::loseBothCopies : node -> node.data().wipe());
    story.mesh.run(15_000);
    restartFrom(4, _ -> {});
    giveUpPagesBehindTheCut();
    story.mesh.run(30_000);
    assertThat(story.mesh.nodes().subList(4, 11)).map(Story::isFresh).containsOnly(!losesBoth);
    if (byAFork) {
      accuseWithTheForkers();
    } else {
      story.say(Kind.ATTACK, TARGET, 8, 11);
      story.mesh.run(15_000);
    }

    story.mesh.heal();

    story.mesh.run(20_000);
    story.always(1_000, node -> Story.isFresh(node) && !Story.lists(node));
  }

  @Test
  void norDoesOneThatHasOnlyItsKeys() {
    sinkTheLiars();
    story.mesh.cut(seat -> seat >= 4);
    restartFrom(4, StaleWeightsTest::loseBothFolders);
    story.always(30_000, node -> node.number() < 4 || !Story.isFresh(node));

    story.mesh.heal();

    story.mesh.run(20_000);
    story.always(1_000, node -> Story.isFresh(node) && new Ring(story, 2).shareAt(node) < 0.01);
  }

  @Test
  void aMeshThatHasLostEveryDataFolderKeepsItsBlocksAndDebts() {
    sinkTheLiars();
    story.block(0, 3);

    restartFrom(0, node -> node.data().wipe());

    story.mesh.run(20_000);
    story.always(1_000, node -> Story.isFresh(node) && Story.blocks(node));
    assertThat(new Ring(story, 2).shareAt(story.mesh.node(0))).isLessThan(0.01);
  }

  @Test
  void soDoesOneThatHadThemOnlyInItsDataFoldersBeforeItsLastStart() {
    story.block(0, 3);
    story.mesh.run(70_000);
    story.mesh.cut(seat -> seat >= 4);
    restartFrom(4, TestNode::loseHistoryBesideKey);
    story.mesh.run(100);

    restartFrom(4, node -> node.data().wipe());
    giveUpPagesBehindTheCut();

    story.mesh.run(20_000);
    story.always(1_000, node -> node.number() < 4 || (Story.isFresh(node) && Story.blocks(node)));
  }

  @Test
  void seatsWhoseClaimsAreDamagedWaitForTheOthersOrForAnOperator() {
    sinkTheLiars();
    story.mesh.cut(seat -> seat >= 4);
    restartFrom(
        4,
        node -> {
          node.data().wipe();
          MemoryFolder.Content files = node.besideKey().backup();
          files.records().clear();
          node.besideKey().restore(files);
        });
    giveUpPagesBehindTheCut();
    story.always(30_000, node -> node.number() < 4 || !Story.isFresh(node));

    assertThat(story.mesh.nodes().subList(4, 11)).allMatch(node -> node.core().attestDisk());

    story.await(node -> node.number() < 4 || Story.isFresh(node));
  }

  /** The wiped seats would wait for those, whatever their history. */
  private void giveUpPagesBehindTheCut() {
    story.mesh.run(5_000);
    story.mesh.nodes().subList(4, 11).forEach(node -> node.core().giveUpPages());
  }

  private void fork(int seat, IntPredicate first, int second) {
    var liar = new Liar(story.mesh, seat);
    liar.show(first, story.mesh.nowMillis(), Story.verdict(Kind.ATTACK, TARGET));
    story.mesh.run(3_000);
    liar.show(
        to -> to == second, story.mesh.nowMillis(), Story.verdict(Kind.ATTACK, Story.prefix(201)));
    story.mesh.run(3_000);
  }

  private void forkTheLiars() {
    showAsLiars(seat -> seat < 5, TARGET);
    story.mesh.run(3_000);
    showAsLiars(seat -> seat == 1, Story.prefix(1));
    story.mesh.run(30_000);
    assertThat(story.mesh.node(0).core().credibility().standings().subList(9, 11))
        .as("set-up")
        .allMatch(liar -> liar.credibility() == 0);
  }

  private void forkAndWipeInACut() {
    forkTheLiars();
    story.mesh.cut(seat -> seat >= 5);
    wipeFrom(5);
    story.mesh.run(30_000);
  }

  private void accuseWithTheForkers() {
    story.say(Kind.ATTACK, TARGET, 8, 9);
    showAsLiars(seat -> seat >= 5, TARGET);
    story.mesh.run(15_000);
  }

  private void showAsLiars(IntPredicate to, Prefix accused) {
    IntStream.of(9, 10)
        .forEach(seat ->
            new Liar(story.mesh, seat)
                .show(to, TestMesh.START_MILLIS, Story.verdict(Kind.ATTACK, accused)));
  }

  private void sinkTheLiars() {
    sink(9, 10);
  }

  private void sink(int... liars) {
    IntStream.of(liars)
        .forEach(seat -> story.mesh.node(seat).post(null, Story.verdicts(Kind.ATTACK, 100)));
    story.mesh.run(1_000);
    IntStream.range(0, 5)
        .forEach(
            seat -> story.mesh.node(seat).post(null, Story.verdicts(Kind.CONFIRM_BENIGN, 100)));
    story.mesh.run(120_000);
  }

  private void getTheHistoryLate(int firstWiped) {
    story.say(Kind.ATTACK, TARGET, 8, 11);
    story.always(5_000, node -> node.number() >= 8 || !Story.enforces(node));
    var history = EnumSet.of(MessageType.CERTIFICATE, MessageType.CLAIMS);
    story.mesh.filter((_, _, frame) -> !history.contains(MessageType.of(frame)));
    wipeFrom(firstWiped);
    story.mesh.run(12_000);
    story.mesh.filter((_, _, _) -> true);
    story.mesh.run(20_000);
  }

  private void wipeFrom(int first) {
    restartFrom(first, StaleWeightsTest::loseBothCopies);
    // Liars would not own up to it.
    IntStream.of(9, 10).forEach(liar -> story.mesh.node(liar).core().attestDisk());
  }

  private static void loseBothFolders(TestNode node) {
    node.data().wipe();
    node.besideKey().wipe();
  }

  /** It keeps its tail, and so can still accuse. */
  private static void loseBothCopies(TestNode node) {
    node.data().wipe();
    node.loseHistoryBesideKey();
  }

  private void restartFrom(int first, Consumer<TestNode> meanwhile) {
    for (TestNode node : story.mesh.nodes().subList(first, 11)) {
      node.kill();
      meanwhile.accept(node);
      node.start();
    }
  }
}
