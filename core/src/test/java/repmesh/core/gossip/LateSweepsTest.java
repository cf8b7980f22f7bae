package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.ByteReader;
import repmesh.core.host.Timing;
import repmesh.core.log.Page;
import repmesh.core.wire.MessageType;

/** A sweep that takes long must end, and what it was offered must still come. */
class LateSweepsTest {
  private final GossipMesh mesh = GossipMesh.running(8, 1);
  private final GossipNode late = mesh.node(0);

  @ParameterizedTest
  @ValueSource(longs = {0, 3_600_000})
  void anOfferWithAFutureStampHoldsUpNoSweep(long aheadMillis) {
    SlowNodeTest.makeLate(mesh, late);
    mesh.write(3_000, _ -> true, 1);
    GossipMesh.Tamperer delays = mesh.tamperer;
    mesh.tamperer =
        (from, to, frame) ->
            from == 1 && to == 0 && MessageType.of(frame) == MessageType.OFFER
                ? beginningWith(ItemRef.heartbeat(3, mesh.nowMillis() + aheadMillis), frame)
                : delays.apply(from, to, frame);

    for (int step = 0; step < 60; step++) {
      mesh.write(500, _ -> true, 1);
      assertThat(late.sweepLagMillis()).isLessThan(2 * Timing.PROMISE_MILLIS / 3);
    }
    assertThat(late.gossip().isBehind()).isTrue();
  }

  /** Nothing names the head of that log, whose author is down. */
  @ParameterizedTest
  @ValueSource(ints = {0, 15_000})
  void aPageFarDownALongOfferStillComes(int pagesAhead) {
    SlowNodeTest.makeLate(mesh, late);
    mesh.node(5).kill();
    mesh.node(6).kill();
    mesh.write(3_000, _ -> true, 1);
    Page page = mesh.node(5).signer.next(mesh.nowMillis(), 1);
    var flood = new Page[pagesAhead];
    for (int i = 0; i < pagesAhead; i++) {
      flood[i] = mesh.node(6).signer.next(mesh.nowMillis() - 20L * (pagesAhead - i), 1);
    }
    for (int seat : List.of(1, 2, 3, 4, 7)) {
      mesh.node(seat).gossip().fromAuthor(page, null);
      for (Page other : flood) {
        mesh.node(seat).gossip().fromAuthor(other, null);
      }
    }

    for (int step = 0; step < 100; step++) {
      mesh.write(500, _ -> true, 1);
    }
    assertThat(late.gossip().isBehind()).isTrue();
    assertThat(late.hasHeard(List.of(page))).isTrue();
  }

  @Test
  void aPageThatAllOfferAndNoneServesHoldsUpSweepsOnlyForAWhile() {
    SlowNodeTest.makeLate(mesh, late);
    mesh.node(5).kill();
    mesh.write(3_000, _ -> true, 1);
    GossipMesh.Tamperer delays = mesh.tamperer;
    mesh.tamperer =
        (from, to, frame) ->
            to == 0 && MessageType.of(frame) == MessageType.PULLED
                ? null
                : delays.apply(from, to, frame);
    Page page = mesh.node(5).signer.next(mesh.nowMillis(), 1);
    mesh.slip(2, 1, page);
    mesh.write(PageCache.KEEP_MILLIS + 2_000, _ -> true, 1);

    mesh.tamperer = delays;
    mesh.write(40_000, _ -> true, 1);

    assertThat(late.sweepLagMillis()).isLessThan(Timing.PROMISE_MILLIS / 2);
    assertThat(late.hasHeard(List.of(page))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 1_000})
  void aPageThatOnlyAMuchSlowerPartnerHasComesInTime(long delayMillis) {
    mesh.node(5).kill();
    mesh.tamperer =
        (from, to, frame) -> {
          if (from != 1 && to != 1) {
            return frame;
          }
          mesh.node(to).receive(delayMillis, from, frame);
          return null;
        };
    mesh.write(5_000, _ -> true, 1);

    Page page = mesh.node(5).signer.next(mesh.nowMillis(), 1);
    mesh.slip(2, 1, page);

    mesh.awaitHeard(Timing.SPREAD_MILLIS + 5 * delayMillis, _ -> true, List.of(page));
  }

  private static byte[] beginningWith(ItemRef ref, byte[] frame) {
    var in = new ByteReader(frame);
    in.skip(1);
    GossipMessage.Offer offer = GossipMessage.Offer.read(in);
    var refs = new ArrayList<>(offer.refs());
    refs.addFirst(ref);
    return new GossipMessage.Offer(offer.nonce(), offer.cursor(), refs).toFrame();
  }
}
