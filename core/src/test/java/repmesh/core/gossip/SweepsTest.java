package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.Sections;
import repmesh.core.log.entry.Entry;
import repmesh.core.wire.MessageType;

/** What one honest node has heard, all soon have. Of 16 seats, the first three lie. */
@SuppressWarnings("UnnecessaryLambda")
class SweepsTest {
  private static final IntPredicate ALL = _ -> true;
  private static final IntPredicate LIARS = seat -> seat < 3;
  private static final IntPredicate HONEST = LIARS.negate();

  @ParameterizedTest
  @ValueSource(ints = {16, 100})
  void aPageGivenToOneHonestNodeReachesAllInTime(int seats) {
    SpreadTrial trial = SpreadTrial.run(seats, 8, 20, 3, 1);
    assertThat(trial.spreadMillis()).hasSize(60).allMatch(millis -> millis <= Timing.SPREAD_MILLIS);
    assertThat(trial.lagMillis().getLast()).isLessThan(Timing.SPREAD_MILLIS);
  }

  @Test
  void soDoPagesPastAGapBackDatedAheadOrFullOfNonsense() {
    GossipMesh mesh = withLiars(2);
    PageSigner liar = mesh.node(0).signer;
    Page withheld = liar.next(mesh.nowMillis() - 120_000, 1);
    Page backDated = liar.next(mesh.nowMillis() - 60_000, 2);
    liar.next(mesh.nowMillis() - 30_000, 3);
    Page nonsense = liar.next(mesh.nowMillis(), 1, new byte[] {99});
    Page ahead = liar.next(mesh.nowMillis() + 1_900, 4);
    mesh.slip(1, 5, ahead, backDated);
    mesh.slip(1, 6, nonsense);
    mesh.awaitHeard(Timing.SPREAD_MILLIS, HONEST, List.of(backDated, nonsense, ahead));
    mesh.run(30_000);
    mesh.slip(1, 7, withheld);
    mesh.awaitHeard(Timing.SPREAD_MILLIS, HONEST, List.of(withheld));
    assertThat(mesh.node(9).gossip().completeUntilMillis(0, withheld.stampMillis()))
        .isBetween(backDated.stampMillis(), nonsense.stampMillis());
    assertThat(mesh.node(9).membership().forkers()).isEmpty();
  }

  @Test
  void nobodyHearsAPageFromBeforeTheHorizonFarAheadOrOverItsAllowance() {
    GossipMesh mesh = withLiars(3);
    PageSigner liar = mesh.node(0).signer.fork();
    Page old = liar.next(mesh.horizonMillis - 1, 1);
    List<Entry> many = Collections.nCopies(PageHeader.MAX_ENTRIES, PageSigner.accusation(1));
    IntStream.range(0, 15).forEach(_ -> liar.next(mesh.nowMillis(), many));
    Page greedy = liar.next(mesh.nowMillis(), many);
    Page ahead = liar.next(mesh.nowMillis() + 60_000, 1);
    mesh.slip(1, 5, old, greedy, ahead);
    mesh.run(3_000);
    assertThat(List.of(old, greedy, ahead))
        .allMatch(page -> mesh.running().noneMatch(node -> node.hasHeard(List.of(page))));
  }

  @Test
  void aFloodAfterAPageDoesNotKeepItFromTheOthers() {
    GossipMesh mesh = withLiars(4);
    PageSigner liar = mesh.node(0).signer.fork();
    var pages = new ArrayList<Page>();
    for (long age = 60_000; age > 0; age -= 20) {
      pages.add(liar.next(mesh.nowMillis() - age, 1));
      mesh.slip(1, 5, pages.getLast());
    }
    mesh.awaitHeard(Timing.SPREAD_MILLIS, HONEST, pages);
  }

  @Test
  void aHeartbeatGivenToOneHonestNodeReachesAll() {
    GossipMesh mesh = withLiars(5);
    mesh.node(0).kill();
    Heartbeat heartbeat = mesh.node(0).signer.heartbeat(mesh.nowMillis() + 1_000, Sections.NONE);
    mesh.inject(1, 5, List.of(Item.of(heartbeat)));
    mesh.await(
        Timing.SPREAD_MILLIS,
        () ->
            mesh.running(HONEST).stream()
                .allMatch(node -> node.gossip().heardUntilMillis(0) == heartbeat.stampMillis()));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 10})
  void anIslandOfAnySizeSweeps(int size) {
    var mesh = GossipMesh.running(64, 6);
    IntPredicate island = seat -> seat % 5 == 0 && seat / 5 < size;
    mesh.running(island.negate()).forEach(GossipNode::kill);
    mesh.run(5_000);
    mesh.awaitHeard(Timing.SPREAD_MILLIS, island, mesh.write(2_000, island, 1));
    Page page = mesh.node(1).signer.next(mesh.nowMillis(), 1);
    mesh.slip(0, 5, page);
    mesh.awaitHeard(Timing.SPREAD_MILLIS, island, List.of(page));
    assertThat(mesh.running()).allMatch(node -> node.sweepLagMillis() < 1_500);
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 64})
  void oneLinkBetweenTwoHalvesCarriesEverything(int seats) {
    var mesh = GossipMesh.running(seats, 7);
    int far =
        mesh.node(0)
            .gossip()
            .witnesses()
            .intStream()
            .filter(seat -> seat % 2 == 1)
            .findFirst()
            .orElseThrow();
    mesh.connect((one, other) -> one % 2 == other % 2 || (one * other == 0 && one + other == far));
    mesh.awaitHeard(Timing.SPREAD_MILLIS, ALL, mesh.write(6_000, ALL, 1));
    for (int i = 0; i < 8; i++) {
      mesh.awaitHeard(Timing.SPREAD_MILLIS, ALL, mesh.write(500, ALL, 1));
    }
  }

  @Test
  void aNodeWhosePartnersAndWitnessesAllLieStillFindsTheHonest() {
    var mesh = GossipMesh.running(16, 8);
    mesh.tamperer =
        (from, to, frame) ->
            to == 15
                    && from != 14
                    && MessageType.of(frame) != MessageType.ECHO
                    && MessageType.of(frame) != MessageType.OFFER
                ? null
                : frame;
    mesh.awaitHeard(Timing.SPREAD_MILLIS, ALL, mesh.write(6_000, ALL, 1));
  }

  @Test
  void theSidesOfAHealedCutSweepEachOtherAgain() {
    var mesh = GossipMesh.running(20, 11);
    mesh.cut(seat -> seat % 2 == 0);
    mesh.run(17_000);
    mesh.heal();
    mesh.run(1_500);
    PageSigner liar = mesh.node(0).signer.fork();
    for (int i = 0; i < 12; i++) {
      Page page = liar.next(mesh.nowMillis(), 1);
      mesh.slip(2, 4, page);
      mesh.awaitHeard(Timing.SPREAD_MILLIS, ALL, List.of(page));
    }
  }

  @Test
  void aNodeThatCannotSendSweepsNothing() {
    var mesh = GossipMesh.running(16, 9);
    mesh.tamperer = (from, _, frame) -> from == 5 ? null : frame;
    mesh.run(5_000);
    assertThat(mesh.node(5).sweepLagMillis()).isGreaterThan(5_000);
  }

  @Test
  void slowLinksCostTimeAndFewBytes() {
    var mesh = GossipMesh.running(16, 10);
    mesh.farMillis = 1_000;
    mesh.write(10_000, ALL, 10);
    mesh.running().forEach(node -> node.bytesIn.clear());
    mesh.awaitHeard(1_100, ALL, mesh.write(10_000, ALL, 10));
    assertThat(mesh.running())
        .allSatisfy(node -> {
          assertThat(node.sweepLagMillis()).isLessThan(6_000);
          assertThat(node.bytesIn.getOrDefault(MessageType.PULLED, 0L))
              .isLessThan(node.bytesIn.getOrDefault(MessageType.STORE, 0L) / 10);
        });
  }

  private static GossipMesh withLiars(long seed) {
    var mesh = GossipMesh.running(16, seed);
    mesh.withhold(LIARS);
    return mesh;
  }
}
