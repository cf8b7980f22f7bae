package repmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.ByteArrayOutputStream;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class OutboxTest {
  @Property(tries = 200)
  void stretchesOfAnySizeAddUpToTheFramesInOrder(
      @ForAll @Size(max = 20) List<byte[]> frames, @ForAll @IntRange(min = 4, max = 300) int size) {
    var traffic = new Traffic();
    var outbox = new Outbox(traffic);
    var expected = new ByteArrayOutputStream();
    frames.forEach(outbox::add);
    frames.forEach(frame -> expected.writeBytes(RawPeer.frame(frame)));

    var stream = new ByteArrayOutputStream();
    while (!outbox.isEmpty()) {
      stream.writeBytes(ByteBufUtil.getBytes(outbox.take(UnpooledByteBufAllocator.DEFAULT, size)));
    }

    assertThat(stream.toByteArray()).isEqualTo(expected.toByteArray());
    assertThat(traffic.heldOutBytes).isZero();
  }
}
