package repmesh.core.gossip;

import java.util.ArrayList;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.host.Timing;
import repmesh.core.log.Page;

class RandomFaultsTest {
  private static final int SEATS = 12;

  /**
   * Seat 0 garbles what it sends, seat 1 withholds, and only seats that write nothing are wiped.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void onceTheFaultsEndEveryNodeHearsEveryPageOnce(long seed) {
    var mesh = GossipMesh.running(SEATS, seed);
    mesh.withhold(seat -> seat == 1);
    GossipMesh.Tamperer withholding = mesh.tamperer;
    mesh.tamperer =
        (from, to, frame) ->
            from == 0 ? garble(frame, mesh.random) : withholding.apply(from, to, frame);
    var pages = new ArrayList<Page>();
    for (int step = 0; step < 20; step++) {
      strike(mesh);
      pages.addAll(mesh.write(mesh.random.nextLong(4_000), seat -> seat >= SEATS / 2, 1));
    }
    mesh.heal();
    IntStream.range(0, SEATS)
        .mapToObj(mesh::node)
        .filter(node -> !node.isRunning())
        .forEach(GossipNode::start);
    mesh.awaitHeard(Timing.PROMISE_MILLIS, seat -> seat > 1, pages);
    mesh.await(
        Timing.PROMISE_MILLIS,
        () ->
            mesh.running(seat -> seat > 1).stream()
                .allMatch(node -> node.sweepLagMillis() < Timing.SPREAD_MILLIS));
  }

  private static void strike(GossipMesh mesh) {
    GossipNode node = mesh.node(mesh.random.nextInt(2, SEATS));
    int side = mesh.random.nextInt();
    if (!node.isRunning()) {
      node.start();
      return;
    }
    switch (mesh.random.nextInt(5)) {
      case 0 -> node.kill();
      case 1 -> mesh.node(node.number / 2).restartWiped();
      case 2 -> node.pause(mesh.random.nextLong(4_000));
      case 3 -> mesh.cut(seat -> (side >> seat & 1) == 1);
      default -> mesh.heal();
    }
  }

  private static byte[] garble(byte[] frame, RandomGenerator random) {
    byte[] garbled = frame.clone();
    garbled[random.nextInt(1, frame.length)] = (byte) random.nextInt();
    return garbled;
  }
}
