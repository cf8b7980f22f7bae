package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.Decisions;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestNode;

class BlocksTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 7, 16, 40})
  void aQuorumIsEnforcedEverywhereAtOnceAndIsABlockOnceCertified(int seats) {
    var story = new Story(seats, 1);
    int quorum = Math.ceilDiv(21 * seats, 100);
    story.say(Kind.ATTACK, TARGET, 0, quorum - 1);
    story.always(3_000, node -> !Story.lists(node));

    story.say(Kind.ATTACK, TARGET, quorum - 1, quorum);

    assertThat(story.await(Story::enforces)).isZero();
    assertThat(
            story.await(node -> Story.blocks(node) && node.core().decisions().isCertified(TARGET)))
        .isLessThan(2_000);
  }

  @Test
  void aBlockEndsALifeAndAHoldAfterItsNewestQuorum() {
    var story = new Story(7, 2, new Rules(0.21, 20_000, 200_000));
    story.block(0, 2);
    story.mesh.run(15_000);
    story.say(Kind.ATTACK, TARGET, 2, 4);
    story.mesh.run(2_000);
    story.restartAll(1_000);

    story.always(216_000, Story::blocksIfFresh);
    assertThat(story.await(node -> Story.isFresh(node) && !Story.lists(node))).isLessThan(1_500);
  }

  @Test
  void theSurvivorsOfAnOutageListAQuorumAtOnceAsLocalAndSayStale() {
    var story = new Story(11, 3);
    IntStream.range(6, 11).forEach(seat -> story.mesh.node(seat).kill());
    story.await(node -> !Story.isFresh(node));

    story.say(Kind.ATTACK, TARGET, 0, 3);
    assertThat(story.honest()).allMatch(Story::awaitsCertificate);
    story.always(25_000, node -> Story.awaitsCertificate(node) && !Story.isFresh(node));

    IntStream.range(6, 11).forEach(seat -> story.mesh.node(seat).start());
    story.always(8_000, Story::blocksIfFresh);
    story.await(node -> Story.isFresh(node) && node.core().decisions().isCertified(TARGET));
  }

  @Test
  void anIslandsBlockIsEverywhereBeforeTheIslandIsFreshAgain() {
    var story = new Story(16, 4);
    story.mesh.cut(seat -> seat < 4);
    story.mesh.run(12_000);
    story.say(Kind.ATTACK, TARGET, 0, 4);
    story.mesh.run(30_000);
    assertThat(story.honest()).allMatch(node -> Story.isFresh(node) == (node.number() >= 4));

    story.mesh.heal();

    story.await(node -> Story.isFresh(node) && Story.blocks(node));
    assertThat(story.unblocked()).isEmpty();
  }

  @Test
  void theFirstAnswerAfterAPauseIsStale() {
    var story = new Story(7, 5);
    story.mesh.node(6).pause(12_000);
    story.say(Kind.ATTACK, TARGET, 0, 2);
    story.mesh.run(9_500);

    story.always(6_000, Story::blocksIfFresh);
    story.await(Story::isFresh);
  }

  /** D10: many prefixes at the edge of the threshold used to put off other blocks. */
  @Test
  void thousandsOfBlocksAndOfNearMissesAreSettledTogether() {
    var story = new Story(10, 6);
    for (int seat = 0; seat < 3; seat++) {
      story
          .mesh
          .node(seat)
          .post(
              null,
              IntStream.range(0, seat < 2 ? 5_000 : 3_000)
                  .mapToObj(i -> Story.verdict(Kind.ATTACK, Story.prefix(i)))
                  .toArray(Entry[]::new));
    }

    story.always(3_000, Story::isFresh);

    for (TestNode node : story.honest()) {
      Decisions decisions = node.core().decisions();
      assertThat(decisions.blocksAllowedOrNot())
          .hasSize(3_000)
          .allMatch(block -> decisions.isCertified(block.prefix()));
    }
  }

  @Test
  void twentyThousandRenewalsAreAllCertifiedWithinAMinute() {
    var story = new Story(3, 8);
    long renewedMillis = 0;
    for (int round = 0; round < 2; round++) {
      renewedMillis = story.mesh.nowMillis();
      for (int from = 0; from < 20_000; from += 5_000) {
        story
            .mesh
            .node(0)
            .post(
                null,
                IntStream.range(from, from + 5_000)
                    .mapToObj(i -> Story.verdict(Kind.ATTACK, Story.prefix(i)))
                    .toArray(Entry[]::new));
      }
      story.mesh.run(60_000);
    }

    var renewed = new TreeSet<Prefix>();
    long sinceMillis = renewedMillis;
    story
        .mesh
        .node(1)
        .data()
        .replay(record ->
            Claim.decode(record)
                .findings()
                .forEach(finding -> {
                  if (finding instanceof Finding.Quorum quorum && quorum.millis() >= sinceMillis) {
                    renewed.add(quorum.prefix());
                  }
                }));
    assertThat(renewed.size()).isEqualTo(20_000);
  }

  /** T5 and V2. */
  @Test
  void onSlowLinksTheVerdictsOfDeadSeatsBlockAndNobodyTurnsStale() {
    var story = new Story(16, 7);
    story.mesh.delay(300);
    story.mesh.run(5_000);
    story.say(Kind.ATTACK, TARGET, 0, 4);
    story.mesh.run(200);
    IntStream.range(0, 4).forEach(seat -> story.mesh.node(seat).cutPower());

    story.always(9_000, node -> Story.isFresh(node) && Story.enforces(node));
    story.always(10_000, node -> Story.isFresh(node) && Story.blocks(node));
  }
}
