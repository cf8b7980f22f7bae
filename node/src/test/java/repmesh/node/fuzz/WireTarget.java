package repmesh.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Page;
import repmesh.core.log.Sequel;
import repmesh.core.wire.Message;
import repmesh.core.wire.Wire;
import repmesh.node.fuzz.MemoryMesh.Said;

/** A frame is malformed, or else a message that can be passed on unchanged. */
final class WireTarget implements Target {
  @Override
  public void take(byte[] input) {
    Message message = decode(input);
    if (message != null) {
      byte[] again = Wire.encode(message);
      assertThat(Wire.encode(Wire.decode(again))).isEqualTo(again);
      assertThat(again.length).as("a relay never grows a frame").isLessThanOrEqualTo(input.length);
    }
  }

  @Override
  public List<byte[]> seeds() {
    return oneOfEach(MemoryMesh.honestTraffic());
  }

  static @Nullable Message decode(byte[] frame) {
    try {
      return Wire.decode(frame);
    } catch (MalformedException _) {
      return null;
    }
  }

  /** The longest frame of each kind, and those that honest traffic lacks. */
  static List<byte[]> oneOfEach(List<Said> traffic) {
    var byTag = new TreeMap<Byte, byte[]>();
    for (Said said : traffic) {
      byTag.merge(said.frame()[0], said.frame(), (a, b) -> a.length >= b.length ? a : b);
    }
    Page page = PageTarget.fullestPage(traffic);
    var fork = new ForkProof(page.sealed(), page.sealed());
    var frames = new ArrayList<>(byTag.values());
    List.of(
            new Message.Keep(page),
            new Message.Relay(List.of(page.bulletin(), Sequel.of(page.bulletin()))),
            new Message.Pull(List.of(new Message.Position(1, 1)), 0),
            new Message.Pulled(List.of(page.bulletin()), 1),
            new Message.Papers(Cast.SIGNED, List.of(Cast.INVITATION), List.of(fork)))
        .forEach(message -> frames.add(Wire.encode(message)));
    return frames;
  }
}
