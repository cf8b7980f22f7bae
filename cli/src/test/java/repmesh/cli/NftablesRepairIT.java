package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import repmesh.lab.cluster.Namespace;

/** The node puts right what others, or its last run, have left in the real kernel's nftables. */
@ExtendWith(OwnNetwork.class)
class NftablesRepairIT {
  private static final String ATTACKER = "198.51.100.7";
  private static final String PARTNER = "203.0.113.9";

  @Test
  void aSavedRulesetThatIsLoadedAgainIsPutRight() throws IOException {
    try (var outside = new Outside(ATTACKER, PARTNER);
        var edge = new Edge("enforce.nftables.mode=enforce")) {
      edge.block("198.18.7.0/24");
      Mesh.within(Mesh.PROMISED).until(() -> ruleset().contains("198.18.7.0 "));
      edge.block("203.0.113.0/24");
      outside.awaitDropped(PARTNER);
      String saved = ruleset();
      edge.block("198.51.100.0/24");
      edge.allow("add", "203.0.113.0/24");
      outside.awaitPassing(PARTNER);

      for (String flush : List.of("flush ruleset", "flush table inet repmesh")) {
        Namespace.shell("echo '%s; %s' | nft -f -".formatted(flush, saved));
        Mesh.within(Mesh.PROMISED)
            .untilAsserted(() ->
                assertThat(ruleset())
                    .contains("198.51.100.0 ")
                    .doesNotContain("203.0.113.0", "spare"));
        outside.awaitDropped(ATTACKER);
      }
    }
  }

  @Test
  void aBridgeThatIsAddedLaterPassesNoBlockedPacket() throws IOException {
    try (var outside = new Outside(ATTACKER, PARTNER);
        var edge = new Edge("enforce.nftables.mode=enforce")) {
      edge.block("198.51.100.0/24");
      outside.awaitDropped(ATTACKER);

      // With another address on the port, the bridge sends the packets on.
      Namespace.shell(
          """
          sh -c 'for f in /proc/sys/net/bridge/bridge-nf-call-*; do echo 0 > $f; done' || true
          ip link add br0 up type bridge
          ip link add lan up master br0 type veth peer name inside
          ip link set inside up
          ip link set wan address 02:00:00:00:00:09
          ip link set wan master br0
          """);
      Mesh.within(Mesh.PROMISED).until(() -> ruleset().contains("device \"wan\""));
      Namespace.shell(
          "nft 'add table netdev seen; add set netdev seen s { type ipv4_addr; flags dynamic; };"
              + " add chain netdev seen c { type filter hook ingress device inside priority 0; };"
              + " add rule netdev seen c add @s { ip saddr }'");
      for (int round = 0; round < 3; round++) {
        Mesh.within(Mesh.PROMISED)
            .until(() -> Namespace.shell("nft list set netdev seen s").contains(PARTNER));
        assertThat(Namespace.shell("nft list set netdev seen s")).doesNotContain(ATTACKER);
        Namespace.shell("nft delete element netdev seen s { %s }".formatted(PARTNER));
      }

      Namespace.shell("nft delete table netdev seen; ip link delete lan");
      Mesh.within(Mesh.PROMISED).until(() -> !ruleset().contains("ingress_2"));
      assertThat(ruleset()).contains("device \"wan\"", "198.51.100.0 ");
    }
  }

  @Test
  void soIsATableThatIsMadeDormantOrARuleThatIsReplaced() throws IOException {
    try (var outside = new Outside(ATTACKER);
        var edge = new Edge("enforce.nftables.mode=enforce")) {
      edge.block("198.51.100.0/24");
      outside.awaitDropped(ATTACKER);

      Namespace.shell("nft 'add table inet repmesh { flags dormant; }'");
      Mesh.within(Mesh.PROMISED).until(() -> !ruleset().contains("dormant"));
      outside.awaitDropped(ATTACKER);

      // The rule keeps its handle.
      Mesh.within(Mesh.PROMISED).until(() -> !ruleset().contains("spare"));
      Namespace.shell(
          "nft replace rule inet repmesh sources handle"
              + " $(nft -a list chain inet repmesh sources | sed -n 's/.*@v4_24 .* handle //p')"
              + " ip saddr 192.0.2.1 accept");
      Mesh.within(Mesh.PROMISED).until(() -> !ruleset().contains("192.0.2.1"));
      outside.awaitDropped(ATTACKER);
    }
  }

  @Test
  void soAreElementsThatAreChangedByHandButOtherTablesAreNotItsBusiness() throws IOException {
    try (var edge = new Edge("enforce.nftables.mode=enforce")) {
      edge.block("198.18.7.0/24");
      Mesh.within(Mesh.PROMISED).until(() -> ruleset().contains("198.18.7.0 "));
      edge.block("198.51.100.0/24");
      Namespace.shell("nft 'add table inet other; add set inet other s { type ipv4_addr; }'");
      String flood =
          "(echo 'flush set inet other s'; seq 20000 | sed 's/.*/add element inet other s { & }/')"
              + " | split -l 500 --filter 'nft -f -'";
      Namespace.shell(flood);
      Mesh.within(Mesh.PROMISED)
          .during(Duration.ofSeconds(2))
          .until(() -> ruleset().contains("198.51.100.0 "));
      assertThat(edge.node().get("/metrics").body().asString())
          .containsPattern("repmesh_enforcer_failures_total\\S* 0");

      String add = "add element inet repmesh v4_24 { 203.0.113.0 }";
      for (String byHand :
          List.of(
              "nft 'delete element inet repmesh v4_24 { 198.51.100.0 }'",
              "nft 'add element inet other s { 192.0.2.1 }; " + add + "'",
              flood + "; nft '" + add + "'")) {
        Namespace.shell(byHand);
        Mesh.within(Mesh.PROMISED)
            .untilAsserted(() ->
                assertThat(ruleset())
                    .contains("198.51.100.0 ")
                    .doesNotContain("203.0.113.0", "spare"));
        edge.awaitWorking();
      }
    }
  }

  @Test
  void alsoIfTheKernelHadNoRoomToTellOfThem() throws IOException {
    try (var edge = new Edge("enforce.nftables.mode=enforce")) {
      edge.block("198.18.7.0/24");
      Mesh.within(Mesh.PROMISED).until(() -> ruleset().contains("198.18.7.0 "));

      Namespace.shell(
          "(echo 'add table inet other; add set inet other s { type ipv4_addr; }';"
              + " echo \"add element inet other s { $(seq -s, 5000) }\";"
              + " echo 'add element inet repmesh v4_24 { 203.0.113.0 }') | nft -f -");

      Mesh.within(Mesh.PROMISED)
          .untilAsserted(() ->
              assertThat(ruleset()).contains("198.18.7.0 ").doesNotContain("203.0.113.0", "spare"));
    }
  }

  @Test
  void whatTheKernelHeldOnlyToCountIsNotDroppedByTheNextRun() throws IOException {
    try (var outside = new Outside(PARTNER);
        var edge = new Edge("enforce.nftables.mode=shadow")) {
      edge.block("203.0.113.0/24");
      Mesh.within(Mesh.PROMISED).until(() -> ruleset().contains("203.0.113.0 "));
      edge.kill();
      edge.wipe();
      edge.loseSecondLedger();
      edge.lift("203.0.113.0/24");
      edge.configure("enforce.nftables.mode=enforce");
      edge.startAlone(
          () -> Mesh.within(Mesh.PROMISED).until(() -> !ruleset().contains("203.0.113.0")));
      outside.assertNeverDropped(PARTNER);
    }
  }

  @Test
  void aFlushedFirewallIsRefilledAndADeadNodesBlocksTimeOut() throws IOException {
    try (var outside = new Outside(ATTACKER, PARTNER);
        var edge =
            new Edge(
                "enforce.nftables.mode=shadow",
                "enforce.nftables.cap=1",
                "enforce.lease_seconds=6")) {
      edge.block("203.0.113.0/24");
      edge.accuse(4, "198.51.100.0/24");
      Mesh.within(Mesh.PROMISED)
          .until(() -> Namespace.shell("nft list table inet repmesh").contains("198.51.100.0 "));
      Mesh.within(Mesh.PROMISED)
          .until(() ->
              !Namespace.shell("nft list counter inet repmesh matched").contains("packets 0 "));
      outside.assertNeverDropped(ATTACKER);
      outside.assertNeverDropped(PARTNER);

      edge.kill();
      edge.configure("enforce.nftables.mode=enforce");
      edge.start();
      outside.awaitDropped(ATTACKER);
      outside.awaitPassing(PARTNER);

      for (String flush :
          new String[] {"ruleset", "table inet repmesh", "set inet repmesh v4_24"}) {
        Namespace.shell("nft flush " + flush);
        Mesh.within(Mesh.PROMISED)
            .until(() ->
                Namespace.shell("nft list ruleset").matches("(?s).*198.51.100.0 .*@v4_24 .*"));
        outside.awaitDropped(ATTACKER);
      }
      assertThat(edge.node().get("/metrics").body().asString())
          .containsPattern("repmesh_enforcer_failures_total\\S* [1-9]");

      edge.kill();
      outside.awaitPassing(ATTACKER);
    }
  }

  private static String ruleset() {
    return Namespace.shell("nft list table inet repmesh 2>&1 || true");
  }
}
