package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.gossip.RelayFrames;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.Sections;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Kind;
import repmesh.core.replication.Store;
import repmesh.core.roster.Rules;
import repmesh.core.sync.Ceiling;
import repmesh.core.sync.Ceilings;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** Of seven seats one lies and one is dead, so every honest seat's ceiling time is needed. */
class CeilingsTest {
  private final Story story = new Story(7, 1, new Rules(0.21, 30_000, 3_600_000));
  private final Liar liar = story.capture(6);

  @BeforeEach
  void killOne() {
    story.mesh.node(5).kill();
  }

  @Test
  void aPageFromTheFutureKeepsNobodyStale() {
    storeAtSeatZero(story.mesh.nowMillis() + 3_600_000);

    stayFreshWhileWriting(() -> {});
  }

  @Test
  void norDoesAnExpiredOneThatASingleSeatIsGiven() {
    story.mesh.run(240_000);

    storeAtSeatZero(TestMesh.START_MILLIS);

    stayFreshWhileWriting(() -> {});
  }

  @Test
  void norOneThatASingleSeatIsGivenInTime() {
    storeAtSeatZero(story.mesh.nowMillis());

    stayFreshWhileWriting(() -> {});
    assertThat(story.honest()).allMatch(node -> node.core().lastPage(6).number() == 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000_000})
  void norAMakerThatListsNoPagesOrPagesThatNobodyHas(long lastPage) {
    var lastPages = new long[7];
    Arrays.fill(lastPages, lastPage);
    var lies = new AtomicInteger();

    stayFreshWhileWriting(() -> {
      long turn = story.mesh.nowMillis() / Ceilings.TURN_MILLIS;
      if (Ceilings.makerOf(turn, story.mesh.founders().roster()) == liar.seat()) {
        Sections sections =
            Sections.NONE.with(Sections.Tag.CEILING, new Ceiling(lastPages).section(turn, null));
        Heartbeat beat =
            Heartbeat.sign(
                story.mesh.node(6).signatures(), 6, story.mesh.nowMillis(), Head.NONE, sections);
        liar.send(_ -> true, RelayFrames.of(beat));
        lies.incrementAndGet();
      }
    });
    assertThat(lies).hasValueGreaterThan(5);
  }

  @Test
  void aNodeThatRestartsInAnIdleMeshFetchesTheCeilingThatTheOthersName() {
    story.say(Kind.ATTACK, TARGET, 0, 1);
    story.mesh.run(Timing.PROMISE_MILLIS);
    var answers = new AtomicInteger();
    story.mesh.filter((from, to, frame) -> {
      answers.addAndGet(to == 5 && MessageType.of(frame) == MessageType.CEILING ? 1 : 0);
      return from != liar.seat();
    });
    TestNode restarted = story.mesh.node(5);

    restarted.start();

    story.await(node -> node.core().unreadyReason() == null);
    assertThat(answers).hasValueBetween(1, 4);
  }

  private void storeAtSeatZero(long stampMillis) {
    Page page = liar.firstPage(stampMillis, Story.verdict(Kind.ATTACK, TARGET));
    liar.send(seat -> seat == 0, new Store(new StoredPage(page, List.of()), null));
  }

  private void stayFreshWhileWriting(Runnable eachTurn) {
    for (int turn = 0; turn < 120; turn++) {
      story.mesh.node(turn % 5).post(null, Story.verdict(Kind.ATTACK, Story.prefix(turn)));
      eachTurn.run();
      story.mesh.run(Ceilings.TURN_MILLIS);
      assertThat(story.honest()).as("in turn %d", turn).allMatch(Story::isFresh);
    }
  }
}
