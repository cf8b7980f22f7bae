package repmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import repmesh.core.wire.Message;
import repmesh.core.wire.Wire;

class IntakeTest {
  @Property(tries = 200)
  void aStreamInPiecesOfAnySizeGivesItsFramesInOrder(
      @ForAll @Size(max = 20) List<byte[]> frames, @ForAll @IntRange(min = 1, max = 300) int size) {
    var traffic = new Traffic();
    var intake = new Intake(MessageLinks.FRAMING, traffic);
    ByteBuf stream = Unpooled.buffer();
    frames.forEach(frame -> stream.writeBytes(RawPeer.frame(frame)));

    while (stream.isReadable()) {
      intake.add(stream.readSlice(Math.min(size, stream.readableBytes())));
    }

    frames.forEach(frame ->
        assertThat(intake.takeFrame(MessageLinks.FRAMING.priorityOf(frame))).isEqualTo(frame));
    assertThat(intake.hasFrame()).isFalse();
    assertThat(traffic.heldInBytes).isZero();
  }

  @Example
  void aProbeOvertakesPullsAndOnlyTheyAreDroppedWhenStale() {
    var traffic = new Traffic();
    var intake = new Intake(MessageLinks.FRAMING, traffic);
    byte[] probe = Wire.encode(new Message.Probe(1));
    List<byte[]> pulls =
        LongStream.range(0, 3).mapToObj(n -> Wire.encode(new Message.Pull(List.of(), n))).toList();
    Stream.of(pulls.get(0), pulls.get(1), probe)
        .forEach(frame -> intake.add(Unpooled.wrappedBuffer(RawPeer.frame(frame))));

    intake.dropStale();
    assertThat(intake.takeFrame(Priority.CAN_WAIT)).isEqualTo(pulls.get(0));
    intake.add(Unpooled.wrappedBuffer(RawPeer.frame(pulls.get(2))));
    intake.dropStale();

    assertThat(intake.takeFrame(Priority.PROMPT)).isEqualTo(probe);
    assertThat(intake.takeFrame(Priority.CAN_WAIT)).isEqualTo(pulls.get(2));
    assertThat(traffic.heldInBytes).isZero();
  }

  @Example
  void answersOfTheDecisionLaneAndEchoesDoNotWaitBehindRelays() {
    var intake = new Intake(MessageLinks.FRAMING, new Traffic());
    byte[] relay = Wire.encode(new Message.Relay(List.of()));
    byte[] echo = Wire.encode(new Message.Echo(1, 2, 3));
    byte[] changes = Wire.encode(new Message.Changes(1, Message.Cursor.START, new byte[0], 0, 0));
    Stream.of(relay, echo, changes)
        .forEach(frame -> intake.add(Unpooled.wrappedBuffer(RawPeer.frame(frame))));

    assertThat(intake.takeFrame(Priority.URGENT)).isEqualTo(echo);
    assertThat(intake.takeFrame(Priority.URGENT)).isEqualTo(changes);
    assertThat(intake.takeFrame(Priority.PROMPT)).isEqualTo(relay);
  }

  @Example
  void anAnnouncedLengthCostsNoMemory() {
    var intake = new Intake(MessageLinks.FRAMING, new Traffic());

    intake.add(Unpooled.buffer().writeInt(Wire.MAX_FRAME_BYTES).writeZero(100));

    assertThat(intake.bytes()).isBetween(100L, 200L);
  }
}
