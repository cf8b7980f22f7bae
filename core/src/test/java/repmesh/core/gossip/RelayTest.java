package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.Sections;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;
import repmesh.core.testing.FakeSigner;
import repmesh.core.wire.MessageType;

@SuppressWarnings("UnnecessaryLambda")
class RelayTest {
  private static final IntPredicate ALL = _ -> true;
  private static final long TWO_HOPS_MILLIS = 2 * GossipMesh.FAR_MILLIS;

  @Test
  void aHealthyMeshHearsEverythingInTwoHopsAndPullsNothing() {
    var mesh = GossipMesh.running(48, 1);
    mesh.running().forEach(node -> node.bytesIn.clear());
    mesh.awaitHeard(TWO_HOPS_MILLIS, ALL, mesh.write(3_000, ALL, 5));
    assertThat(mesh.running())
        .allSatisfy(node -> {
          assertThat(node.bytesIn).doesNotContainKeys(MessageType.PULLED, MessageType.REFILL);
          assertThat(node.sweepLagMillis()).isLessThan(1_000);
        });
  }

  @Test
  void aStandInTakesOverAsSoonAsTheWitnessLinkDrops() {
    var mesh = GossipMesh.running(48, 2);
    IntList witnesses = mesh.node(0).gossip().witnesses();
    witnesses.forEach((int seat) -> mesh.node(seat).kill());
    mesh.run(1);
    mesh.awaitHeard(TWO_HOPS_MILLIS, ALL, List.of(mesh.node(0).write(1)));
    witnesses.forEach((int seat) -> mesh.node(seat).start());
    mesh.await(10_000, () -> mesh.node(0).gossip().witnesses().equals(witnesses));
  }

  @Test
  void aWitnessThatIsSilentGivesWayThoughItsLinkIsUp() {
    var mesh = GossipMesh.running(48, 3);
    int witness = mesh.node(0).gossip().witnesses().getInt(3);
    mesh.node(witness).pause(20_000);
    mesh.await(4_000, () -> !mesh.node(0).gossip().witnesses().contains(witness));
    mesh.awaitHeard(TWO_HOPS_MILLIS, seat -> seat != witness, List.of(mesh.node(0).write(1)));
  }

  @Test
  void aWitnessRelaysAPageThatALiarHandedItFirst() {
    var mesh = GossipMesh.running(48, 4);
    Page page = mesh.node(0).signer.next(mesh.nowMillis(), 1);
    for (int witness : mesh.node(0).gossip().witnesses()) {
      mesh.slip(witness == 8 ? 16 : 8, witness, page);
      mesh.inject(0, witness, List.of(Item.of(page, Sections.NONE)));
    }
    mesh.awaitHeard(TWO_HOPS_MILLIS, ALL, List.of(page));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 48})
  void aGuestHearsAndIsHeardEvenWithoutItsSponsor(int seats) {
    var mesh = GossipMesh.running(seats, 5);
    List<Page> earlier = mesh.write(1_000, ALL, 1);
    var invitation = new ArrayList<Invitation>();
    mesh.node(0)
        .membership()
        .invite(FakeSigner.numbered(Reporter.FIRST_GUEST).key(), "guest", invitation::add);
    mesh.run(12_000);
    GossipNode guest = mesh.add(Reporter.FIRST_GUEST, invitation.getFirst());
    mesh.await(10_000, () -> guest.sweepLagMillis() < 1_000);
    assertThat(guest.hasHeard(earlier)).isTrue();
    mesh.run(2_000);
    mesh.awaitHeard(TWO_HOPS_MILLIS, ALL, mesh.write(1_000, ALL, 1));
    mesh.node(0).kill();
    mesh.awaitHeard(Timing.SPREAD_MILLIS, ALL, mesh.write(1_000, ALL, 1));
  }

  @Test
  void aFloodOfHeartbeatsIsCutOffAndCostsNoHonestPeerItsHearing() {
    var mesh = GossipMesh.running(48, 6);
    var large = new Sections(new byte[Sections.MAX_BYTES]);
    IntList witnesses = mesh.node(0).gossip().witnesses();
    long before = mesh.node(1).heartbeats();
    for (int i = 0; i < 1_000; i++) {
      Heartbeat heartbeat = mesh.node(0).signer.heartbeat(mesh.nowMillis(), large);
      mesh.inject(0, witnesses.getInt(i % witnesses.size()), List.of(Item.of(heartbeat)));
      mesh.inject(0, 1, List.of(Item.of(heartbeat)));
      mesh.run(1);
    }
    assertThat(mesh.node(1).heartbeats() - before).isLessThan(2 * 48 + 40);
    mesh.awaitHeard(Timing.SPREAD_MILLIS, seat -> seat > 0, mesh.write(2_000, seat -> seat > 0, 1));
  }

  @Test
  void noFrameDoesTheWorkOfAnotherLinksBundle() {
    var mesh = GossipMesh.running(5, 8);
    GossipNode busy = mesh.node(0);
    busy.isFlooded = true;
    List<Page> waiting = List.of(mesh.node(1).signer.next(mesh.nowMillis(), 1));
    List<Page> large = Collections.nCopies(100, mesh.node(2).signer.next(mesh.nowMillis(), 1));

    busy.readNow(3, waiting);
    assertThat(busy.hasHeard(waiting)).as("its own frame has done the work").isTrue();

    busy.readNow(4, large);
    assertThat(busy.hasHeard(large)).isTrue();
  }

  @Test
  void aForgeryIsNotHeardAndCostsItsSender() {
    var mesh = GossipMesh.running(5, 7);
    Page page = mesh.node(2).signer.fork().next(mesh.nowMillis(), 1);
    page.signed().signature()[0] ^= 1;
    mesh.slip(0, 1, page);
    mesh.run(1_000);
    assertThat(mesh.node(1).hasHeard(List.of(page))).isFalse();
    assertThat(mesh.node(1).count("forgeries")).isEqualTo(1);
  }
}
