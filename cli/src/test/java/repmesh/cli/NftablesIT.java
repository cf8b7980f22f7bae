package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import repmesh.lab.cluster.Layout;
import repmesh.lab.cluster.Namespace;

/** Real packets, and the real kernel's nftables. */
@ExtendWith(OwnNetwork.class)
class NftablesIT {
  private static final String ATTACKER = "198.51.100.7";
  private static final String ATTACKER_V6 = "2001:db8:1:2::7";
  private static final String NEIGHBOUR = "198.51.100.200";
  private static final String PARTNER = "203.0.113.9";

  @Test
  void anAttackerIsDroppedWhereItWasNeverSeenUntilItIsLiftedAndASmearDropsNothing()
      throws IOException {
    try (var outside = new Outside(ATTACKER, ATTACKER_V6, NEIGHBOUR, PARTNER);
        var edge = new Edge("enforce.nftables.mode=enforce")) {
      edge.smear("203.0.113.0/24");
      edge.allow("add", NEIGHBOUR);
      outside.assertNeverDropped(ATTACKER);

      // Were the machine's own address dropped too, the command below would not reach the node.
      edge.block("127.0.0.1/32", "198.51.100.0/24", "2001:db8:1::/48");
      outside.awaitDropped(ATTACKER);
      outside.awaitDropped(ATTACKER_V6);
      assertThat(Namespace.shell("nft list set inet repmesh v6_48"))
          .contains("2001:db8:1:: timeout 1h");
      outside.assertNeverDropped(NEIGHBOUR);

      edge.allow("remove", NEIGHBOUR);
      outside.awaitDropped(NEIGHBOUR);

      edge.lift("198.51.100.0/24", "2001:db8:1::/48");
      outside.awaitPassing(ATTACKER);
      outside.awaitPassing(ATTACKER_V6);
      outside.awaitPassing(NEIGHBOUR);
      outside.assertNeverDropped(PARTNER);
    }
  }

  @Test
  void aBlockOfTheSeatsOwnNetworkCutsOffNoSeatSoAnAllowStillSpreads() throws IOException {
    try (var outside = new Outside(ATTACKER);
        var edge = new Edge("enforce.nftables.mode=enforce");
        var receiver = new DatagramSocket(0, InetAddress.ofLiteral("127.0.0.1"))) {
      String network = edge.addresses().getFirst().replaceAll("\\d+\\.\\d+$", "");
      edge.block(network + "0.0/16", "198.51.100.0/24");
      outside.awaitDropped(ATTACKER);
      Mesh.within(Mesh.PROMISED).until(() -> !passes(network + "255.200", receiver));
      for (String seat : edge.addresses()) {
        assertThat(passes(seat, receiver)).as("packets from %s pass", seat).isTrue();
      }

      edge.policy("allow", ATTACKER);
      outside.awaitPassing(ATTACKER);
    }
  }

  @Test
  void aBlockAroundTheGatewayLeavesItToBeFound() throws IOException {
    try (var outside = new Outside(ATTACKER_V6, "fd00::7");
        var edge = new Edge("enforce.nftables.mode=enforce");
        var socket = new DatagramSocket()) {
      edge.block("fd00::/48");
      outside.awaitDropped("fd00::7");

      Namespace.shell("ip neighbour delete fd00::2 dev wan");
      socket.send(new DatagramPacket(new byte[1], 1, InetAddress.ofLiteral(ATTACKER_V6), 9));
      Mesh.within(Mesh.PROMISED)
          .until(() -> Namespace.shell("ip neighbour show fd00::2").contains("REACHABLE"));
    }
  }

  /** Sends one packet from that address, and one from an address that is never dropped. */
  private static boolean passes(String source, DatagramSocket receiver) throws IOException {
    for (String from : List.of(source, "127.0.0.1")) {
      try (var sender = new DatagramSocket(0, InetAddress.ofLiteral(from))) {
        sender.send(new DatagramPacket(new byte[1], 1, receiver.getLocalSocketAddress()));
      }
    }
    var packet = new DatagramPacket(new byte[1], 1);
    receiver.receive(packet);
    boolean hasPassed = packet.getAddress().getHostAddress().equals(source);
    if (hasPassed) {
      receiver.receive(packet);
    }
    return hasPassed;
  }

  @Test
  void aLimitSlowsWhatTheOwnSensorAccusedAndNoRestartOrListMakesItABlock() throws IOException {
    try (var outside = new Outside(ATTACKER, ATTACKER_V6, PARTNER);
        var edge =
            new Edge(
                Layout.uneven(6, 3),
                "enforce.nftables.mode=enforce",
                "enforce.nftables.limit_datagrams=2",
                "enforce.list.mode=enforce")) {
      edge.watch("198.51.100.0/24", "2001:db8:1::/48", "203.0.113.0/24");
      edge.node().attack(List.of("198.51.100.0/24", "2001:db8:1::/48"), 0.6);
      List.of(ATTACKER, ATTACKER_V6).forEach(outside::awaitLimited);
      assertThat(edge.listBlocks().succeeds().out()).contains("0 blocks.", "2 limits.");

      edge.kill();
      edge.start();
      outside.awaitLimited(ATTACKER);
      assertThat(Namespace.shell("nft list table inet repmesh")).doesNotContain("198.51.100.0");
      assertThat(edge.node().get("/v1/status").body().required("enforcers"))
          .map(one -> one.required("prefixes") + " and " + one.required("limited"))
          .containsExactly("0 and 2", "0 and 0");

      edge.node().attack(List.of("198.51.100.0/24"), 0.8);
      Mesh.within(Duration.ofSeconds(30))
          .until(() -> Namespace.shell("nft list table inet repmesh").contains("198.51.100.0"));
      outside.assertNeverDropped(PARTNER);
      edge.awaitWorking();
    }
  }

  @Test
  void thePolicyDeniesAndAllowsWhateverStatesAreChosen() throws IOException {
    try (var outside = new Outside(ATTACKER, NEIGHBOUR, PARTNER);
        var edge =
            new Edge(
                Layout.uneven(6, 3),
                "enforce.nftables.mode=enforce",
                "enforce.nftables.states=block")) {
      edge.block("203.0.113.0/24");
      edge.policy("deny", "198.51.100.0/24");
      List.of(ATTACKER, NEIGHBOUR, PARTNER).forEach(outside::awaitDropped);

      edge.policy("allow", NEIGHBOUR);
      edge.policy("allow", PARTNER);
      List.of(NEIGHBOUR, PARTNER).forEach(outside::awaitPassing);
      outside.awaitDropped(ATTACKER);

      edge.policy("remove", "198.51.100.0/24");
      edge.policy("remove", PARTNER);
      outside.awaitPassing(ATTACKER);
      outside.awaitDropped(PARTNER);
    }
  }

  @Test
  void aLiftAlsoFreesWhatTheNodesOwnSensorAccusedAndLocalBlocksAreListed() throws IOException {
    try (var outside = new Outside(ATTACKER, ATTACKER_V6, PARTNER);
        var edge = new Edge("enforce.nftables.mode=enforce")) {
      edge.sense("198.51.100.0/24", "2001:db8:1::/48", "203.0.113.0/24");
      edge.block("203.0.113.0/24");
      List.of(ATTACKER, ATTACKER_V6, PARTNER).forEach(outside::awaitDropped);

      edge.lift("203.0.113.0/24", "2001:db8:1::/48");
      outside.awaitPassing(PARTNER);
      outside.awaitPassing(ATTACKER_V6);
      assertThat(edge.node().blocks()).isEmpty();
      for (String howMany : List.of("--all", "--limit=5")) {
        assertThat(edge.listBlocks(howMany).succeeds().out())
            .contains("0 pooled blocks", "198.51.100.0/24", "1 local block.");
      }

      edge.kill();
      edge.start();
      assertThat(Namespace.shell("nft list table inet repmesh"))
          .contains("198.51.100.0 ")
          .doesNotContain("203.0.113.0", "2001:db8:1::");
      edge.sense("203.0.113.0/24");
      outside.awaitDropped(PARTNER);
    }
  }

  @Test
  void notOnePacketPassesDuringARestartAndWhatWasLiftedMeanwhileGoes() throws IOException {
    try (var outside = new Outside(ATTACKER, ATTACKER_V6, PARTNER);
        var edge = new Edge("enforce.nftables.mode=enforce")) {
      edge.accuse(
          2,
          IntStream.range(0, 2_500).mapToObj("2001:db8:%x::/48"::formatted).toArray(String[]::new));
      edge.block("198.51.100.0/24", "203.0.113.0/24");
      outside.awaitDropped(ATTACKER);
      outside.awaitDropped(ATTACKER_V6);
      outside.awaitDropped(PARTNER);
      long passed = outside.passed(ATTACKER) + outside.passed(ATTACKER_V6);

      edge.kill();
      edge.start();
      edge.kill();
      edge.wipe();
      edge.loseSecondLedger();
      edge.lift("203.0.113.0/24");
      outside.awaitDropped(PARTNER);
      edge.start();
      outside.awaitPassing(PARTNER);
      Mesh.within(Mesh.PROMISED)
          .until(() -> !Namespace.shell("nft --terse list sets").contains("spare"));
      assertThat(outside.passed(ATTACKER) + outside.passed(ATTACKER_V6)).isEqualTo(passed);
      assertThat(edge.enforcer().required("prefixes").asInt()).isEqualTo(2_501);
    }
  }

  @Test
  void afterALostDiskAnAllowedNetworkIsFreedAtOnceAndNothingElse() throws IOException {
    try (var outside = new Outside(ATTACKER, ATTACKER_V6, NEIGHBOUR);
        var edge = new Edge("enforce.nftables.mode=enforce")) {
      edge.block("198.51.100.0/24", "2001:db8:1::/48");
      outside.awaitDropped(NEIGHBOUR);
      outside.awaitDropped(ATTACKER_V6);
      edge.kill();
      edge.wipe();
      edge.loseSecondLedger();
      edge.startAlone(() -> {
        edge.allow("add", NEIGHBOUR);
        outside.awaitPassing(NEIGHBOUR);
        outside.awaitDropped(ATTACKER);
        outside.awaitDropped(ATTACKER_V6);
        edge.allow("add", "::/0");
        outside.awaitPassing(ATTACKER_V6);
      });
    }
  }
}
