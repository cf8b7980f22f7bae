package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.bytes.ByteReader;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Kind;
import repmesh.core.membership.TurnOrder;
import repmesh.core.roster.Rules;
import repmesh.core.wire.MessageType;

/** The turns between two turns. */
class SpareTurnsTest {
  private final Story story = new Story(11, 1);

  @Test
  void aPromptMeshClaimsOnlyBlocksInThem() {
    List<Claim> spare = claimsOfManyBlocks().stream().filter(SpareTurnsTest::isSpare).toList();

    assertThat(spare)
        .isNotEmpty()
        .flatMap(Claim::findings)
        .allMatch(it -> it instanceof Finding.Quorum quorum && quorum.stance() == Stance.ATTACK);
  }

  @Test
  void aLateMeshLeavesThemUnused() {
    story.mesh.delay(800);
    story.mesh.run(3_000);

    assertThat(claimsOfManyBlocks()).isNotEmpty().noneMatch(SpareTurnsTest::isSpare);
  }

  @Test
  void anIdleMeshLeavesThemUnused() {
    story.block(0, 3);
    Collection<Claim> claims = claimsFromNowOn();

    story.mesh.run(Timing.PROMISE_MILLIS);

    assertThat(claims).noneMatch(SpareTurnsTest::isSpare);
  }

  /** Only the liar's claims get through, so the block shows whether its claim was taken. */
  @ParameterizedTest
  @CsvSource({"0, 128, true", "0, 129, false", "1, 1, false"})
  void onlyTheFirstSeatHasOneAndOnlyForAShortClaim(int rank, int findings, boolean isTaken) {
    Liar liar = story.capture(10);
    story.mesh.loseAll(MessageType.CLAIM);
    long quorumMillis = story.mesh.nowMillis() - 1_000;
    story.say(Kind.ATTACK, TARGET, 0, 3);
    story.mesh.run(2_000);
    var block = new Finding.Quorum(Stance.ATTACK, TARGET, quorumMillis, Rules.DEFAULT.spanMillis());
    story.mesh.await(
        60_000,
        () ->
            stepMillis() % Turns.TURN_MILLIS != 0
                && TurnOrder.first(2, story.mesh.founders().roster(), stepMillis()).getInt(rank)
                    == 10);

    List<Finding> all = IntStream.range(0, findings).<Finding>mapToObj(_ -> block).toList();
    liar.send(_ -> true, liar.sign(Claim.of(10, stepMillis(), Timing.NEVER, List.of(), all)));
    story.mesh.run(5_000);

    assertThat(story.honest()).allMatch(node -> Story.blocks(node) == isTaken);
  }

  private long stepMillis() {
    return Turns.turnAt(story.mesh.nowMillis());
  }

  private Collection<Claim> claimsOfManyBlocks() {
    Collection<Claim> claims = claimsFromNowOn();
    IntStream.range(0, 30).forEach(i -> story.say(Kind.ATTACK, Story.prefix(i), 0, 11));
    return claims;
  }

  private Collection<Claim> claimsFromNowOn() {
    var claims = new TreeMap<ClaimId, Claim>();
    story.mesh.filter((_, _, frame) -> {
      if (MessageType.of(frame) == MessageType.CLAIM) {
        var body = new ByteReader(Arrays.copyOfRange(frame, 1, frame.length));
        Claim claim = ClaimMessage.SignedClaim.read(body).claim();
        claims.put(claim.id(), claim);
      }
      return true;
    });
    return claims.values();
  }

  private static boolean isSpare(Claim claim) {
    return claim.turnMillis() % Turns.TURN_MILLIS != 0;
  }
}
