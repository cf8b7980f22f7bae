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
import repmesh.core.gossip.GossipMessage;
import repmesh.core.time.Probe;
import repmesh.core.wire.MessageType;

class IntakeTest {
  @Property(tries = 200)
  void aStreamInPiecesOfAnySizeGivesItsFramesInOrder(
      @ForAll @Size(max = 20) List<byte[]> frames, @ForAll @IntRange(min = 1, max = 300) int size) {
    var traffic = new Traffic();
    var intake = new Intake(traffic);
    ByteBuf stream = Unpooled.buffer();
    frames.forEach(frame -> stream.writeBytes(RawPeer.frame(frame)));

    while (stream.isReadable()) {
      intake.add(stream.readSlice(Math.min(size, stream.readableBytes())));
    }

    frames.forEach(frame -> assertThat(intake.takeFrame(Priority.of(frame))).isEqualTo(frame));
    assertThat(intake.hasFrame()).isFalse();
    assertThat(traffic.heldInBytes).isZero();
  }

  @Example
  void aProbeOvertakesRefillsAndOnlyTheyAreDroppedWhenStale() {
    var traffic = new Traffic();
    var intake = new Intake(traffic);
    byte[] probe = new Probe(1).toFrame();
    List<byte[]> refills =
        LongStream.range(0, 3)
            .mapToObj(n -> new GossipMessage.Refilled(n, List.of()).toFrame())
            .toList();
    Stream.of(refills.get(0), refills.get(1), probe)
        .forEach(frame -> intake.add(Unpooled.wrappedBuffer(RawPeer.frame(frame))));

    intake.dropStale();
    assertThat(intake.takeFrame(Priority.CAN_WAIT)).isEqualTo(refills.get(0));
    intake.add(Unpooled.wrappedBuffer(RawPeer.frame(refills.get(2))));
    intake.dropStale();

    assertThat(intake.takeFrame(Priority.URGENT)).isEqualTo(probe);
    assertThat(intake.takeFrame(Priority.CAN_WAIT)).isEqualTo(refills.get(2));
    assertThat(traffic.heldInBytes).isZero();
  }

  @Example
  void claimsAndEchoesDoNotWaitBehindRelays() {
    var intake = new Intake(new Traffic());
    byte[] relay = GossipMessage.Relay.EMPTY.toFrame();
    byte[] echo = new Blob(MessageType.ECHO, new byte[1]).toFrame();
    byte[] claim = new Blob(MessageType.CLAIM, new byte[1]).toFrame();
    Stream.of(relay, echo, claim)
        .forEach(frame -> intake.add(Unpooled.wrappedBuffer(RawPeer.frame(frame))));

    assertThat(intake.takeFrame(Priority.URGENT)).isEqualTo(echo);
    assertThat(intake.takeFrame(Priority.URGENT)).isEqualTo(claim);
    assertThat(intake.takeFrame(Priority.PROMPT)).isEqualTo(relay);
  }

  @Example
  void anAnnouncedLengthCostsNoMemory() {
    var intake = new Intake(new Traffic());

    intake.add(Unpooled.buffer().writeInt(MessageType.MAX_FRAME_BYTES).writeZero(100));

    assertThat(intake.bytes()).isBetween(100L, 200L);
  }
}
