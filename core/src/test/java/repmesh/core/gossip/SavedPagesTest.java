package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Page;
import repmesh.core.testing.MemoryFolder.Place;
import repmesh.core.testing.MemoryFolder.Spooled;
import repmesh.core.wire.MessageType;

class SavedPagesTest {
  private static final long FORGOTTEN_MILLIS = PageCache.KEEP_MILLIS + 2_000;

  private final GossipMesh mesh = GossipMesh.running(48, 1);
  private final GossipNode node = mesh.node(5);

  @Test
  void aStartFetchesNothingThatItHadHeard() {
    List<Page> pages = writeAndForget();

    restart(_ -> {});

    assertThat(node.hasHeard(pages)).isTrue();
    assertThat(node.bytesIn.getOrDefault(MessageType.REFILL, 0L)).isZero();
  }

  @Test
  void whatIsLostOrRottenIsFetchedBeforeTheFirstSweepEnds() {
    List<Page> pages = writeAndForget();

    restart(records -> {
      records.removeIf(_ -> mesh.random.nextInt(4) == 0);
      for (Spooled spooled : records) {
        spooled.record()[mesh.random.nextInt(spooled.record().length)] ^=
            (byte) mesh.random.nextInt(2);
      }
    });

    assertThat(node.hasHeard(pages)).isTrue();
    assertThat(node.membership().forkers()).isEmpty();
  }

  @Test
  void soIsWhatAHungFileHas() {
    List<Page> pages = writeAndForget();
    node.disk.hangReplay();

    restart(_ -> {});

    assertThat(node.hasHeard(pages)).isTrue();
    assertThat(node.count("pages_replayed")).isZero();
  }

  @Test
  void aForgeryOnTheDiskIsNotHeard() {
    mesh.node(7).kill();
    Page unsent = mesh.node(7).signer.next(mesh.nowMillis(), 1);
    byte[] forged =
        ByteWriter.encode(out -> {
          unsent.write(out);
          out.fixed64(0);
        });
    forged[forged.length - Long.BYTES - 64] ^= 1;

    restart(records -> records.add(new Spooled(Long.MAX_VALUE, new Place(7, 1), forged)));

    assertThat(node.heardMillis(unsent)).isEqualTo(NEVER);
  }

  /** Or that node alone could find a block, and its watermark would stand still. */
  @Test
  void aPageBelowAGapThatOneNodeHadHeardSpreadsAfterAnOutageOfAll() {
    GossipNode liar = mesh.node(7);
    liar.kill();
    mesh.cut(seat -> seat == 5 || seat == 6);
    mesh.node(6).pause(FORGOTTEN_MILLIS);
    Page deciding = liar.signer.next(mesh.nowMillis(), 1);
    liar.signer.next(mesh.nowMillis() + 1, 1);
    mesh.slip(6, 5, deciding, liar.signer.next(mesh.nowMillis() + 2, 1));
    mesh.run(1_000);

    List<GossipNode> all = mesh.running().toList();
    all.forEach(GossipNode::kill);
    mesh.heal();
    mesh.run(FORGOTTEN_MILLIS);
    all.forEach(GossipNode::start);

    mesh.awaitHeard(10_000, _ -> true, List.of(deciding));
  }

  @Test
  void aLiarsPageThatNoHolderHasReachesALaterStartThoughItsWitnessesLieAndItFloods() {
    GossipNode liar = mesh.node(7);
    IntList witnesses = liar.gossip().witnesses();
    List<GossipNode> honest = mesh.running(seat -> seat != 7 && !witnesses.contains(seat));
    liar.kill();
    mesh.withhold(witnesses::contains);
    Page first = liar.signer.next(mesh.nowMillis(), 1);
    mesh.slip(witnesses.getLast(), honest.getFirst().number, first);
    for (int second = 0; second < 20; second++) {
      mesh.run(1_000);
      Page large = liar.signer.next(mesh.nowMillis(), 5_000, new byte[10_000]);
      mesh.slip(witnesses.getLast(), honest.getFirst().number, large);
    }
    mesh.run(FORGOTTEN_MILLIS);

    honest.getLast().restartWiped();

    mesh.await(10_000, () -> honest.getLast().gossip().sweptMillis() != NEVER);
    assertThat(honest.getLast().hasHeard(List.of(first))).isTrue();
  }

  @Test
  void pagesLeaveTheDiskBehindTheHorizon() {
    writeAndForget();
    mesh.run(60_000);

    mesh.horizonMillis = mesh.nowMillis();
    mesh.run(1_000);

    node.kill();
    node.disk.editSpool(records -> assertThat(records).isEmpty());
  }

  private List<Page> writeAndForget() {
    List<Page> pages = mesh.write(3_000, _ -> true, 20);
    mesh.run(FORGOTTEN_MILLIS);
    return pages;
  }

  private void restart(Consumer<List<Spooled>> edit) {
    node.kill();
    node.disk.editSpool(edit);
    node.bytesIn.clear();
    node.start();
    mesh.await(10_000, () -> node.gossip().sweptMillis() != NEVER);
  }
}
