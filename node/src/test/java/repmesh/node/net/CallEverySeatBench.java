package repmesh.node.net;

import static repmesh.node.net.Station.eventually;

import java.io.BufferedReader;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Roster;
import repmesh.core.time.Probe;
import repmesh.core.wire.MessageType;
import repmesh.node.crypto.Ed25519;

/**
 * Times a starting node's message to each of 3,000 seats, a fifth of which never answer, and an
 * urgent message sent just after. Another process plays the seats. Not in the everyday suite.
 */
class CallEverySeatBench {
  private static final int SEATS = 3_000;
  private static final int ANSWERING = SEATS - SEATS / 5 - 1;
  private static final Charter CHARTER = new Charter("bench", List.of(key(0).key()), 1);

  @Test
  void callEverySeat() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process seats =
        new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"), getClass().getName())
            .redirectError(Redirect.DISCARD)
            .start();
    var listen = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var node = new Station(key(0), directory(seats.inputReader()), listen)) {
      long heapBefore = liveHeapBytes();
      long startNanos = System.nanoTime();
      Duration cpuBefore = cpu();
      var ask = new Blob(MessageType.REFILL, new byte[64]);
      node.run(
          links -> IntStream.range(1, SEATS - 1).forEach(seat -> links.send(seat, ask.toFrame())));
      node.send(SEATS - 1, new Probe(1));

      eventually(() -> node.isUp(SEATS - 1));
      System.out.printf("urgent link: %d ms%n", (System.nanoTime() - startNanos) / 1_000_000);
      eventually(() -> node.linkEvents.size() >= ANSWERING);
      System.out.printf(
          "%d links: %d ms, %d ms of CPU, %d KiB of heap each%n",
          node.count("links"),
          (System.nanoTime() - startNanos) / 1_000_000,
          cpu().minus(cpuBefore).toMillis(),
          (liveHeapBytes() - heapBefore) / ANSWERING / 1024);
    } finally {
      seats.destroyForcibly();
    }
  }

  /** Plays the seats, and prints the port of each. */
  public static void main(String[] args) throws Exception {
    for (int seat = 0; seat < SEATS; seat++) {
      var door = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
      var identity = new Identity(key(seat));
      boolean answers = seat % 5 != 1;
      Thread.startVirtualThread(() -> play(door, identity, answers));
      System.out.println(door.getLocalPort());
    }
    System.in.readAllBytes();
  }

  private static void play(ServerSocket door, Identity identity, boolean answers) {
    try (Socket tcp = door.accept()) {
      if (!answers) {
        tcp.getInputStream().readAllBytes();
        return;
      }
      var peer =
          RawPeer.secure(tcp, identity, false, MessageType.PROTOCOL + "/" + CHARTER.meshId());
      while (true) {
        peer.write(RawPeer.frame(Link.KEEP_ALIVE));
        peer.readFrame();
      }
    } catch (IOException | GeneralSecurityException _) {
      // The node has closed the link.
    }
  }

  private static Directory directory(BufferedReader ports) throws IOException {
    var founders = new ArrayList<Roster.Applicant>();
    for (int seat = 0; seat < SEATS; seat++) {
      String address = "127.0.0.1:" + ports.readLine();
      founders.add(new Roster.Applicant(key(seat).key(), "s" + seat, "site", address));
    }
    return new Directory(Roster.found(CHARTER, founders));
  }

  private static Ed25519 key(int seat) {
    return Ed25519.fromSeed(ByteBuffer.allocate(Ed25519.SEED_BYTES).putInt(seat).array());
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private static long liveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
