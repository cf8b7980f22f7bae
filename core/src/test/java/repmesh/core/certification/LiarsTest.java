package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;
import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.decision.state.State;
import repmesh.core.evidence.Stance;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.membership.TurnOrder;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class LiarsTest {
  private final Story story = new Story(16, 1);
  private final List<Liar> liars = IntStream.range(13, 16).mapToObj(story::capture).toList();

  @Test
  void ofALiarsClaimOnlyWhatIsTrueIsCertified() {
    story.block(0, 4);
    long nowMillis = story.mesh.nowMillis();
    Prefix innocent = Story.prefix(1);
    liars.forEach(liar ->
        liar.show(
            _ -> true,
            nowMillis,
            Story.verdict(Kind.ATTACK, innocent),
            Story.verdict(Kind.CLEAR, TARGET)));

    Claim claim =
        liars
            .getFirst()
            .claimInTurn(
                NEVER,
                List.of(),
                new Finding.Quorum(Stance.ATTACK, innocent, nowMillis),
                new Finding.Quorum(Stance.CLEAR, TARGET, nowMillis),
                new Finding.Debt(0, 800),
                new Finding.Progress(nowMillis + 3_600_000),
                new Finding.Unknown());
    vouchFor(claim);

    story.always(
        12_000,
        node -> Story.isFresh(node) && Story.blocks(node) && node.stateOf(innocent) != State.BLOCK);
    assertThat(story.mesh.node(0).core().credibility().standings())
        .hasSize(16)
        .allMatch(standing -> standing.credibility() == 1);
  }

  @Test
  void aNodeIsRepairedThoughAForkTakesAwayThePageAtWhichItSawALogEnd() {
    var story = new Story(7, 1);
    Liar liar = story.capture(6);
    TestNode node = story.mesh.node(4);
    node.kill();
    node.start();
    story.await(Story::isFresh);
    liar.show(seat -> seat == 4, story.mesh.nowMillis(), Story.verdict(Kind.ATTACK, TARGET));
    story.mesh.run(20);
    Heartbeat atThatPage =
        Heartbeat.sign(
            story.mesh.node(6).signatures(),
            6,
            story.mesh.nowMillis(),
            node.core().lastPage(6).head(),
            Sections.NONE);
    liar.send(seat -> seat == 4, new GossipMessage.Relay(List.of(Item.of(atThatPage))));
    story.mesh.run(150);

    liar.show(seat -> seat == 4, story.mesh.nowMillis(), Story.verdict(Kind.CLEAR, TARGET));
    story.mesh.run(30_000);

    assertThat(node.core().status().repair().repaired()).isTrue();
  }

  @Test
  void aTrueFindingCarriesInNeitherAFalseParentNorAFloorThatDropsTheHistory() {
    story.block(0, 4);
    long nowMillis = story.mesh.nowMillis();
    Claim forged =
        Claim.of(
            13,
            nowMillis - 1_000,
            NEVER,
            List.of(),
            List.of(new Finding.Quorum(Stance.CLEAR, TARGET, nowMillis)));
    // At 20% every seat bears a quorum out, and none claims it.
    Prefix edge = Story.prefix(1);
    IntStream.range(0, 4)
        .forEach(seat ->
            story.mesh.node(seat).post(null, new Entry(Kind.ATTACK, edge, Category.SCAN, 81)));
    var truth = new Finding.Quorum(Stance.ATTACK, edge, nowMillis);

    vouchFor(liars.get(0).claimInTurn(NEVER, List.of(Liar.all(forged)), truth), forged);
    story.mesh.run(2_000);
    vouchFor(liars.get(1).claimInTurn(story.mesh.nowMillis(), List.of(), truth));
    story.always(
        12_000,
        node -> Story.isFresh(node) && Story.blocks(node) && node.stateOf(edge) != State.BLOCK);

    liars.get(2).claimInTurn(NEVER, List.of(), truth);
    story.await(node -> node.stateOf(edge) == State.BLOCK);
  }

  @Test
  void nobodyVouchesForAQuorumOfNoTime() {
    var story = new Story(7, 1);
    var lie = new Finding.Quorum(Stance.ATTACK, TARGET, Timing.NEVER);

    Claim claim = story.capture(6).claimInTurn(Timing.NEVER, List.of(), lie);

    story.always(3_000, node -> Ring.voteOf(node).maskFor(claim.id()) == null);
  }

  @Test
  void aTrueFindingDoesNotMakeTheMeshKeepAPaddedClaim() {
    long nowMillis = story.mesh.nowMillis();
    IntStream.range(0, 4)
        .forEach(seat ->
            story.mesh.node(seat).post(null, new Entry(Kind.ATTACK, TARGET, Category.SCAN, 81)));
    story.mesh.run(500);
    Finding[] findings = new Finding[Claim.MAX_FINDINGS];
    Arrays.setAll(
        findings,
        i -> new Finding.Quorum(Stance.ATTACK, i == 0 ? TARGET : Story.prefix(i), nowMillis));

    vouchFor(liars.get(0).claimInTurn(NEVER, List.of(), findings));

    story.always(12_000, node -> Story.isFresh(node) && !Story.lists(node));
    liars.get(0).claimInTurn(NEVER, List.of(), Arrays.copyOf(findings, 100));
    story.await(Story::blocks);
  }

  @Test
  void theLiarsWatermarksDoNotKeepAnIslandFresh() {
    story.mesh.connect((one, other) -> one >= 13 || other >= 13 || (one < 3) == (other < 3));

    for (int second = 0; second < 12; second++) {
      liars.forEach(liar ->
          liar.vote(
              _ -> true,
              new Vote(story.mesh.nowMillis() + 60_000, List.of(), List.of(), List.of())));
      story.mesh.run(1_000);
    }

    assertThat(story.honest()).allMatch(node -> Story.isFresh(node) == (node.number() >= 3));
  }

  @Test
  void aBlockIsCertifiedThoughTheFirstSeatOfEveryTurnIsSilenced() {
    Roster roster = story.mesh.founders().roster();
    story.mesh.filter((from, _, frame) -> {
      long turnMillis = story.mesh.nowMillis() / Turns.TURN_MILLIS * Turns.TURN_MILLIS;
      return from < 13
          && !(MessageType.of(frame) == MessageType.CLAIM
              && TurnOrder.first(1, roster, turnMillis).contains(from));
    });

    story.say(Kind.ATTACK, TARGET, 0, 4);

    story.always(8_000, Story::isFresh);
    assertThat(story.honest()).allMatch(node -> node.core().decisions().isCertified(TARGET));
  }

  /** N1, L17. */
  @Test
  void aVoteDatedBackAmongExpiredVerdictsBlocksNeitherByAClaimNorAfterARestartOfAll() {
    var brief = new Story(7, 2, new Rules(0.21, 20_000, 3_600_000));
    Liar liar = brief.capture(6);
    long stampMillis = brief.mesh.nowMillis();
    brief.say(Kind.ATTACK, TARGET, 0, 1);
    brief.mesh.run(120_000);
    liar.show(_ -> true, stampMillis, Story.verdict(Kind.ATTACK, TARGET));

    liar.claimInTurn(NEVER, List.of(), new Finding.Quorum(Stance.ATTACK, TARGET, stampMillis));
    brief.always(8_000, node -> !Story.enforces(node));
    brief.restartAll(1_000);

    brief.always(20_000, node -> !Story.enforces(node));
    brief.await(Story::isFresh);
  }

  @Test
  void aFindingThatIsEndorsedAfterTheRestOfItsClaimIsCertifiedToo() {
    long nowMillis = story.mesh.nowMillis();
    List<Prefix> edges = List.of(Story.prefix(1), Story.prefix(2));
    liars
        .getFirst()
        .claimInTurn(
            NEVER,
            List.of(),
            edges.stream()
                .map(edge -> new Finding.Quorum(Stance.ATTACK, edge, nowMillis))
                .toArray(Finding[]::new));

    for (Prefix edge : edges) {
      IntStream.range(0, 4)
          .forEach(seat ->
              story.mesh.node(seat).post(null, new Entry(Kind.ATTACK, edge, Category.SCAN, 81)));
      story.await(node -> node.stateOf(edge) == State.BLOCK);
    }
  }

  @Test
  void aDebtThatIsRepeatedAheadOfItsReliefWeighsTheSameAfterARestart() {
    var story = new Story(7, 1);
    Liar liar = story.capture(6);
    story.mesh.run(60_000 - story.mesh.nowMillis() % 60_000);
    var truth = new Finding.Quorum(Stance.ATTACK, TARGET, story.mesh.nowMillis());
    List<TestNode> two = story.honest().subList(1, 3);
    two.forEach(node -> node.post(null, new Entry(Kind.ATTACK, TARGET, Category.SCAN, 71)));
    story.mesh.node(0).post(null, Story.verdicts(Kind.ATTACK, 1_030));
    story.mesh.run(1_000);
    two.forEach(node -> node.post(null, Story.verdicts(Kind.CONFIRM_BENIGN, 30)));
    story.mesh.run(9_250);
    Entry[] rights = Arrays.copyOfRange(Story.verdicts(Kind.CONFIRM_ATTACK, 1_030), 30, 1_030);
    two.forEach(node -> node.post(null, rights));

    var slowClaims = new ArrayList<Runnable>();
    story.mesh.filter((from, to, frame) -> {
      if (from == 6 || MessageType.of(frame) != MessageType.CLAIM) {
        return from != 6;
      }
      var in = new ByteReader(frame);
      in.skip(1);
      slowClaims.add(() -> story.mesh.inject(from, to, ClaimMessage.SignedClaim.read(in)));
      return false;
    });
    story.mesh.run(1_000);
    liar.claimInTurn(NEVER, List.of(), truth, new Finding.Debt(0, 230));
    story.await(Story::blocks);
    story.mesh.filter((from, _, _) -> from != 6);
    slowClaims.forEach(Runnable::run);
    story.mesh.run(20_000);
    story.mesh.node(5).kill();
    story.mesh.node(5).start();

    story.awaitReady();
    assertThat(story.honest())
        .map(node -> node.core().credibility().standings().getFirst().credibility())
        .containsOnly(1.0);
  }

  /** In heartbeats, and in a certificate that repeats each of them. */
  private void vouchFor(Claim... claims) {
    List<ClaimRef> refs = Stream.of(claims).map(Liar::all).toList();
    var vote = new Vote(story.mesh.nowMillis(), refs, refs, refs);
    liars.forEach(liar -> liar.vote(_ -> true, vote));
    List<Heartbeat> repeated =
        IntStream.range(0, 12).mapToObj(i -> liars.get(i % 3).heartbeat(vote)).toList();
    for (Claim claim : claims) {
      liars.getFirst().send(_ -> true, new ClaimMessage.Certificate(claim, repeated));
      liars.getFirst().send(_ -> true, new ClaimMessage.Claims(List.of(claim)));
    }
  }
}
