package repmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class OutboxTest {
  @Property(tries = 200)
  void stretchesOfAnySizeAddUpToTheFramesWithEachPriorityInOrder(
      @ForAll @Size(max = 20) List<byte[]> frames, @ForAll @IntRange(min = 4, max = 300) int size) {
    var traffic = new Traffic();
    var outbox = new Outbox(traffic);
    frames.forEach(outbox::add);

    var intake = new Intake(new Traffic());
    int bytes = 0;
    while (!outbox.isEmpty()) {
      var stretch = outbox.take(UnpooledByteBufAllocator.DEFAULT, size);
      bytes += stretch.readableBytes();
      intake.add(stretch);
    }

    for (byte[] frame : frames) {
      assertThat(intake.takeFrame(Priority.of(frame))).isEqualTo(frame);
    }
    assertThat(bytes).isEqualTo(frames.stream().mapToInt(it -> Integer.BYTES + it.length).sum());
    assertThat(intake.bytes()).isZero();
    assertThat(traffic.heldOutBytes).isZero();
  }
}
