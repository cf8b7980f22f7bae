package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.decision.Demand.ALL_QUIET;
import static repmesh.core.decision.Demand.NONE_QUIET;
import static repmesh.core.decision.TestNode.PREFIX;
import static repmesh.core.decision.TestNode.START_MILLIS;
import static repmesh.core.log.Kind.ATTACK;
import static repmesh.core.log.Kind.CLEAR;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Sample;

/** A node of 100 has just blocked a prefix on accusations that were spread over 40 s. */
class RenewalTest {
  private static final long LIFE = Rules.DEFAULT.lifeMillis();

  private final TestNode node = TestNode.open(Rules.DEFAULT, 100);
  private final List<Prefix> wanted = new ArrayList<>();

  @BeforeEach
  void block() {
    node.engine.lane().restart(Sample.draw(TestNode.roster(100), 99, 99, new SplittableRandom(1)));
    node.tell(ATTACK, 0, 10);
    node.pass(40_000);
    node.tell(ATTACK, 10, 21);
    node.engine.onWanted(wanted::add);
  }

  @Test
  void aBlockIsQuietOnlyOnceThePeersHoldItToo() {
    node.pass(1_000);
    assertThat(quietUntilMillis()).isEqualTo(NONE_QUIET);

    hearPeers();

    assertThat(quietUntilMillis()).isEqualTo(ALL_QUIET);
    assertThat(node.engine.headroom(PREFIX)).isEqualTo(Demand.BLOCKED);
  }

  @Test
  void theNewestAccusationsAreWantedFirstAndAllBeforeAnyExpires() {
    hearPeers();

    passUntilWanted();
    assertThat(node.nowMillis - quietUntilMillis()).isBetween(40_000L, 55_000L);

    // That was the first rest cut short. It made no quorum, and none is needed yet.
    node.pass(5_100);
    assertThat(quietUntilMillis()).isEqualTo(ALL_QUIET);
    passUntilWanted();
    assertThat(quietUntilMillis()).isBetween(0L, node.nowMillis);
    passUntilWanted();

    assertThat(quietUntilMillis()).isEqualTo(NONE_QUIET);
    assertThat(node.nowMillis - START_MILLIS).isBetween(LIFE * 3 / 4, LIFE - 9_900);
  }

  @Test
  void aNewQuorumRenewsTheHoldAndTheOlderAccusationsStayUntold() {
    hearPeers();
    passUntilWanted();
    long stampMillis = node.nowMillis - 30_000;

    node.tell(ATTACK, PREFIX, 30, 51, stampMillis);
    node.pass(LIFE / 2);

    assertThat(wanted).isEmpty();
    assertThat(quietUntilMillis()).isEqualTo(ALL_QUIET);
    assertThat(node.blocks().getFirst().untilMillis())
        .isEqualTo(stampMillis + LIFE + Rules.DEFAULT.holdMillis());
  }

  @Test
  void aRenewalAsksForNoMoreThanTheLastOneNeeded() {
    hearPeers();
    passUntilWanted();
    node.tell(ATTACK, PREFIX, 30, 51, node.nowMillis - 50_000);
    node.pass(200);
    assertThat(quietUntilMillis()).isEqualTo(ALL_QUIET);
    node.tell(ATTACK, PREFIX, 51, 72, node.nowMillis - 40_000);
    passUntilWanted();
    assertThat(node.nowMillis - quietUntilMillis()).isBetween(40_000L, 55_000L);
  }

  @Test
  void clearsThatCouldLiftTheBlockHaveAllAccusationsWanted() {
    hearPeers();
    node.tell(CLEAR, 50, 69);
    node.pass(1_000);
    assertThat(wanted).isEmpty();

    node.tell(CLEAR, 69, 70);
    node.pass(200);

    assertThat(wanted).containsExactly(PREFIX);
    assertThat(quietUntilMillis()).isEqualTo(NONE_QUIET);
  }

  @Test
  void prefixesThatWereBlockedTogetherAreNotRenewedTogether() {
    var held = new Quorums(PREFIX, START_MILLIS, Stance.NEVER, START_MILLIS);
    int[] firstByMinute = new int[10];
    var nextTenSeconds = new HashSet<Long>();
    for (int i = 0; i < 1_000; i++) {
      var renewal = new Renewal(LIFE, Prefix.v4(i << 8, 24).hashCode());
      long firstMillis = renewal.review(held, START_MILLIS);
      firstByMinute[(int) (firstMillis - START_MILLIS) / 60_000]++;
      nextTenSeconds.add(renewal.review(held, renewal.review(held, firstMillis)) / 10_000);
    }
    assertThat(IntStream.of(firstByMinute).max().orElseThrow()).isLessThan(150);
    assertThat(nextTenSeconds).hasSizeGreaterThanOrEqualTo(10);
  }

  private void hearPeers() {
    node.pass(200);
    node.read(_ -> node);
  }

  private void passUntilWanted() {
    for (long left = LIFE; left > 0 && wanted.isEmpty(); left -= TestNode.TICK_MILLIS) {
      node.pass(TestNode.TICK_MILLIS);
    }
    assertThat(wanted).containsExactly(PREFIX);
    wanted.clear();
  }

  private long quietUntilMillis() {
    return node.engine.quietUntilMillis(PREFIX);
  }
}
