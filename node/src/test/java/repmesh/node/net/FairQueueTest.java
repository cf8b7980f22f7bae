package repmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FairQueueTest {
  private final FairQueue queue = new FairQueue();

  @Test
  void busyPeersShareTimeAndNotMessages() {
    assertThat(serve(1_010, 100, 1)).containsExactly(10, 1_000);
  }

  @Test
  void beingIdleEarnsNoCredit() {
    serve(1_000, 1);

    assertThat(serve(100, 1, 1)[0]).isBetween(49, 51);
  }

  /** Keeps every peer busy with frames of its cost, and counts the turns of each. */
  private int[] serve(int turns, long... costNanos) {
    int[] served = new int[costNanos.length];
    for (int turn = 0; turn < turns; turn++) {
      for (int peer = 0; peer < costNanos.length; peer++) {
        queue.add(peer);
      }
      int peer = queue.next();
      queue.charge(peer, costNanos[peer]);
      served[peer]++;
    }
    return served;
  }
}
