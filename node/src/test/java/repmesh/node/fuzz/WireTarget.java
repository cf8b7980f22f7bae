package repmesh.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import repmesh.core.wire.Message;
import repmesh.node.fuzz.MemoryMesh.Said;

/** A frame is malformed, or else a message that can be passed on unchanged. */
final class WireTarget implements Target {
  @Override
  public void take(byte[] input) {
    Message message = Decoders.message(input);
    if (message != null) {
      byte[] again = message.toFrame();
      assertThat(Decoders.message(again)).isNotNull().extracting(Message::toFrame).isEqualTo(again);
      assertThat(again.length).as("a relay never grows a frame").isLessThanOrEqualTo(input.length);
    }
  }

  @Override
  public List<byte[]> seeds() {
    return oneOfEach(MemoryMesh.honestTraffic());
  }

  /** The longest honest frame of each kind, and a liar's of every kind. */
  static List<byte[]> oneOfEach(List<Said> traffic) {
    var byTag = new TreeMap<Byte, byte[]>();
    for (Said said : traffic) {
      byTag.merge(said.frame()[0], said.frame(), (a, b) -> a.length >= b.length ? a : b);
    }
    var frames = new ArrayList<>(byTag.values());
    for (String kind : Recipe.MESSAGES) {
      frames.add(
          new HostileFrames(Recipe.parse("papers=8"), Map.of()).next(kind, FuzzSeats.START_MILLIS));
    }
    return frames;
  }
}
