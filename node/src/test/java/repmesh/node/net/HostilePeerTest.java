package repmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.node.net.Station.eventually;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.time.Probe;
import repmesh.core.wire.MessageType;
import repmesh.node.crypto.Ed25519;

/** Seat 0 is the victim, seat 1 its honest peer, and anyone else may be hostile. */
class HostilePeerTest {
  private static final Probe HELLO = new Probe(1);

  private final Neighbourhood mesh = new Neighbourhood(16);
  private final Station victim = mesh.start(0);
  private final Station honest = mesh.start(1);

  HostilePeerTest() throws IOException {}

  @AfterEach
  void stop() throws Exception {
    mesh.close();
  }

  @Test
  void anUnknownKeyAnotherMeshAndAnotherVersionGetNoLink() throws Exception {
    String ours = MessageType.PROTOCOL + "/" + mesh.directory().roster().meshId();
    assertRefused(Ed25519.generate(), ours);
    assertRefused(mesh.key(0), ours);
    assertRefused(mesh.key(2), MessageType.PROTOCOL + "/" + mesh.roster("other").meshId());
    assertRefused(mesh.key(2), ours.replace(MessageType.PROTOCOL, "repmesh/0"));
    assertRefused(mesh.key(2));

    assertThat(victim.linkEvents).isEmpty();
    assertHonestPeerGetsThrough();
  }

  @Test
  void aSeatCannotAnswerInAnothersPlace() throws Exception {
    mesh.move(2, "127.0.0.1:" + honest.address().getPort());

    victim.send(2, HELLO);

    eventually(() -> victim.count("dials_failed_total") == 1);
    assertThat(victim.linkEvents).isEmpty();
    assertThat(honest.heard).isEmpty();
  }

  @Test
  void anOversizedFrameClosesTheLink() throws Exception {
    List<byte[]> offences =
        List.of(
            ByteBuffer.allocate(4).putInt(MessageType.MAX_FRAME_BYTES + 1).array(),
            ByteBuffer.allocate(4).putInt(-1).array());
    for (byte[] offence : offences) {
      RawPeer peer = mesh.linkAs(2, victim);
      peer.write(offence);
      peer.framesUntilClosed();
    }

    assertThat(victim.count("links_closed_for_cause_total")).isEqualTo(offences.size());
    assertThat(victim.count("link_held_in_bytes")).isZero();
    assertHonestPeerGetsThrough();
  }

  @Test
  void aFloodOfKeyUpdatesClosesTheLinkEvenWithFramesBetween() throws Exception {
    RawPeer peer = mesh.linkAs(2, victim);
    peer.tls().startHandshake();
    peer.send(HELLO);
    eventually(() -> victim.from(2).contains(HELLO));

    try {
      for (int i = 0; i < 200; i++) {
        peer.tls().startHandshake();
        peer.send(HELLO);
      }
    } catch (IOException _) {
      // It has been closed already.
    }

    peer.framesUntilClosed();
    assertThat(victim.count("links_closed_for_cause_total")).isOne();
    assertHonestPeerGetsThrough();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void tinyRecordsAreChargedToTheRation(boolean areKeepAlives) throws Exception {
    var charged = new AtomicLong();
    victim.admits = bytes -> charged.addAndGet(bytes) > 0;
    RawPeer peer = mesh.linkAs(2, victim);

    if (!areKeepAlives) {
      peer.write(ByteBuffer.allocate(4).putInt(1 << 20).array());
    }
    for (int record = 0; record < 2_000; record++) {
      peer.write(new byte[areKeepAlives ? 4 : 1]);
    }

    eventually(() -> charged.get() > 2_000 * 100);
  }

  @Test
  void aPeerThatCannotPayForItsRecordsIsNotReadUntilItCan() throws Exception {
    var refusals = new AtomicLong();
    victim.admits = _ -> refusals.incrementAndGet() < 0;
    RawPeer peer = mesh.linkAs(2, victim);
    byte[] frame = RawPeer.frame(new Blob(new byte[200]).toFrame());
    for (byte one : frame) {
      peer.write(new byte[] {one});
    }
    eventually(() -> refusals.get() > 3);

    long readBytes = victim.count("link_received_bytes_total");
    peer.send(HELLO);
    long refusedBefore = refusals.get();
    eventually(() -> refusals.get() > refusedBefore + 2);
    assertThat(victim.count("link_received_bytes_total")).isEqualTo(readBytes);

    victim.admits = _ -> true;
    eventually(() -> victim.from(2).contains(HELLO));
    assertThat(victim.count("links_closed_for_cause_total")).isZero();
  }

  @Test
  void aHelloInTinyRecordsIsCutShort() throws Exception {
    var stranger = mesh.keep(new BareTlsClient(victim.address()));

    stranger.trickleHello(200);

    stranger.awaitClose();
    assertThat(victim.count("links_closed_for_cause_total")).isOne();
    assertHonestPeerGetsThrough();
  }

  @Test
  void aMessageThatTheCoreFailsOnClosesOnlyThatLink() throws Exception {
    var recording = victim.onMessage;
    victim.onMessage =
        recording.andThen((peer, _) -> {
          if (peer == 2) {
            throw new IllegalStateException("planted by the test");
          }
        });
    RawPeer peer = mesh.linkAs(2, victim);

    peer.send(HELLO);

    eventually(() -> victim.linkEvents.contains("down 2"));
    assertThat(victim.count("links_closed_for_cause_total")).isOne();
    assertHonestPeerGetsThrough();
    assertThat(victim.death).isNotDone();
  }

  @Test
  void runningOutOfMemoryEndsTheNode() {
    victim.onMessage =
        (_, _) -> {
          throw new OutOfMemoryError("planted by the test");
        };

    honest.send(0, HELLO);

    eventually(victim.death::isDone);
    assertThat(victim.death.join()).isInstanceOf(OutOfMemoryError.class);
  }

  @Test
  void peersThatNeverReadHoldBoundedMemory() throws Exception {
    for (int seat = 2; seat < 16; seat++) {
      mesh.linkAs(seat, victim);
    }
    var bulk = new Blob(new byte[256 << 10]);

    victim.run(links -> IntStream.range(0, 100).forEach(_ -> links.send(2, bulk.toFrame())));
    assertThat(victim.count("link_held_out_bytes")).isLessThan(SendQueue.MAX_BYTES + (300 << 10));
    for (int round = 0; round < 60; round++) {
      victim.run(links -> IntStream.range(2, 16).forEach(seat -> links.send(seat, bulk.toFrame())));
      assertThat(victim.count("link_held_out_bytes")).isLessThan(2 * Network.MAX_HELD_BYTES);
    }

    eventually(() -> victim.count("link_held_out_bytes") <= Network.MAX_HELD_BYTES);
    assertThat(victim.count("links_closed_for_cause_total")).isPositive();
    assertHonestPeerGetsThrough();
  }

  @Test
  void aBacklogShowsAsCongestionUntilItIsRead() throws Exception {
    RawPeer peer = mesh.linkAs(2, victim);
    boolean congested =
        victim.ask(links -> {
          links.send(2, new Blob(new byte[SendQueue.CONGESTED_BYTES]).toFrame());
          return links.isCongested(2);
        });

    peer.readMessage();

    assertThat(congested).isTrue();
    assertThat(victim.<Boolean>ask(links -> links.isCongested(2))).isFalse();
  }

  @Test
  void framesThatNeverEndHoldBoundedMemory() throws Exception {
    byte[] unfinished = ByteBuffer.allocate(6 << 20).putInt(MessageType.MAX_FRAME_BYTES).array();
    for (int seat = 2; seat < 10; seat++) {
      mesh.linkAs(seat, victim).write(unfinished);
      assertThat(victim.count("link_held_in_bytes")).isLessThanOrEqualTo(Network.MAX_HELD_BYTES);
    }

    eventually(() -> victim.count("links_closed_for_cause_total") > 0);
    assertThat(victim.linkEvents).filteredOn(e -> e.startsWith("down")).startsWith("down 2");
    assertHonestPeerGetsThrough();
  }

  @Test
  void aFlooderCannotKeepAnotherPeerWaiting() throws Exception {
    assertHonestPeerGetsThrough();
    var flooded = new AtomicLong();
    var floodedAtHello = new AtomicLong(-1);
    victim.onMessage =
        (peer, _) -> {
          if (peer == 1) {
            floodedAtHello.set(flooded.get());
          } else {
            flooded.incrementAndGet();
            LockSupport.parkNanos(1_000_000);
          }
        };
    var flood = new ByteArrayOutputStream();
    IntStream.range(0, 10_000).forEach(_ -> flood.writeBytes(RawPeer.frame(HELLO.toFrame())));
    mesh.linkAs(2, victim).write(flood.toByteArray());
    eventually(() -> flooded.get() > 0);

    honest.send(0, HELLO);

    // In order of arrival it would wait for all that the first read brought: 2,000 or more.
    eventually(() -> floodedAtHello.get() >= 0);
    assertThat(floodedAtHello.get()).isLessThan(2_000);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFloodOfHalfOpenConnectionsLeavesRoomForPeers() throws Exception {
    var flood = new ArrayList<Socket>();
    for (int i = 0; i < 2 * PendingHandshakes.PLACES; i++) {
      var socket = mesh.keep(new Socket());
      socket.bind(new InetSocketAddress("127.0.9." + (1 + i % 16), 0));
      socket.connect(victim.address());
      flood.add(socket);
    }

    eventually(
        () -> victim.count("connections_refused_total") == flood.size() - PendingHandshakes.PLACES);
    honest.send(0, HELLO);
    eventually(() -> victim.from(1).contains(HELLO));
    assertThat(honest.count("dials_failed_total")).isZero();
  }

  private void assertRefused(Ed25519 key, String... protocols) throws Exception {
    Socket tcp = mesh.keep(RawPeer.connect(victim.address()));
    assertThatThrownBy(() -> RawPeer.secure(tcp, new Identity(key), true, protocols).readFrame())
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(SocketTimeoutException.class);
  }

  private void assertHonestPeerGetsThrough() {
    honest.send(0, HELLO);
    eventually(() -> victim.from(1).contains(HELLO));
    victim.send(1, HELLO);
    eventually(() -> honest.from(0).contains(HELLO));
  }

  @Test
  void aFrameThatIsNotPaidForIsNeverDecoded() throws Exception {
    byte[] junk = new byte[1_000];
    Arrays.fill(junk, (byte) 0xff);
    victim.admits = frameBytes -> frameBytes != junk.length;
    RawPeer peer = mesh.linkAs(2, victim);

    peer.write(RawPeer.frame(junk));
    peer.send(HELLO);

    Station.eventually(() -> victim.from(2).equals(List.of(HELLO)));
    assertThat(victim.count("links_closed_for_cause_total")).isZero();
  }
}
