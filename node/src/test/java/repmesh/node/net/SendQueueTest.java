package repmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.wire.MessageType.CLAIM;
import static repmesh.core.wire.MessageType.PROOF;
import static repmesh.core.wire.MessageType.RELAY;
import static repmesh.core.wire.MessageType.STORE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.wire.MessageType;

class SendQueueTest {
  private final SendQueue queue = new SendQueue();

  @Test
  void aHeartbeatOvertakesClaimsAndOldPages() {
    add(CLAIM, 100_000);
    add(PROOF, 200_000);
    add(RELAY, 300);

    assertThat(takeAll()).containsExactly(RELAY, CLAIM, PROOF);
  }

  @Test
  void noPriorityStopsAnother() {
    for (int i = 0; i < 4; i++) {
      add(CLAIM, 1_000);
    }
    add(PROOF, 2_500);

    assertThat(takeAll()).containsExactly(CLAIM, CLAIM, PROOF, CLAIM, CLAIM);
  }

  @Test
  void onlyPerishableFramesAreDroppedAndOnlyAfterAWholePeriod() {
    add(CLAIM, 1_000);
    add(PROOF, 1_000);
    add(STORE, 1_000);
    assertThat(queue.dropOutdated()).isZero();
    add(CLAIM, 2_000);

    assertThat(queue.dropOutdated()).isEqualTo(2);
    assertThat(takeAll()).containsExactly(STORE, CLAIM);
    assertThat(queue.bytes()).isZero();
  }

  private void add(MessageType type, int bytes) {
    byte[] frame = new byte[bytes];
    frame[0] = (byte) type.tag();
    queue.add(frame);
  }

  private List<MessageType> takeAll() {
    var types = new ArrayList<MessageType>();
    for (byte[] frame = queue.poll(); frame != null; frame = queue.poll()) {
      types.add(MessageType.of(frame));
    }
    return types;
  }
}
