package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.cluster.Namespace;
import repmesh.node.config.Enforcing;
import repmesh.node.enforce.device.Bird;

/** Debian's BIRD, with the guide's config, and real packets. */
@ExtendWith(OwnNetwork.class)
class BirdIT {
  private static final String ATTACKER = "198.51.100.7";
  private static final String ATTACKER_V6 = "2001:db8::7";
  private static final String PARTNER = "203.0.113.9";
  private static final String REFORMED = "100.64.0.7";
  private static final String KERNEL =
      """
      router id 172.16.0.1;
      protocol device {}
      protocol kernel { ipv4 { export all; }; }
      protocol kernel { ipv6 { export all; }; }
      """;

  /** A customer, whose routes the router prefers, as is usual. */
  private static final String CUSTOMER =
      """
      router id 172.16.0.3;
      protocol device {}
      protocol static { ipv4; route 198.51.100.0/24 unreachable; route 100.64.0.0/24 unreachable; }
      protocol static { ipv6; route 2001:db8::/64 unreachable; }
      protocol bgp {
        local 127.0.0.3 port 1181 as 64500; neighbor 127.0.0.2 port 1180 as 64512;
        strict bind; multihop; passive;
        ipv4 { import none; export all; next hop address 172.16.0.2; };
        ipv6 { import none; export all; next hop address fd00::2; };
      }
      """;

  private static final String TO_CUSTOMER =
      """
      protocol direct { ipv4; ipv6; interface "wan"; }
      protocol bgp customer {
        local 127.0.0.2 port 1180 as 64512; neighbor 127.0.0.3 port 1181 as 64500;
        strict bind; multihop; connect delay time 1; connect retry time 1;
        ipv4 { import filter { bgp_local_pref = 200; accept; }; export none; };
        ipv6 { import filter { bgp_local_pref = 200; accept; }; export none; };
      }
      """;

  @BeforeAll
  static void birdIsThere() {
    Daemon.assumeUnpacked();
  }

  @Test
  void aBlackholeAroundTheGatewayLeavesItToBeFound() throws IOException {
    try (var outside = new Outside(ATTACKER_V6, "fd00::7");
        var edge = new Edge("enforce.bird.mode=enforce");
        var _ = new Daemon("bird -f -c config -s control", KERNEL + Daemon.documented("bird"));
        var socket = new DatagramSocket()) {
      Namespace.shell("nft '" + Daemon.documented("nft") + "'");
      edge.block("fd00::2/127", "fd00::4/126");
      outside.awaitDropped("fd00::7");

      Namespace.shell("ip neighbour delete fd00::2 dev wan");
      socket.send(new DatagramPacket(new byte[1], 1, InetAddress.ofLiteral(ATTACKER_V6), 9));
      Mesh.within(Mesh.PROMISED)
          .until(() -> Namespace.shell("ip neighbour show fd00::2").contains("REACHABLE"));
    }
  }

  @Test
  void blackholesFollowTheBlocksOutliveARestartAndNeverOutliveTheirLease() throws IOException {
    try (var outside = new Outside(ATTACKER, ATTACKER_V6, PARTNER, REFORMED);
        var edge = new Edge("enforce.bird.mode=enforce")) {
      Namespace.shell("nft '" + Daemon.documented("nft") + "'");
      edge.smear("203.0.113.0/24");
      edge.accuse(
          2,
          IntStream.range(1, 501).mapToObj("2001:db8::%x/128"::formatted).toArray(String[]::new));
      edge.block("198.51.100.0/24", "100.64.0.0/24");
      edge.awaitProblem("Connection refused");
      outside.assertNeverDropped(ATTACKER);

      try (var bird =
          new Daemon("bird -f -c config -s control", KERNEL + Daemon.documented("bird"))) {
        outside.awaitDropped(ATTACKER);
        outside.awaitDropped(ATTACKER_V6);
        outside.awaitDropped(REFORMED);
        edge.awaitWorking();
        assertThat(bird.shell("birdcl -s control show route all 198.51.100.0/24"))
            .contains("blackhole", "(65535,666)");
        long passed = outside.passed(ATTACKER) + outside.passed(ATTACKER_V6);

        edge.kill();
        edge.wipe();
        edge.loseSecondLedger();
        edge.lift("100.64.0.0/24");
        outside.awaitDropped(REFORMED);
        edge.configure("enforce.lease_seconds=10");
        edge.start();
        outside.awaitPassing(REFORMED);
        assertThat(outside.passed(ATTACKER) + outside.passed(ATTACKER_V6)).isEqualTo(passed);

        edge.lift("198.51.100.0/24");
        outside.awaitPassing(ATTACKER);

        edge.kill();
        outside.awaitPassing(ATTACKER_V6);
        Mesh.within(Mesh.PROMISED)
            .until(() -> Namespace.shell("ip -6 route show type blackhole").isEmpty());
      }
      outside.assertNeverDropped(PARTNER);
    }
  }

  @Test
  void aLostDiskAndThenARestartFlushNothing() throws IOException {
    try (var outside = new Outside(ATTACKER);
        var _ = new Daemon("bird -f -c config -s control", KERNEL + Daemon.documented("bird"));
        var edge = new Edge("enforce.bird.mode=enforce")) {
      Namespace.shell("nft '" + Daemon.documented("nft") + "'");
      edge.block("198.51.100.0/24");
      outside.awaitDropped(ATTACKER);
      long passed = outside.passed(ATTACKER);
      Runnable watch =
          () ->
              Mesh.within(Mesh.PROMISED)
                  .during(Duration.ofSeconds(2))
                  .until(() -> outside.passed(ATTACKER) == passed);

      edge.kill();
      edge.wipe();
      edge.runAlone(watch);
      edge.wipe();
      edge.loseSecondLedger();
      edge.runAlone(watch);
      edge.startAlone(watch);
      edge.awaitWorking();
      assertThat(outside.passed(ATTACKER)).isEqualTo(passed);
    }
  }

  @Test
  void aNetworkThatIsPutInTheConfigWhileTheDiskIsLostIsFreedAtOnce() throws IOException {
    try (var outside = new Outside(ATTACKER, PARTNER, REFORMED);
        var _ = new Daemon("bird -f -c config -s control", KERNEL + Daemon.documented("bird"));
        var edge = new Edge("enforce.bird.mode=enforce")) {
      Namespace.shell("nft '" + Daemon.documented("nft") + "'");
      edge.block("198.51.100.0/24", "203.0.113.0/24", "100.64.0.0/24");
      outside.awaitDropped(REFORMED);
      outside.awaitDropped(ATTACKER);
      outside.awaitDropped(PARTNER);
      long passed = outside.passed(ATTACKER);

      edge.kill();
      edge.wipe();
      edge.configure("allowlist=[\"203.0.0.0/16\"]");
      edge.startAlone(() -> outside.awaitPassing(PARTNER));

      edge.kill();
      edge.wipe();
      edge.loseSecondLedger();
      edge.configure("allowlist=[\"100.64.0.7/32\"]");
      edge.startAlone(() -> outside.awaitPassing(REFORMED));
      assertThat(outside.passed(ATTACKER)).isEqualTo(passed);
    }
  }

  @Test
  void aBlockBeatsRoutesAsLongAndLongerAndOneThatDoesNotIsReported() throws IOException {
    try (var outside = new Outside(ATTACKER, ATTACKER_V6, REFORMED);
        var _ = new Daemon("bird -f -c config -s control", CUSTOMER);
        var _ =
            new Daemon(
                "bird -f -c config -s control", KERNEL + TO_CUSTOMER + Daemon.documented("bird"));
        var edge = new Edge("enforce.bird.mode=enforce")) {
      Namespace.shell("nft '" + Daemon.documented("nft") + "'");
      Mesh.within(Mesh.PROMISED)
          .until(() -> Namespace.shell("ip route").contains("100.64.0.0/24 via"));
      edge.block("198.51.100.0/24", "100.64.0.0/16", "2001:db8::/48");
      List.of(ATTACKER, REFORMED, ATTACKER_V6).forEach(outside::awaitDropped);

      edge.block("172.16.0.0/24");
      edge.awaitProblem("1 of the blackholes; see `birdc show route all 172.16.0.0/30`");

      edge.lift("172.16.0.0/24", "198.51.100.0/24", "100.64.0.0/16", "2001:db8::/48");
      List.of(ATTACKER, REFORMED, ATTACKER_V6).forEach(outside::awaitPassing);
      edge.awaitWorking();
    }
  }

  /** As when a node crashes just after a start, or has lost its ledgers and stops again. */
  @Test
  void aRouteOutlivesOneSessionButNotTheNext() throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1179);
    var node = new Bird(new Enforcing.ToBird(address, 64_666), 3_600_000);
    List<String> blocks = List.of("198.51.100.0/24", "203.0.113.0/24");
    try (var bird =
        new Daemon("bird -f -c config -s control", KERNEL + Daemon.documented("bird"))) {
      String show = "birdcl -s control show route";
      for (String block : blocks) {
        Mesh.within(Mesh.PROMISED)
            .ignoreExceptions()
            .untilAsserted(() -> {
              node.close();
              node.open(0);
            });
        node.change(List.of(Prefix.parse(block)), List.of(), 0);
        Mesh.within(Mesh.PROMISED).until(() -> bird.shell(show).contains(block));
        assertThat(bird.shell(show)).contains(blocks.getFirst());
        node.close();
      }
      Mesh.within(Mesh.PROMISED).until(() -> !bird.shell(show).contains(blocks.getFirst()));
      assertThat(bird.shell(show)).contains(blocks.getLast());
    }
  }
}
