package repmesh.core.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.sync.Condition.FRESH;
import static repmesh.core.sync.Condition.STALE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.Judgement;
import repmesh.core.decision.Quorums;
import repmesh.core.decision.State;
import repmesh.core.gossip.Follower;
import repmesh.core.host.MemoryDisk;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.Pages;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Seats;
import repmesh.core.wire.Message;

/** A node of three seats, whose two peers say only what a test has them say. */
class FreshnessTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");
  private static final long NO_PAGES = -1;

  private final List<Condition> said = new ArrayList<>();
  private Follower node;
  private Probes probes;
  private Judgement judgement;
  private TellingRounds rounds;
  private Freshness freshness;
  private int peersRoundsLeft;
  private int laneQuestions;
  private long peersRosterVersion;
  private long peersLagMillis = Integer.MAX_VALUE;

  @BeforeEach
  void start() {
    start(Seats.roster(1, 1, 1), Profile.STANDARD);
  }

  private void start(Roster roster, Profile profile) {
    node = new Follower(roster, profile, new MemoryDisk());
    probes = new Probes(node.self);
    judgement = new Judgement(node.self, Rules.DEFAULT, () -> 0, (_, _, _) -> {});
    rounds = new TellingRounds(node.self);
    freshness =
        new Freshness(
            node.self,
            node.gossip,
            probes,
            rounds,
            judgement,
            judgement.decisions().lane(),
            said::add);
  }

  @Test
  void whereVerdictsAreHeldBackATallyCountsOnlyOnceEnoughSeatsAreThroughTheirRoundsOfTelling() {
    start(Seats.roster(1, 1, 1), Profile.scaledDown(8, 1, 1));
    peersRoundsLeft = 1;
    hearPeersFor(20_000, 0);
    assertThat(freshness.hasWholeEvidence()).isTrue();
    assertThat(said).isEmpty();

    peersRoundsLeft = 0;
    hearPeersFor(600, 0);
    assertThat(said).containsExactly(FRESH);

    peersRoundsLeft = 2;
    hearPeersFor(8_200, 0);
    assertThat(said).containsExactly(FRESH, STALE);
  }

  @Test
  void aNodeThatGaveUpSyncingShowsItsBlocksOnceItTalliesThoughItIsNotFreshYet() {
    start(Seats.roster(1, 1, 1), Profile.scaledDown(8, 1, 1));
    peersRoundsLeft = 2;
    node.uptimeMillis += 31_000;

    hearPeersFor(5_000, 0);

    assertThat(said).containsExactly(STALE);
    assertThat(stateAfterAnAccusation()).isEqualTo(State.BLOCK);
  }

  @Test
  void aSeatThatDoesNotCountYetTurnsFreshOnlyAfterThoseThatDo() {
    Roster four = Seats.roster(1, 1, 1, 1);
    long now = Follower.START_MILLIS;
    start(four.schedule(List.of(four.seatNamed("s0")), now + 3_600_000).at(now), Profile.STANDARD);
    hearPeersFor(10_000, 0);
    assertThat(freshness.hasWholeEvidence()).isTrue();
    assertThat(said).isEmpty();

    peersLagMillis = 500;
    hearPeersFor(2_000, 0);
    assertThat(said).containsExactly(FRESH);
  }

  /** Liars answer its polls, and honest seats its probes, before any has sent it the roster. */
  @Test
  void theEchoesOfSeatsWithANewerRosterMakeNoNodeFresh() {
    peersRosterVersion = node.self.roster().version() + 1;
    hearPeersFor(10_000, 0);
    assertThat(said).doesNotContain(FRESH);

    peersRosterVersion--;
    hearPeersFor(2_000, 0);
    assertThat(freshness.condition()).isEqualTo(FRESH);
  }

  @Test
  void whenNobodyIsCurrentANodeTurnsFreshByItsOwnTally() {
    hearPeersFor(3_000, NO_PAGES);
    assertThat(said).isEmpty();
    hearPeersFor(1_400, 0);

    assertThat(said).containsExactly(FRESH);
    assertThat(freshness.hasWholeEvidence()).isTrue();
  }

  @Test
  void theLaneAloneKeepsItFreshButItFindsNoQuorumThen() {
    peersLagMillis = 500;
    hearPeersFor(60_000, NO_PAGES);

    assertThat(said).containsExactly(FRESH);
    assertThat(freshness.hasWholeEvidence()).isFalse();
    assertThat(stateAfterAnAccusation()).isNotEqualTo(State.BLOCK);
  }

  @Test
  void aNodeThatIsTooLittleBehindToSayStaleStillFindsQuorums() {
    hearPeersFor(3_000, 0);
    hearPeersFor(20_000, 6_500);

    assertThat(said).containsExactly(FRESH);
    assertThat(stateAfterAnAccusation()).isEqualTo(State.BLOCK);
  }

  @Test
  void aNodeThatIsFurtherBehindThanItsPeersFindsNoneOnItsOldWeights() {
    peersLagMillis = 500;
    hearPeersFor(3_000, 0);
    hearPeersFor(20_000, 8_500);

    assertThat(freshness.hasWholeEvidence()).isFalse();
    assertThat(stateAfterAnAccusation()).isNotEqualTo(State.BLOCK);
  }

  @Test
  void aNodeThatIsAsLateAsItsPeersIsStaleAndBlocksButLiftsOnlyOnceItHasCaughtUp() {
    hearPeersFor(3_000, 0);
    hearPeersFor(20_000, 8_500);
    assertThat(said).containsExactly(FRESH, STALE);
    assertThat(stateAfterAnAccusation()).isEqualTo(State.BLOCK);

    hearPeersFor(1_000, 8_500);
    var clear = new News(List.of(new News.Item(Kind.CLEAR, PREFIX, 100)), List.of());
    judgement.decisions().count(2, node.self.nowMillis(), clear, node.self.nowMillis());
    hearPeersFor(20_000, 8_500);
    assertThat(state()).isEqualTo(State.BLOCK);

    hearPeersFor(5_000, 0);
    assertThat(state()).isNotEqualTo(State.BLOCK);
    assertThat(said).containsExactly(FRESH, STALE, FRESH);
  }

  /** Its peers may have known of the lift, and have then taken that room for themselves. */
  @Test
  void aLiftThatWaitsCountsFromWhenTheLaneWasLastCurrentAndNoLater() {
    peersLagMillis = 500;
    hearPeersFor(3_000, 0);
    assertThat(stateAfterAnAccusation()).isEqualTo(State.BLOCK);
    hearPeersFor(6_000, 4_000);

    var clear = new News(List.of(new News.Item(Kind.CLEAR, PREFIX, 100)), List.of());
    judgement.decisions().count(2, node.self.nowMillis(), clear, node.self.nowMillis());
    hearPeersFor(4_000, 4_000);

    assertThat(state()).isEqualTo(State.BLOCK);
    assertThat(freshness.status().lagMillis()).isGreaterThanOrEqualTo(4_500);
  }

  @Test
  void evenWithItsPeersAsLateItFindsNoQuorumOnWeightsHalfAMinuteOld() {
    hearPeersFor(3_000, 0);
    hearPeersFor(40_000, 30_500);

    assertThat(said).containsExactly(FRESH, STALE);
    assertThat(stateAfterAnAccusation()).isNotEqualTo(State.BLOCK);
  }

  @Test
  void aPauseEndsTheTallyEvenIfItsPeersWereAsLateBefore() {
    hearPeersFor(3_000, 0);
    hearPeersFor(20_000, 8_500);

    node.uptimeMillis += 3_000;

    assertThat(freshness.hasWholeEvidence()).isFalse();
    assertThat(stateAfterAnAccusation()).isNotEqualTo(State.BLOCK);
  }

  @Test
  void theLaneGoesOnWhileEchoesAreLate() {
    hearPeersFor(5_000, 0);
    node.uptimeMillis += 7_000;

    probes.tick();
    freshness.tick();

    assertThat(node.sent(Message.AskChanges.class)).hasSize(2);
  }

  @Test
  void aStarvedNodeGivesUpATallyThatTheLaneHasOvertakenAndAsksNobodyAboutItsLog() {
    peersLagMillis = 500;
    hearPeersFor(5_000, 0);
    assertThat(freshness.hasWholeEvidence()).isTrue();

    for (int second = 0; second < 5; second++) {
      node.uptimeMillis += 1_000;
      node.self.spareTime().tick(node.uptimeMillis - 1_000);
      node.self.spareTime().tick(node.uptimeMillis);
      probes.tick();
      freshness.tick();
      assertThat(node.sent(Message.AskLastPage.class)).isEmpty();
      List.of(1, 2).forEach(peer -> List.copyOf(node.sent).forEach(ask -> answer(peer, ask)));
      node.sent.clear();
    }

    assertThat(freshness.hasWholeEvidence()).isFalse();
    assertThat(said).containsExactly(FRESH);
  }

  @Test
  void aStarvedNodeWhosePeersAreNoBetterOffTurnsFreshByItsOwnTally() {
    for (int step = 0; step < 50; step++) {
      node.self.spareTime().tick(node.uptimeMillis - 1_000);
      node.self.spareTime().tick(node.uptimeMillis);
      hearPeersFor(200, 0);
    }

    assertThat(said).containsExactly(FRESH);
  }

  @Test
  void oneShortPauseDoesNotCostTheTally() {
    peersLagMillis = 500;
    hearPeersFor(5_000, 0);
    node.self.spareTime().tick(node.uptimeMillis);
    node.uptimeMillis += 4_000;

    for (int tick = 0; tick < 3; tick++) {
      node.self.spareTime().tick(node.uptimeMillis);
      hearPeersFor(200, NO_PAGES);
    }

    assertThat(freshness.hasWholeEvidence()).isTrue();
  }

  @Test
  void itIsStaleAtOnceAfterALongPause() {
    hearPeersFor(3_000, 0);
    node.uptimeMillis += 9_000;

    assertThat(freshness.condition()).isEqualTo(STALE);
  }

  @Test
  void aNodeThatStaysFarBehindWithItsPeersIsOverloadedUntilItHasCaughtUp() {
    hearPeersFor(5_000, 0);
    hearPeersFor(16_000, 8_000);
    assertThat(freshness.condition()).isEqualTo(STALE);
    assertThat(freshness.isOverloaded()).isFalse();
    hearPeersFor(4_000, 8_000);
    assertThat(freshness.isOverloaded()).isTrue();
    hearPeersFor(3_000, 0);

    assertThat(freshness.isOverloaded()).isFalse();
    assertThat(said).containsExactly(FRESH, STALE, FRESH);
  }

  @ParameterizedTest
  @ValueSource(ints = {4_000, 20_000})
  void peersThatAreNoFurtherThanThisNodeAreAskedNoMoreOftenThanUsual(int lagMillis) {
    hearPeersFor(5_000, 0);
    laneQuestions = 0;
    hearPeersFor(20_000, 0);
    int usual = laneQuestions;

    peersLagMillis = lagMillis;
    hearPeersFor(10_000, lagMillis);
    laneQuestions = 0;
    hearPeersFor(20_000, lagMillis);
    assertThat(laneQuestions).isBetween(1, usual + 4);
  }

  /** Two changes do not fit into one row, so each answer is looked for in the whole table. */
  @Test
  void aPeerPaysForEveryScanThatItCauses() {
    hearPeersFor(5_000, 0);
    for (int n = 0; n < 2; n++) {
      var item = new News.Item(Kind.ATTACK, Prefix.v4(n << 8, 24), 100);
      judgement
          .decisions()
          .count(
              1, node.self.nowMillis(), new News(List.of(item), List.of()), node.self.nowMillis());
    }
    freshness.askChanges(1, new Message.AskChanges(0, Message.Cursor.START, 1, new byte[0]), true);
    Message.Cursor next = node.sent(Message.Changes.class).getLast().next();
    var twoBehind = new Message.Cursor(next.epoch(), next.serial() - 2, null);
    for (int ask = 0; ask < 10_000; ask++) {
      freshness.askChanges(1, new Message.AskChanges(ask, twoBehind, 1, new byte[0]), true);
    }
    assertThat(node.sent(Message.Changes.class).size()).isBetween(100, 1_024);
  }

  private State stateAfterAnAccusation() {
    var news = new News(List.of(new News.Item(Kind.ATTACK, PREFIX, 100)), List.of());
    judgement.decisions().count(1, node.self.nowMillis(), news, node.self.nowMillis());
    return state();
  }

  private State state() {
    return judgement.decisions().decide(PREFIX, node.self.nowMillis()).state();
  }

  private void hearPeersFor(long millis, long lateMillis) {
    for (long left = millis; left > 0; left -= 200) {
      node.uptimeMillis += 200;
      probes.tick();
      judgement.tick();
      freshness.tick();
      for (int peer : List.of(1, 2)) {
        List.copyOf(node.sent).forEach(question -> answer(peer, question));
        if (lateMillis != NO_PAGES) {
          bringAPage(peer, node.wallMillis() - lateMillis);
        }
      }
      node.sent.clear();
    }
  }

  private void answer(int peer, Message question) {
    if (question instanceof Message.Probe probe) {
      probes.echo(
          peer, new Message.Echo(probe.nonce(), node.wallMillis(), 0, 0, peersRosterVersion));
    } else if (question instanceof Message.AskSummary ask) {
      freshness.summary(peer, new Message.NodeSummary(ask.request(), new byte[1]));
    } else if (question instanceof Message.AskChanges ask) {
      laneQuestions++;
      byte[] none = Quorums.encode(List.of(), 0);
      var cursor = new Message.Cursor(1, 0, null);
      freshness.changes(peer, new Message.Changes(ask.request(), cursor, none, peersLagMillis, 0));
    }
  }

  private void bringAPage(int peer, long stampMillis) {
    Header head = node.gossip.logs().head(peer);
    if (stampMillis > head.stampMillis() + 100) {
      Page page = Pages.after(node.self.roster(), head, 1, stampMillis, 0).getFirst();
      node.gossip.pulled(peer, new Message.Pulled(List.of(page.bulletin()), 1));
      rounds.heard(peer, peersRoundsLeft, stampMillis);
    }
  }
}
