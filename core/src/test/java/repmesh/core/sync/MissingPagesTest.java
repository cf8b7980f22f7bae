package repmesh.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.gossip.Follower;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scales;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Seats;
import repmesh.core.trust.Weights;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Wire;

class MissingPagesTest {
  private Follower node = new Follower();
  private Set<Integer> sunk = Set.of();

  @Test
  void aLogThatPeersClaimAndNeverServeIsGivenUp() {
    assertThat(endsThoughNobodyServes(5, 1)).isTrue();
    assertThat(node.uptimeMillis).isBetween(8_000L, 10_000L);
  }

  @Test
  void moreLogsThanThereCanBeLiarsAreNeverGivenUp() {
    assertThat(endsThoughNobodyServes(5, 1, 2)).isFalse();
  }

  @Test
  void retiredKeysDoNotCountAmongTheLiarsThatThereCanBe() {
    Roster eight = Seats.roster(8);
    node =
        new Follower(eight.retire(eight.rows().get(6).name()).retire(eight.rows().get(7).name()));

    assertThat(endsThoughNobodyServes(5, 1, 6, 7)).isTrue();
    assertThat(node.uptimeMillis).isBetween(8_000L, 10_000L);
  }

  @Test
  void pagesThatOnlyALiarClaimsAreNotWaitedFor() {
    assertThat(endsThoughNobodyServes(1, 1, 2)).isTrue();
    assertThat(node.uptimeMillis).isLessThan(1_000);
  }

  @Test
  void norDoTheLogsOfSeatsWithNoCredibility() {
    sunk = Set.of(1);

    assertThat(endsThoughNobodyServes(5, 1, 2)).isTrue();
    assertThat(node.uptimeMillis).isBetween(8_000L, 10_000L);
  }

  @Test
  void anotherLogInEachPollDoesNotRenewTheWait() {
    var missing = new MissingPages(node.self, node.gossip, scales());
    for (int poll = 0; !missing.givenUp().get(1) && !missing.givenUp().get(2); poll++) {
      missing.expect(claims(5, 1 + poll % 2), 1);
      for (int tick = 0; tick < 60 && !missing.pull(); tick++) {
        node.uptimeMillis += 50;
      }
      assertThat(node.uptimeMillis).isLessThan(11_000);
    }
  }

  @Test
  void aPauseOfThisNodeIsNotHeldAgainstALog() {
    var missing = new MissingPages(node.self, node.gossip, scales());
    missing.expect(claims(5, 1), 1);
    missing.pull();
    node.uptimeMillis += 30_000;

    assertThat(missing.pull()).isFalse();
  }

  @Test
  void aLogThatWasPulledInVainOverManyPollsIsNotWaitedForAgain() {
    assertThat(catchUpMillisAfter(5, 4_000)).isLessThan(2_000);
  }

  @Test
  void oneLongGapBetweenPollsMayHaveBeenACut() {
    assertThat(catchUpMillisAfter(3, 7_000)).isGreaterThanOrEqualTo(8_000);
  }

  /** Liars decide which logs a poll shows, where few honest nodes have them or have answered. */
  @Test
  void aLogThatHasStoodDoesNotUseUpTheWaitForAnother() {
    MissingPages missing = pullInVain(5, 4_000);
    missing.renewBudget();
    assertThat(pollMillis(missing, 1)).isLessThan(2_000);

    assertThat(pollMillis(missing, 2)).isGreaterThanOrEqualTo(6_000);
  }

  private long catchUpMillisAfter(int polls, long gapMillis) {
    MissingPages missing = pullInVain(polls, gapMillis);
    missing.renewBudget();
    return pollMillis(missing, 1);
  }

  private MissingPages pullInVain(int polls, long gapMillis) {
    var missing = new MissingPages(node.self, node.gossip, scales());
    for (int poll = 0; poll < polls; poll++) {
      missing.renewBudget();
      missing.expect(claims(5, 1), 1);
      for (long end = node.uptimeMillis + gapMillis; node.uptimeMillis < end; ) {
        missing.pull();
        node.uptimeMillis += 50;
      }
    }
    return missing;
  }

  private long pollMillis(MissingPages missing, int log) {
    long startMillis = node.uptimeMillis;
    missing.expect(claims(5, log), 1);
    for (missing.recallStalls(); !missing.pull(); missing.recallStalls()) {
      node.uptimeMillis += 50;
    }
    return node.uptimeMillis - startMillis;
  }

  private Scales scales() {
    Roster roster = node.self.roster();
    int[] weights = new int[roster.rows().size()];
    Arrays.setAll(weights, seat -> sunk.contains(seat) ? 0 : Weights.FULL);
    var scales = new Scales(Rules.DEFAULT, roster);
    scales.reweigh(new Weights(weights), 0);
    return scales;
  }

  private static Int2ObjectLinkedOpenHashMap<byte[]> claims(int claimants, int... logs) {
    List<Position> claims = IntStream.of(logs).mapToObj(log -> new Position(log, 9)).toList();
    byte[] heads = ByteWriter.encode(out -> out.list(claims, Wire::writePosition));
    var answers = new Int2ObjectLinkedOpenHashMap<byte[]>();
    IntStream.rangeClosed(1, claimants).forEach(peer -> answers.put(peer, heads));
    return answers;
  }

  private boolean endsThoughNobodyServes(int claimants, int... logs) {
    var missing = new MissingPages(node.self, node.gossip, scales());
    var answers = claims(claimants, logs);
    missing.expect(answers, 1);
    for (; node.uptimeMillis < 200_000; node.uptimeMillis += 50) {
      if (missing.pull()) {
        return true;
      }
      if (missing.giveUpIfStuck()) {
        missing.expect(answers, 1);
      }
    }
    return false;
  }
}
