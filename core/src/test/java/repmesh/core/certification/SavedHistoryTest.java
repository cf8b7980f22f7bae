package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Forced;
import repmesh.core.roster.Roster;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** Of 5 seats, 3 are a wide majority. Seat 2 is all that two of those have in common. */
class SavedHistoryTest {
  private final Story story = new Story(5, 1);
  private final List<TestNode> away = List.copyOf(story.mesh.nodes().subList(3, 5));
  private final TestNode shared = story.mesh.node(2);

  @Test
  void aNewKeyOnAnEmptyMachineMakesNobodyFreshUntilItHasCaughtUp() {
    replaceTheSharedSeat(MemoryFolder.Content.empty());
  }

  @Test
  void norDoesOneOnAnOldBackup() {
    replaceTheSharedSeat(shared.data().backup());
  }

  @Test
  void aNewKeyThatStartsInACutHasTheLiftThatTheOldOneSigned() {
    TestNode successor = liftAndStartANewKeyInACut();

    story.always(15_000, node -> !Story.lists(node) && !Story.isFresh(successor));
  }

  @Test
  void andKeepsItThroughRestartsAndTheHeal() {
    TestNode successor = liftAndStartANewKeyInACut();
    for (int i = 0; i < 4; i++) {
      story.always(12_000, node -> !Story.enforces(node));
      successor.kill();
      successor.start();
    }
    story.always(12_000, node -> !Story.enforces(node));

    story.publish(successor.core().roster().roster());
    story.mesh.heal();
    story.always(15_000, node -> !Story.enforces(node));
    away.forEach(TestNode::start);

    story.always(20_000, node -> !Story.enforces(node));
    story.await(Story::isFresh);
  }

  private TestNode liftAndStartANewKeyInACut() {
    shared.kill();
    story.block(0, 2);
    story.mesh.run(15_000);
    shared.start();
    story.awaitReady();
    away.forEach(TestNode::kill);
    story.say(Kind.CLEAR, Story.TARGET, 0, 3);
    story.await(node -> !Story.lists(node));
    story.mesh.run(2_000);
    shared.kill();
    story.mesh.cut(seat -> seat == 5);

    Roster next = story.mesh.founders().roster().rotate("sensor-2", TestMesh.applicant(5).key());
    TestNode successor = story.mesh.add(5, TestMesh.sign(next), null);
    successor.takeOverMachineOf(shared);
    successor.start();
    return successor;
  }

  private void replaceTheSharedSeat(MemoryFolder.Content data) {
    away.forEach(TestNode::kill);
    story.block(0, 2);
    shared.kill();
    story.mesh.cut(seat -> seat >= 2);
    Roster next = story.mesh.founders().roster().rotate("sensor-2", TestMesh.applicant(5).key());
    away.forEach(TestNode::start);
    story.publish(next);
    away.getFirst().core().enrol(TestMesh.sign(next), _ -> {});
    story.mesh.add(5, TestMesh.sign(next), null).data().restore(data);
    story.mesh.node(5).start();

    story.always(40_000, Story::blocksIfFresh);
    story.mesh.heal();

    story.mesh.run(15_000);
    story.always(1_000, node -> Story.isFresh(node) && Story.blocks(node));
  }

  @Test
  void aDebtOutlastsNewMachinesForMostSeatsInACut() {
    var seven = new Story(7, 1);
    new Ring(seven, 1).sink(1);
    seven.block(0, 2);
    seven.mesh.cut(seat -> seat >= 2);
    Roster next = seven.mesh.founders().roster();
    for (int seat = 2; seat < 7; seat++) {
      seven.mesh.node(seat).kill();
      next = next.rotate("sensor-" + seat, TestMesh.applicant(seat + 5).key());
    }
    next = Forced.of(next);
    seven.publish(next);
    for (int key = 7; key < 12; key++) {
      seven.mesh.add(key, TestMesh.sign(next), null).start();
    }
    seven.mesh.run(45_000);

    seven.mesh.heal();

    seven.mesh.run(30_000);
    seven.always(
        1_000,
        node ->
            Story.isFresh(node)
                && Story.blocks(node)
                && node.core().credibility().standings().getLast().credibility() < 0.01);
  }

  @Test
  void aSeatThatCanSaveNothingHelpsToCertifyNothing() {
    away.forEach(TestNode::kill);
    List.of(shared.data(), shared.besideKey()).forEach(folder -> folder.report("it is full"));

    story.say(Kind.ATTACK, Story.TARGET, 0, 2);

    story.always(15_000, node -> !node.core().decisions().isCertified(Story.TARGET));
    List.of(shared.data(), shared.besideKey()).forEach(folder -> folder.report(null));
    story.await(node -> node.core().decisions().isCertified(Story.TARGET));
  }

  @Test
  void norDoesOneThatCannotSaveBesideItsKey() {
    away.forEach(TestNode::kill);
    shared.besideKey().report("it is full");

    story.say(Kind.ATTACK, Story.TARGET, 0, 2);

    story.always(15_000, node -> !node.core().decisions().isCertified(Story.TARGET));
    shared.besideKey().report(null);
    story.await(node -> node.core().decisions().isCertified(Story.TARGET));
  }

  @Test
  void norOneWhoseDataFolderHasFailedUntilAWriteBesideItsKeyHasSynced() {
    away.forEach(TestNode::kill);
    shared.besideKey().setSyncsHung(true);
    shared.data().report("it is full");

    story.say(Kind.ATTACK, Story.TARGET, 0, 2);

    story.always(3_000, node -> !node.core().decisions().isCertified(Story.TARGET));
    shared.besideKey().setSyncsHung(false);
    story.await(node -> node.core().decisions().isCertified(Story.TARGET));
  }

  @Test
  void aSeatThatLosesPowerBeforeItsVoteIsSyncedMakesNobodyFreshWithoutTheBlock() {
    away.forEach(TestNode::kill);
    List<MemoryFolder> folders = List.of(shared.data(), shared.besideKey());
    folders.forEach(folder -> folder.setSyncsHung(true));
    story.say(Kind.ATTACK, Story.TARGET, 0, 2);
    story.mesh.run(3_000);
    boolean isCertified = Story.blocks(story.mesh.node(0));
    shared.cutPower();
    folders.forEach(folder -> folder.setSyncsHung(false));
    story.mesh.cut(seat -> seat >= 2);
    story.mesh.nodes().subList(2, 5).forEach(TestNode::start);
    story.mesh.run(10_000);

    story.always(20_000, node -> !isCertified || Story.blocksIfFresh(node));
  }

  @Test
  void aNodeThatHasTheProofOfARosterButNotItsClosingStartsWithItsBlocks() {
    TestNode absent = story.mesh.node(4);
    story.block(0, 2);
    story.mesh.run(2_000);
    absent.kill();
    story.say(Kind.ATTACK, Story.prefix(1), 0, 2);
    story.mesh.run(2_000);
    story.publish(story.mesh.founders().roster().move("sensor-0", "elsewhere:7300"));
    story.await(node -> node.core().rosterInForce().version() == 2);
    story.mesh.cut(seat -> seat >= 3);
    story.mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.CLAIMS);

    for (int start = 0; start < 3; start++) {
      absent.start();
      story.mesh.run(11_000);
      assertThat(absent.core().rosterInForce().version()).isEqualTo(2);
      assertThat(Story.blocks(absent)).as("after %d restarts", start).isTrue();
      absent.kill();
    }

    story.mesh.filter((_, _, _) -> true);
    story.mesh.heal();
    absent.start();
    story.awaitReady();
    assertThat(absent.core().decisions().isCertified(Story.prefix(1))).isTrue();
    story.mesh.nodes().subList(0, 2).forEach(TestNode::kill);
    story.say(Kind.ATTACK, Story.prefix(2), 2, 4);
    story.await(node -> Story.blocks(node) && node.core().decisions().isCertified(Story.prefix(2)));
  }

  @Test
  void claimsThatRotInOneFolderAreWrittenAgainFromTheOther() {
    story.block(0, 2);
    story.mesh.run(300_000);

    for (MemoryFolder folder : List.of(shared.data(), shared.besideKey())) {
      shared.kill();
      MemoryFolder.Content files = folder.backup();
      files.records().clear();
      folder.restore(files);
      assertStartsWithTheBlock();
    }
  }

  private void assertStartsWithTheBlock() {
    story.mesh.cut(seat -> seat == 2);
    shared.start();
    story.mesh.run(11_000);
    assertThat(Story.blocks(shared)).isTrue();
  }
}
