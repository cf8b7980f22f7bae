package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.cluster.Namespace;
import repmesh.node.config.Limiting;
import repmesh.node.enforce.device.Nftables;

/** The real kernel's meters at their default rates, over the loopback of a new namespace. */
@ExtendWith(OwnNetwork.class)
class NftMetersIT {
  private static final InetAddress SOURCE = InetAddress.ofLiteral("127.9.1.1");
  private static final InetAddress HERE = InetAddress.ofLiteral("127.0.0.1");
  private static final int PATIENCE_MILLIS = 60_000;

  @Test
  void aScanIsStoppedAndAClientThatSendsAgainGetsThrough() throws IOException {
    limitEveryLength();
    countArrivals();
    long startNanos = System.nanoTime();
    try (var datagrams = new DatagramSocket(0, SOURCE)) {
      for (int host = 1; host <= 200; host++) {
        var target = new InetSocketAddress(InetAddress.ofLiteral("127.8.0." + host), 23);
        try (var probe = SocketChannel.open().bind(new InetSocketAddress(SOURCE, 0))) {
          probe.configureBlocking(false);
          probe.connect(target);
        }
        if (host <= 50) {
          datagrams.send(new DatagramPacket(new byte[1], 1, target));
        }
      }
    }
    long arrived = arrivals();
    long minutes = Duration.ofNanos(System.nanoTime() - startNanos).toMinutes() + 1;
    assertThat(arrived).isBetween(6L, 6 + 6 * minutes);

    try (var server = new ServerSocket(0);
        var client = new Socket();
        var receiver = new DatagramSocket();
        var sender = new DatagramSocket(0, SOURCE)) {
      client.bind(new InetSocketAddress(SOURCE, 0));
      client.connect(new InetSocketAddress(HERE, server.getLocalPort()), PATIENCE_MILLIS);
      var packet = new DatagramPacket(new byte[1], 1, HERE, receiver.getLocalPort());
      sender.send(packet);
      sender.send(packet);
      receiver.setSoTimeout(PATIENCE_MILLIS);
      receiver.receive(packet);
      assertThat(packet.getAddress()).isEqualTo(SOURCE);
    }
  }

  @Test
  void aFloodAtOnePortDoesNotPassAsRepeatsWhenItsSourcePortsRecur() throws IOException {
    limitEveryLength();
    countArrivals();
    long startNanos = System.nanoTime();
    for (int i = 0; i < 500; i++) {
      try (var probe = SocketChannel.open().bind(new InetSocketAddress(SOURCE, 20_000 + i % 50))) {
        probe.configureBlocking(false);
        probe.connect(new InetSocketAddress(HERE, 23));
      }
    }
    long minutes = Duration.ofNanos(System.nanoTime() - startNanos).toMinutes() + 1;
    assertThat(arrivals()).isBetween(3L, 3 + 3 * minutes);
  }

  private static void countArrivals() throws IOException {
    Namespace.shell(
        """
        nft 'add table inet after; add chain inet after arrived { type filter hook input priority 0; }'
        nft add rule inet after arrived ip saddr 127.9.1.1 counter
        """);
  }

  private static long arrivals() throws IOException {
    return Long.parseLong(
        Namespace.shell("nft list table inet after").replaceAll("(?s).*packets (\\d+).*", "$1"));
  }

  /** So the source is in 17 sets. */
  private static void limitEveryLength() throws IOException {
    List<Prefix> prefixes =
        Stream.of("127.9.1.1/32", "2001:db8::/128")
            .flatMap(one -> Stream.iterate(Prefix.parse(one), Prefix::isReportable, Prefix::wider))
            .toList();
    Nftables device = Nftables.limiting("limits", 3_600_000, Limiting.USUAL);
    device.open(0);
    device.change(prefixes, List.of(), 0);
    device.tend(0);
    device.close();
  }
}
