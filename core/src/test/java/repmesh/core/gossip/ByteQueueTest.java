package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteWriter;

class ByteQueueTest {
  @Test
  void whatIsNotDroppedReadsAsItWasAdded() {
    var random = new SplittableRandom(1);
    var out = new ByteWriter(1);
    var queue = new ByteQueue();
    var plain = new TreeMap<Long, byte[]>();
    for (int i = 0; i < 2_000; i++) {
      byte[] bytes = new byte[random.nextBoolean() ? 1 << 14 : random.nextInt(1, 1 << 17)];
      random.nextBytes(bytes);
      out.cleared().raw(bytes);
      plain.put(queue.add(out), bytes);
      while (!plain.isEmpty() && random.nextBoolean()) {
        Map.Entry<Long, byte[]> oldest = plain.pollFirstEntry();
        int length = oldest.getValue().length;

        assertThat(Arrays.mismatch(queue.copy(oldest.getKey(), length), oldest.getValue()))
            .isEqualTo(-1);
        queue.dropBefore(oldest.getKey() + length);
      }
    }
  }
}
