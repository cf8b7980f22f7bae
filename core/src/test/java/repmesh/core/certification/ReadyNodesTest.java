package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Kind;
import repmesh.core.replication.Outcome;
import repmesh.core.testing.TestNode;
import repmesh.testing.KnownBug;

/** What being ready is worth at the very moment at which a node says so. */
class ReadyNodesTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 400})
  void afterARestartOfAllEachIsReadyInTimeAndAcknowledgesItsFirstPost(int delayMillis) {
    var story = new Story(40, 1);
    story.say(Kind.ATTACK, TARGET, 0, 40);
    story.mesh.delay(delayMillis);
    story.restartAll(5_000);

    var answers = new TreeMap<Integer, List<Outcome>>();
    story.mesh.await(
        20_000,
        () -> {
          for (TestNode node : story.honest()) {
            if (node.core().unreadyReason() == null) {
              answers.computeIfAbsent(
                  node.number(), _ -> node.post(null, Story.verdict(Kind.ATTACK, TARGET)));
            }
          }
          return answers.size() == 40;
        });
    story.mesh.run(5_000);

    assertThat(answers.values()).allMatch(it -> it.getFirst() instanceof Outcome.Acknowledged);
  }

  /** Being ready does not show how much time the holders have to spare. */
  @ParameterizedTest
  @ValueSource(ints = {1_000, 1})
  @KnownBug(value = "fresh-but-cannot-write", cases = "1")
  void aReadyNodeAcknowledgesThoughTheOthersHaveJustRunShortOfCpu(int signaturesPerSecond) {
    var story = new Story(10, 1);
    story.honest().stream().skip(1).forEach(node -> node.checkEachSecond(signaturesPerSecond));
    story.mesh.run(2_000);
    TestNode ready = story.mesh.node(0);
    boolean wasReady = ready.core().unreadyReason() == null;

    List<Outcome> answer = ready.post(null, Story.verdict(Kind.ATTACK, TARGET));
    story.mesh.run(6_000);

    assertThat(answer.getFirst()).matches(it -> it instanceof Outcome.Acknowledged || !wasReady);
  }

  @Test
  void aNodeThatFallsBehindStopsBeingReadyNoLaterThanItTurnsPartial() {
    var story = new Story(10, 1);
    TestNode slow = story.mesh.node(0);
    slow.takeForEachFrame(100);

    story.mesh.await(120_000, () -> slow.core().isPartial());

    assertThat(slow.core().unreadyReason()).isNotNull();
  }
}
