package repmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static repmesh.node.net.Station.eventually;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import repmesh.core.roster.Invitation;
import repmesh.core.time.Probe;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;
import repmesh.node.crypto.Ed25519;

/** Links between peers that mean well. */
class NetworkTest {
  private static final Probe HELLO = new Probe(1);

  private final Neighbourhood mesh = new Neighbourhood(8);

  @AfterEach
  void stop() throws Exception {
    mesh.close();
  }

  @Test
  void aSendDialsAndMessagesArriveInOrderBothWays() throws Exception {
    Station a = mesh.start(0);
    Station b = mesh.start(1);
    List<Message> probes = LongStream.range(0, 1000).<Message>mapToObj(Probe::new).toList();

    a.run(links -> probes.forEach(probe -> links.send(1, probe.toFrame())));
    eventually(() -> b.from(0).equals(probes));
    b.send(0, HELLO);
    eventually(() -> a.from(1).equals(List.of(HELLO)));

    assertThat(a.linkEvents).containsExactly("up 1");
    assertThat(b.linkEvents).containsExactly("up 0");
    eventually(() -> a.count("link_sent_bytes_total") == b.count("link_received_bytes_total"));
    eventually(() -> a.count("link_held_out_bytes") + b.count("link_held_in_bytes") == 0);
  }

  @Test
  void theLargestFrameArrivesWhole() throws Exception {
    Station a = mesh.start(0);
    Station b = mesh.start(1);
    byte[] content = new byte[MessageType.MAX_FRAME_BYTES - 1];
    new Random(1).nextBytes(content);
    assertThat(new Blob(content).toFrame()).hasSize(MessageType.MAX_FRAME_BYTES);

    a.send(1, new Blob(content));

    eventually(() -> !b.heard.isEmpty());
    assertThat(((Blob) b.from(0).getFirst()).content()).isEqualTo(content);
  }

  @Test
  void peersThatDialEachOtherAtOnceEndWithOneLinkAndLoseNothing() throws Exception {
    List<Station> all = new ArrayList<>();
    for (int seat = 0; seat < 8; seat++) {
      all.add(mesh.start(seat));
    }
    var together = new CyclicBarrier(all.size());
    for (Station station : all) {
      Thread.ofPlatform()
          .start(() -> {
            assertDoesNotThrow(() -> together.await());
            station.run(
                links -> IntStream.range(0, 8).forEach(n -> links.send(n, HELLO.toFrame())));
          });
    }

    for (Station station : all) {
      eventually(() -> station.heard.size() == 7);
    }
    for (Station station : all) {
      assertThat(station.linkEvents).hasSize(7).allMatch(event -> event.startsWith("up"));
    }
  }

  @Test
  void whenBothDialsAreSecuredThatOfTheLowerNumberWins() throws Exception {
    Station middle = mesh.start(1);
    for (int seat : new int[] {0, 2}) {
      ServerSocket door = mesh.silence(IntStream.of(seat));
      middle.send(seat, HELLO);
      RawPeer dialledByMiddle = answer(door.accept(), seat);
      RawPeer dialledByUs =
          mesh.keep(RawPeer.dial(mesh.key(seat), mesh.directory().roster(), middle.address()));
      if (seat == 0) {
        assertThat(dialledByUs.readMessage()).isEqualTo(HELLO);
        assertThat(dialledByMiddle.framesUntilClosed()).isZero();
      } else {
        dialledByMiddle.write(RawPeer.frame(Link.KEEP_ALIVE));
        assertThat(dialledByMiddle.readMessage()).isEqualTo(HELLO);
        assertThat(dialledByUs.framesUntilClosed()).isZero();
      }
    }
    assertThat(middle.linkEvents).startsWith("up 0").containsOnlyOnce("up 0", "up 2");
  }

  @Test
  void aRestartedPeersLinkReplacesItsOldOne() throws Exception {
    Station a = mesh.start(0);
    RawPeer old = mesh.linkAs(1, a);

    mesh.linkAs(1, a).send(HELLO);

    eventually(() -> a.from(1).equals(List.of(HELLO)));
    assertThat(a.linkEvents).containsExactly("up 1", "down 1", "up 1");
    old.framesUntilClosed();
  }

  @Test
  void aPeerThatComesBackIsDialledAgain() throws Exception {
    Station a = mesh.start(0);
    Station b = mesh.start(1);
    a.send(1, HELLO);
    eventually(() -> a.isUp(1));
    mesh.stop(b);
    eventually(() -> !a.isUp(1));
    a.send(1, new Probe(2));
    eventually(() -> a.count("dials_failed_total") == 1);

    Station again = mesh.start(mesh.key(1), b.address());
    a.send(1, new Probe(3));

    eventually(() -> again.from(0).equals(List.of(new Probe(3))));
  }

  @Test
  void keepAlivesHoldAQuietLinkOpenWhileASilentOneIsClosed() throws Exception {
    Station a = mesh.start(0);
    Station b = mesh.start(1);
    a.send(1, HELLO);
    eventually(() -> a.isUp(1));

    int keepAlives = mesh.linkAs(2, a).framesUntilClosed();

    assertThat(keepAlives).isBetween(3, 4);
    eventually(() -> !a.isUp(2));
    assertThat(a.linkEvents).containsExactly("up 1", "up 2", "down 2");
    assertThat(b.linkEvents).containsExactly("up 0");
  }

  @Test
  void aStalledNodeReadsBeforeItJudgesAPeerSilent() throws Exception {
    Station a = mesh.start(0);
    RawPeer peer = mesh.linkAs(1, a);
    Station clock = mesh.start(2);

    // The stall lasts for as long as another node takes to give up on a silent peer.
    var stall = new CompletableFuture<Boolean>();
    var stalled = CompletableFuture.runAsync(() -> a.run(_ -> stall.join()));
    mesh.linkAs(3, clock).framesUntilClosed();
    stall.complete(true);
    stalled.join();
    peer.readFrame();
    peer.send(HELLO);

    eventually(() -> a.from(1).equals(List.of(HELLO)));
    assertThat(a.linkEvents).containsExactly("up 1");
  }

  /** Parking stands for a scheduler that runs other processes. */
  @Test
  void aThreadThatIsPutOffAfterEachFrameStillReadsSeveralInATurn() throws Exception {
    Station a = mesh.start(0);
    Station b = mesh.start(1);
    var turns = new ConcurrentLinkedQueue<Integer>();
    b.onMessage =
        (_, _) -> {
          turns.add(b.turns.get());
          LockSupport.parkNanos(20_000_000);
        };

    a.run(links ->
        IntStream.range(0, 20).forEach(n -> links.send(1, new Blob(new byte[64]).toFrame())));

    eventually(() -> turns.size() == 20);
    assertThat(turns.stream().distinct().count()).isLessThan(15);
  }

  @Test
  void aGuestIsNeverDialledButMayDial() throws Exception {
    Station seat = mesh.start(0);
    Ed25519 key = Ed25519.generate();
    Invitation invitation = mesh.directory().invite(mesh.key(0), key.key(), "guest");
    mesh.admit(mesh.directory().with(List.of(invitation)));
    Station guest = mesh.start(key, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));

    seat.send(invitation.number(), new Probe(0));
    assertThat(seat.count("messages_dropped_total")).isOne();
    assertThat(seat.count("dials_failed_total")).isZero();
    guest.send(0, HELLO);
    eventually(() -> seat.isUp(invitation.number()));
    seat.send(invitation.number(), HELLO);

    eventually(() -> guest.from(0).equals(List.of(HELLO)));
  }

  @Test
  void aRetiredSeatLosesItsLinkAndGetsNoOther() throws Exception {
    Station a = mesh.start(0);
    RawPeer retired = mesh.linkAs(1, a);

    mesh.admit(mesh.directory().with(mesh.directory().roster().retire("s1")));

    assertThat(retired.framesUntilClosed()).isLessThan(3);
    assertThatThrownBy(() -> mesh.linkAs(1, a)).isInstanceOf(IOException.class);
    assertThat(a.linkEvents).containsExactly("up 1", "down 1");
  }

  @Test
  void anAddressMayBeAName() throws Exception {
    Station a = mesh.start(0);
    Station b = mesh.start(1);
    mesh.move(1, "localhost:" + b.address().getPort());
    mesh.move(2, "no address");

    a.send(2, HELLO);
    a.send(1, HELLO);

    eventually(() -> b.from(0).equals(List.of(HELLO)));
    assertThat(a.count("dials_failed_total")).isOne();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aNodeDialsFromTheAddressItListensOn() throws Exception {
    Station a =
        mesh.start(mesh.key(0), new InetSocketAddress(InetAddress.ofLiteral("127.0.0.77"), 0));
    ServerSocket door = mesh.silence(IntStream.of(1));

    a.send(1, HELLO);

    assertThat(mesh.keep(door.accept()).getInetAddress()).isEqualTo(a.address().getAddress());
  }

  @Test
  void aPortInUseIsNamed() throws Exception {
    InetSocketAddress taken = mesh.start(0).address();
    try (var thread = new CoreThread(_ -> {})) {
      assertThatThrownBy(() -> new Network(thread, mesh.key(1), mesh.directory(), taken))
          .hasMessageContaining("127.0.0.1:" + taken.getPort())
          .hasMessageContaining("peers.listen");
    }
  }

  private RawPeer answer(Socket tcp, int seat) throws Exception {
    String protocol = MessageType.PROTOCOL + "/" + mesh.directory().roster().meshId();
    return mesh.keep(RawPeer.secure(tcp, new Identity(mesh.key(seat)), false, protocol));
  }
}
