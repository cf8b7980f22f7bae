package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** An accuser loses its weight while only a part of the mesh has its block. */
class LostAccusersTest {
  /** Simulator seed 920490 at 32a8cf83, where the accuser forked. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBareMajorityAgreesOnABlockThatOneOfItBroughtAlong(boolean isRetired) {
    var story = new Story(13, 1);
    story.mesh.cut(seat -> seat < 7);
    story.mesh.run(15_000);
    story.say(Kind.ATTACK, TARGET, 0, 3);
    story.mesh.await(10_000, () -> Story.lists(story.mesh.node(6)));
    if (isRetired) {
      story.mesh.node(1).kill();
      story.publish(story.mesh.founders().roster().retire("sensor-1"));
    }
    story.mesh.run(500);

    story.mesh.cut(seat -> seat < 6);
    story.mesh.run(15_000);

    assertThat(story.mesh.nodes().subList(6, 13)).allMatch(node -> Story.lists(node) != isRetired);
    assertThat(story.unblocked()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatMissedTheCertificateKeepsTheBlockIfTheRosterComesFirst(boolean isRetired) {
    var story = new Story(7, 1);
    story.mesh.filter((_, _, frame) -> !String.valueOf(MessageType.of(frame)).contains("CLAIM"));
    story.say(Kind.ATTACK, TARGET, 0, 2);
    story.mesh.await(2_000, () -> Story.awaitsCertificate(story.mesh.node(6)));
    story.mesh.cut(seat -> seat == 6);
    story.mesh.filter((_, _, _) -> true);
    story.mesh.await(10_000, () -> Story.blocks(story.mesh.node(0)));
    if (isRetired) {
      story.mesh.node(1).kill();
      story.publish(story.mesh.founders().roster().retire("sensor-1"));
    }
    story.mesh.run(20_000);

    story.mesh.filter(
        (_, to, frame) -> to != 6 || String.valueOf(MessageType.of(frame)).contains("MEMBERSHIP"));
    story.mesh.heal();
    story.await(node -> node.core().roster().roster().version() == (isRetired ? 2 : 1));
    story.mesh.run(1_000);
    story.mesh.filter((_, _, _) -> true);

    story.await(node -> Story.isFresh(node) && Story.blocks(node));
    assertThat(story.unlisted()).isEmpty();
  }

  @Test
  void aRetirementWithinACutEndsItsLocalBlocksInTime() {
    var story = new Story(7, 1);
    story.mesh.cut(seat -> seat < 3);
    story.mesh.run(15_000);
    story.say(Kind.ATTACK, TARGET, 1, 3);
    story.mesh.await(2_000, () -> Story.awaitsCertificate(story.mesh.node(0)));

    story.mesh.node(1).kill();
    story.publish(story.mesh.founders().roster().retire("sensor-1"));

    story.await(node -> !Story.lists(node));
  }

  /** Its side has got the same messages, whether the roster was published before or after it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBlockThatWasCertifiedBeforeARetirementReachedItsSeatsStaysEverywhere(boolean wasPublished) {
    var story = new Story(7, 12);
    Roster next = story.mesh.founders().roster().retire("sensor-5").retire("sensor-6");
    story.mesh.cut(seat -> seat < 2);
    if (wasPublished) {
      story.publish(next);
    }
    story.say(Kind.ATTACK, TARGET, 5, 7);
    story.mesh.run(25_000);
    if (!wasPublished) {
      story.publish(next);
    }

    story.mesh.nodes().subList(5, 7).forEach(TestNode::kill);
    story.mesh.heal();
    story.mesh.run(30_000);

    assertThat(story.honest()).allMatch(node -> Story.isFresh(node) && Story.blocks(node));
  }

  /** The seats that lost power have the same disks, whether node 4 had shown the block or not. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoesOneThatMayHaveBeenCertifiedAsItsVouchersLostPower(boolean wasShown) {
    var story = new Story(7, 1);
    story.mesh.cut(seat -> seat > 4);
    story.mesh.filter((_, _, frame) -> !isOfClaims(frame));
    story.say(Kind.ATTACK, TARGET, 0, 2);
    story.mesh.filter((_, to, frame) -> isOfClaims(frame) ? to < 5 : wasShown && to == 4);
    story.mesh.run(2_000);
    assertThat(story.honest().stream().filter(Story::blocks).count() > 0).isEqualTo(wasShown);
    story.mesh.nodes().subList(0, 5).forEach(TestNode::cutPower);

    story.mesh.filter((_, _, _) -> true);
    story.mesh.heal();
    story.publish(story.mesh.founders().roster().retire("sensor-0"));
    story.mesh.run(15_000);
    story.mesh.nodes().subList(0, 4).forEach(TestNode::start);
    story.mesh.run(30_000);

    assertThat(story.mesh.nodes().subList(1, 4))
        .allMatch(node -> Story.isFresh(node) && Story.blocks(node));
  }

  private static boolean isOfClaims(byte[] frame) {
    return MessageType.of(frame) == MessageType.CLAIM;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUncertifiedRenewalOutlastsAnOutageOfAll(boolean isRetired) {
    var story = new Story(7, 1);
    story.block(0, 2);
    story.mesh.nodes().subList(4, 7).forEach(TestNode::kill);
    story.mesh.run(30_000);
    long renewedMillis = story.mesh.nowMillis() - 1_000;
    story.say(Kind.ATTACK, TARGET, isRetired ? 1 : 2, 4);
    story.mesh.run(1_000);
    story.mesh.running().forEach(TestNode::kill);

    List.of(0, 1, 2, 4, 5, 6).forEach(seat -> story.mesh.node(seat).start());
    if (isRetired) {
      story.publish(story.mesh.founders().roster().retire("sensor-3"));
    }
    story.mesh.run(45_000);

    assertThat(story.mesh.node(0).core().decisions().blocks().getFirst().untilMillis())
        .isGreaterThan(renewedMillis + Rules.DEFAULT.spanMillis());
  }

  /** No answer had the renewal's end, so none goes back when that is lost with its accuser. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void aBareMajoritysRenewalGoesByTheAccusersThatAreLeft(int firstAccuser, boolean losesPower) {
    var story = new Story(7, 1, new Rules(0.21, 60_000, 60_000));
    story.block(0, 2);
    long untilMillis = untilMillis(story.mesh.node(0));
    story.mesh.nodes().subList(4, 7).forEach(TestNode::kill);
    story.mesh.run(60_000);
    story.say(Kind.ATTACK, TARGET, firstAccuser, 4);
    story.always(3_000, node -> untilMillis(node) == untilMillis);

    story.mesh.node(3).kill();
    story.publish(story.mesh.founders().roster().retire("sensor-3"));
    story.mesh.run(3_000);
    if (losesPower) {
      story.restartAll(1_000);
    }
    story.mesh.nodes().subList(4, 7).forEach(TestNode::start);

    story.always(untilMillis - story.mesh.nowMillis() - 1_000, Story::blocksIfFresh);
    story.mesh.run(2_000);
    story.always(45_000, node -> Story.isFresh(node) && Story.blocks(node) == (firstAccuser == 1));
  }

  private static long untilMillis(TestNode node) {
    return node.core().decisions().blocks().getFirst().untilMillis();
  }

  @Test
  void aQuorumThatLosesItsAccuserInAnOutageBlocksNothingAndKeepsNobodyStale() {
    var story = new Story(13, 1);
    story.mesh.nodes().subList(7, 13).forEach(TestNode::kill);
    story.mesh.run(15_000);
    story.say(Kind.ATTACK, TARGET, 0, 3);
    story.await(Story::lists);
    story.mesh.run(1_000);
    story.mesh.running().forEach(TestNode::kill);

    story.mesh.nodes().subList(4, 13).forEach(TestNode::start);
    story.publish(story.mesh.founders().roster().retire("sensor-0"));

    story.awaitReady();
    story.always(20_000, node -> Story.isFresh(node) && !Story.enforces(node));
  }
}
