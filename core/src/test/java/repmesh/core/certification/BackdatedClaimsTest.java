package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Rules;
import repmesh.core.wire.MessageType;

class BackdatedClaimsTest {
  /** Only the liar's claim gets through. One far older would be refused for its age alone. */
  @ParameterizedTest
  @CsvSource({"0, 59000, true", "0, 61000, false", "50000, 55000, true", "50000, 65000, false"})
  void aTrueQuorumIsNotCertifiedAsOverALifeOlder(
      long gapMillis, long olderMillis, boolean isCertified) {
    var story = new Story(7, 1, new Rules(0.21, 60_000, 60_000));
    Liar liar = story.capture(6);
    story.say(Kind.ATTACK, TARGET, 0, 1);
    story.mesh.run(gapMillis);
    story.losePullsOfClaims();
    story.mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.CLAIM);
    long millis = story.mesh.nowMillis() - olderMillis;
    story.say(Kind.ATTACK, TARGET, 1, 2);
    story.await(Story::awaitsCertificate);

    liar.claimInTurn(
        Timing.NEVER, List.of(), new Finding.Quorum(Stance.ATTACK, TARGET, millis, 120_000));
    story.mesh.run(3_000);

    assertThat(story.honest()).allMatch(Story::lists);
    assertThat(story.honest()).allMatch(node -> Story.blocks(node) == isCertified);
  }
}
