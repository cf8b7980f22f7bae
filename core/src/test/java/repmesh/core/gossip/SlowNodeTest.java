package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.Sections;
import repmesh.core.log.SignedHead;
import repmesh.core.roster.Cells;
import repmesh.core.wire.MessageType;

class SlowNodeTest {
  private static final int SEATS = 40;
  private static final int ENTRIES = 75;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aLateNodeAsksForNextToNothingAndCatchesUpWithLittleToSpare(long seed) {
    var mesh = GossipMesh.running(SEATS, seed);
    GossipNode slow = mesh.node(0);
    slow.bytesIn.clear();
    mesh.write(5_000, _ -> true, ENTRIES);
    double usual = bytesIn(slow, MessageType.values()) / 5_000.0;

    slow.bytesIn.clear();
    slow.bytesPerMilli = usual / 2;
    List<Page> pages = mesh.write(12_000, _ -> true, ENTRIES);
    assertThat(slow.hasHeard(pages.subList(0, 3 * pages.size() / 4))).isFalse();
    slow.bytesPerMilli = 1.3 * usual;
    mesh.write(25_000, _ -> true, ENTRIES);

    assertThat(slow.hasHeard(pages)).isTrue();
    assertThat(slow.backlogMillis()).isLessThan(Timing.SPREAD_MILLIS);
    assertThat(slow.sweepLagMillis()).isLessThan(Timing.SPREAD_MILLIS);
    assertThat(bytesIn(slow, MessageType.PULLED, MessageType.REFILL))
        .isLessThan(bytesIn(slow, MessageType.RELAY) / 10);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aWholeSiteThatStartsSlowlyCatchesUp(long seed) {
    var mesh = new GossipMesh(60, 3, seed);
    mesh.run(10_000);
    GossipNode slow = mesh.node(1);
    var cell = new ArrayList<>(List.of(slow));
    slow.gossip().nextHops(0, 0).forEach((int seat) -> cell.add(mesh.node(seat)));
    slow.bytesIn.clear();
    mesh.write(2_000, _ -> true, ENTRIES);
    double usual = bytesIn(slow, MessageType.values()) / 2_000.0;
    IntPredicate others = seat -> !cell.contains(mesh.node(seat));
    cell.forEach(GossipNode::kill);
    mesh.write(4_000, others, ENTRIES);

    cell.forEach(GossipNode::start);
    slow.bytesIn.clear();
    cell.forEach(node -> node.bytesPerMilli = usual / 2);
    List<Page> pages = mesh.write(6_000, others, ENTRIES);
    cell.forEach(node -> node.bytesPerMilli = 2.5 * usual);
    mesh.write(25_000, others, ENTRIES);

    assertThat(cell).allMatch(node -> node.hasHeard(pages));
    assertThat(cell).allMatch(node -> node.sweepLagMillis() < Timing.SPREAD_MILLIS);
    assertThat(bytesIn(slow, MessageType.PULLED)).isLessThan(bytesIn(slow, MessageType.RELAY) / 5);
  }

  @Test
  void aNodeThatStaysALittleLateGoesOnSweeping() {
    var mesh = GossipMesh.running(16, 1);
    GossipNode late = mesh.node(0);
    makeLate(mesh, late);

    mesh.write(Timing.PROMISE_MILLIS, _ -> true, ENTRIES);

    assertThat(late.gossip().isBehind()).isTrue();
    assertThat(late.sweepLagMillis()).isLessThan(Timing.PROMISE_MILLIS / 2);
  }

  @Test
  void norIsItHeldUpByPartnersWhoOfferWhatTheyNeverServe() {
    var mesh = GossipMesh.running(8, 1);
    GossipNode late = mesh.node(0);
    makeLate(mesh, late);
    GossipMesh.Tamperer delays = mesh.tamperer;
    mesh.tamperer =
        (from, to, frame) ->
            from == 1 && MessageType.of(frame) == MessageType.PULLED
                ? null
                : delays.apply(from, to, frame);
    mesh.node(2).kill();

    for (int i = 0; i < 30; i++) {
      mesh.slip(3, 1, mesh.node(2).signer.next(mesh.nowMillis() + 1, 1));
      mesh.write(500, _ -> true, ENTRIES);
    }

    assertThat(late.gossip().isBehind()).isTrue();
    assertThat(late.sweepLagMillis()).isLessThan(Timing.PROMISE_MILLIS / 2);
  }

  @Test
  void aNodeThatIsKeptBehindStillPullsALogThatIsWithheld() {
    var mesh = GossipMesh.running(16, 1);
    GossipNode late = mesh.node(0);
    makeLate(mesh, late);
    mesh.write(3_000, _ -> true, ENTRIES);
    mesh.node(5).kill();

    Page page = mesh.node(5).signer.next(mesh.nowMillis() + 1, 1);
    mesh.slip(2, 3, page);
    mesh.write(Timing.PROMISE_MILLIS, _ -> true, ENTRIES);

    assertThat(late.gossip().isBehind()).isTrue();
    assertThat(late.hasHeard(List.of(page))).isTrue();
  }

  @Test
  void alsoIfThatLogGoesOn() {
    var mesh = GossipMesh.running(16, 1);
    GossipNode late = mesh.node(0);
    makeLate(mesh, late);
    mesh.write(3_000, _ -> true, ENTRIES);
    mesh.node(5).kill();

    var pages = new ArrayList<Page>();
    for (int step = 0; step < 60; step++) {
      pages.add(mesh.node(5).signer.next(mesh.nowMillis() + 1, 1));
      mesh.slip(2, 3, pages.getLast());
      mesh.write(500, _ -> true, ENTRIES);
      assertThat(late.hasHeard(pages.subList(0, Math.max(0, step - 18)))).isTrue();
    }
  }

  @Test
  void aFloodStopsNoSweep() {
    var mesh = GossipMesh.running(SEATS, 1);
    mesh.running().forEach(node -> node.isFlooded = true);
    mesh.write(3_000, seat -> seat != 1, ENTRIES);

    Page page = mesh.node(1).signer.next(mesh.nowMillis(), List.of(PageSigner.accusation(0)));
    mesh.slip(2, 3, page);

    mesh.awaitHeard(Timing.SPREAD_MILLIS, _ -> true, List.of(page));
  }

  @Test
  void aFloodedNodeThatIsCutOffFindsItsBridgeAndSweeps() {
    var mesh = GossipMesh.running(SEATS, 1);
    GossipNode flooded = mesh.node(0);
    int bridge = flooded.gossip().witnesses().getLast();
    flooded.isFlooded = true;
    mesh.connect((one, other) -> Math.min(one, other) != 0 || Math.max(one, other) == bridge);
    mesh.write(8_000, seat -> seat != 0, ENTRIES);

    List<Page> pages = mesh.write(500, seat -> seat != 0, ENTRIES);

    mesh.awaitHeard(Timing.SPREAD_MILLIS, _ -> true, pages);
    assertThat(flooded.gossip().isBehind()).isFalse();
  }

  /** The liar floods it, and relays unsigned heartbeats that are too old to be checked. */
  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void forgedStampsKeepNoNodeFromPullingOverItsBridge(int bundles) {
    var mesh = GossipMesh.running(SEATS, 1);
    GossipNode flooded = mesh.node(0);
    int bridge = flooded.gossip().witnesses().getLast();
    int liar = bridge == 1 ? 2 : 1;
    mesh.connect(
        (one, other) -> Math.min(one, other) != 0 || one + other == bridge || one + other == liar);
    mesh.tamperer = (from, to, frame) -> from == liar && to == 0 ? null : frame;
    mesh.run(12_000);
    flooded.isFlooded = true;
    long stampMillis = mesh.nowMillis() - 1_500;
    for (int step = 0; step < bundles; step++) {
      long forgedMillis = stampMillis + step;
      List<Item> forged =
          IntStream.range(1, SEATS)
              .mapToObj(seat ->
                  new SignedHead(seat, forgedMillis, Head.NONE, Sections.NONE.hash(), new byte[64]))
              .map(signed -> Item.of(new Heartbeat(signed, Sections.NONE)))
              .toList();
      mesh.schedule(500L * step, () -> mesh.inject(liar, 0, forged));
    }
    mesh.run(5_000);

    List<Page> pages = mesh.write(500, seat -> seat != 0, ENTRIES);

    mesh.awaitHeard(Timing.PROMISE_MILLIS, _ -> true, pages);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void liarsWhoFloodANodeAndRelayToItAtHalfSpeedHoldBackNoPage(boolean onTheRelaysLinks) {
    var mesh = GossipMesh.running(2 * SEATS, 1);
    GossipNode flooded = mesh.node(0);
    Cells cells = flooded.membership().directory().cells();
    List<Integer> liars =
        cells
            .members(cells.cellOf(flooded.membership().directory().get(0)))
            .intStream()
            .filter(seat -> seat != 0)
            .limit(4)
            .boxed()
            .toList();
    long fromMillis = mesh.nowMillis();
    flooded.isFlooded = true;
    mesh.tamperer =
        (from, to, frame) -> {
          if (to != 0 || !liars.contains(from) || MessageType.of(frame) != MessageType.RELAY) {
            return frame;
          }
          flooded.receive(1_000 + mesh.nowMillis() - fromMillis, from, frame);
          return null;
        };
    if (onTheRelaysLinks) {
      flooded.bytesPerMilli = 2_000;
      byte[] junk = Arrays.copyOf(GossipMessage.Relay.EMPTY.toFrame(), 10_000);
      for (long millis = 0; millis < 26_000; millis += 10) {
        for (int liar : liars) {
          flooded.receive(millis, liar, junk);
        }
      }
    }
    mesh.run(15_000);

    List<Page> pages = mesh.write(500, seat -> seat != 0 && !liars.contains(seat), ENTRIES);

    mesh.awaitHeard(Timing.PROMISE_MILLIS, _ -> true, pages);
  }

  /** Frames always wait, and the news is read a second after it came. */
  static void makeLate(GossipMesh mesh, GossipNode late) {
    late.isFlooded = true;
    mesh.tamperer =
        (from, to, frame) -> {
          MessageType type = MessageType.of(frame);
          if (to != late.number || (type != MessageType.RELAY && type != MessageType.STORE)) {
            return frame;
          }
          late.receive(1_000, from, frame);
          return null;
        };
  }

  private static long bytesIn(GossipNode node, MessageType... types) {
    return Arrays.stream(types).mapToLong(type -> node.bytesIn.getOrDefault(type, 0L)).sum();
  }
}
