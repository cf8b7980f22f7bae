package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Forced;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/** No saved certificate counts once every seat has a new key, so the closing has to carry all. */
class NewKeysForAllTest {
  private static final int SEATS = 7;

  private final Story story = new Story(SEATS, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlockOfTheNewestClaimStays(boolean isForced) {
    story.block(0, 2);
    story.mesh.run(2_000);

    rotateAll(isForced);

    story.always(30_000, Story::blocksIfFresh);
    story.await(Story::isFresh);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aBlockStaysHoweverFewFoldersHaveIt(int holders) {
    var lacking = story.mesh.nodes().subList(holders, SEATS);
    var backups = lacking.stream().map(node -> node.data().backup()).toList();
    story.block(0, 2);
    story.mesh.run(2_000);
    for (int i = 0; i < lacking.size(); i++) {
      lacking.get(i).data().restore(backups.get(i));
    }

    rotateAll(true);

    story.mesh.awaitAll(20_000, Story::isFresh);
    story.always(5_000, node -> Story.isFresh(node) && Story.blocks(node));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesALift(boolean isForced) {
    story.block(0, 2);
    story.mesh.run(70_000);
    story.say(Kind.CLEAR, Story.TARGET, 2, 5);
    story.await(node -> !Story.lists(node));
    story.mesh.run(2_000);

    rotateAll(isForced);

    story.always(30_000, node -> !Story.lists(node));
    story.await(Story::isFresh);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blocksOutlastACrashOfAllJustAfterTheChange(boolean isForced) {
    int count = 3 * Claim.MAX_FINDINGS;
    Entry[] verdicts = Story.verdicts(Kind.ATTACK, count);
    for (int from = 0; from < count; from += 4_096) {
      story.mesh.node(0).post(null, Arrays.copyOfRange(verdicts, from, from + 4_096));
      story.mesh.node(1).post(null, Arrays.copyOfRange(verdicts, from, from + 4_096));
      story.mesh.run(1_000);
    }
    story.mesh.run(70_000);
    rotateAll(isForced);
    story.mesh.await(
        30_000, () -> story.honest().stream().anyMatch(it -> it.core().rosterWaitsFor() == null));
    story.mesh.run(100);

    story.restartAll(1_000);

    story.awaitReady();
    assertThat(story.honest().stream().map(it -> it.core().decisions().blocksAllowedOrNot().size()))
        .containsOnly(count);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDebtStays(boolean isForced) {
    new Ring(story, 1).sink(1);
    story.mesh.run(Rules.DEFAULT.memoryMillis());

    rotateAll(isForced);
    story.awaitReady();

    story.always(70_000, NewKeysForAllTest::hasADebtor);
    story.restartAll(1_000);
    story.awaitReady();
    story.always(5_000, NewKeysForAllTest::hasADebtor);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theTimeDoesNotGoBackWithTheClocks(boolean isForced) {
    story.mesh.run(70_000);
    story.block(0, 2);
    story.mesh.run(2_000);

    rotateAll(isForced, -900_000);
    story.awaitReady();

    story.say(Kind.CLEAR, Story.TARGET, SEATS, 2 * SEATS);
    story.await(node -> !Story.lists(node));
  }

  private static boolean hasADebtor(TestNode node) {
    return node.core().credibility().standings().stream()
        .anyMatch(it -> it.reporter().number() == 2 * SEATS - 1 && it.share() < 0.01);
  }

  private void rotateAll(boolean isForced) {
    rotateAll(isForced, 0);
  }

  /** Unless it is forced, the old keys hand the mesh over before they stop. */
  private void rotateAll(boolean isForced, long clockErrorMillis) {
    Roster next = story.mesh.founders().roster();
    for (int seat = 0; seat < SEATS; seat++) {
      next = next.rotate("sensor-" + seat, FakeSigner.numbered(SEATS + seat).key());
    }
    if (isForced) {
      next = Forced.of(next);
    } else {
      story.publish(next);
      story.await(node -> String.valueOf(node.core().rosterWaitsFor()).contains("is handed over"));
      story.mesh.run(100);
    }
    story.mesh.running().forEach(TestNode::kill);
    for (int seat = 0; seat < SEATS; seat++) {
      TestNode node = story.mesh.add(SEATS + seat, TestMesh.sign(next), null);
      node.data().restore(story.mesh.node(seat).data().backup());
      node.stepClock(clockErrorMillis);
      node.start();
    }
  }
}
