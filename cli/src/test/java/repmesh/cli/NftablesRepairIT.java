package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import repmesh.lab.cluster.Layout;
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

      addBridge();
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
  void hundredsOfPortsAreFilteredThoughAnAllowCutsABlockIntoManyLengths() throws IOException {
    try (var edge = new Edge("enforce.nftables.mode=enforce")) {
      Namespace.shell(
          """
          ip link add br0 type bridge
          for i in $(seq 200); do echo link add p$i master br0 type veth peer name e$i; done | ip -batch -
          """);
      edge.block("2001:db8:1::/48");
      edge.allow("add", "2001:db8:1::5/128");

      Mesh.within(Duration.ofSeconds(30))
          .untilAsserted(
              () -> assertThat(ruleset()).contains("@v6_128", "@v6_49", "device \"p200\""));
      edge.awaitWorking();
    }
  }

  /** The node may be killed while only they hold the blocks. */
  @Test
  void theSetsThatStandInDuringASweepHaveTheFullLease() throws IOException {
    try (var edge = new Edge("enforce.nftables.mode=enforce")) {
      edge.block("198.51.100.0/24");
      Mesh.within(Mesh.PROMISED).until(() -> ruleset().contains("198.51.100.0 "));
      edge.kill();
      Path heard = Files.createTempFile("nft-monitor", "");
      Process monitor =
          new ProcessBuilder("nft", "monitor", "new", "elements")
              .redirectOutput(heard.toFile())
              .start();
      try {
        Namespace.shell("nft 'add table ip probe; add set ip probe s { type ipv4_addr; }'");
        Mesh.within(Duration.ofSeconds(30))
            .until(() -> {
              Namespace.shell("nft 'flush set ip probe s; add element ip probe s { 192.0.2.1 }'");
              return Files.readString(heard).contains("probe");
            });
        edge.start();
        Mesh.within(Duration.ofSeconds(30))
            .untilAsserted(
                () -> assertThat(heard).content().containsPattern("_spare .*timeout 1h"));
      } finally {
        monitor.destroyForcibly();
        Files.delete(heard);
      }
    }
  }

  @Test
  void aLimitHoldsAcrossABridge() throws IOException {
    try (var outside = new Outside(ATTACKER, PARTNER);
        var edge =
            new Edge(
                Layout.uneven(6, 3),
                "enforce.nftables.mode=enforce",
                "enforce.nftables.limit_datagrams=2")) {
      edge.watch("198.51.100.0/24");
      edge.node().attack(List.of("198.51.100.0/24"), 0.6);
      outside.awaitLimited(ATTACKER);
      assertThatNftListsTheSynsOf("198.51.100.9");

      addBridge();
      Mesh.within(Mesh.PROMISED)
          .until(() -> Namespace.shell("nft list table inet repmesh_limit").contains("\"wan\""));
      countAt("inside");
      Mesh.within(Duration.ofSeconds(30)).until(() -> packets("netdev seen partner") > 200);
      assertThat(packets("netdev seen attacker")).isLessThan(packets("netdev seen partner") / 2);
      edge.awaitWorking();
    }
  }

  @Test
  void shadowModeCountsWhatCrossesABridge() throws IOException {
    assertCountedOnce(false);
  }

  @Test
  void andOnlyOnceWhatEndsAtIt() throws IOException {
    assertCountedOnce(true);
  }

  private static void assertCountedOnce(boolean endsHere) throws IOException {
    try (var _ = new Outside(ATTACKER, PARTNER);
        var edge = new Edge("enforce.nftables.mode=shadow")) {
      edge.block("198.51.100.0/24");
      Mesh.within(Mesh.PROMISED).until(() -> ruleset().contains("198.51.100.0 "));
      addBridge();
      if (endsHere) {
        Namespace.shell("ip link set br0 address 02:00:00:00:00:01");
      }
      Mesh.within(Mesh.PROMISED).until(() -> ruleset().contains("device \"wan\""));
      countAt("wan");

      // Each end is read between two readings of what was sent.
      long leastBefore = packets("netdev seen attacker");
      long counted = packets("inet repmesh matched");
      long mostBefore = packets("netdev seen attacker");
      Mesh.within(Duration.ofSeconds(30))
          .until(() -> packets("netdev seen attacker") > mostBefore + 100);
      long leastAfter = packets("netdev seen attacker");
      counted = packets("inet repmesh matched") - counted;
      long mostAfter = packets("netdev seen attacker");
      assertThat(counted).isBetween(leastAfter - mostBefore - 1, mostAfter - leastBefore + 1);
      edge.awaitWorking();
    }
  }

  private static void assertThatNftListsTheSynsOf(String source) throws IOException {
    Namespace.shell("ip address add " + source + " dev lo");
    for (int port = 1; port <= 3; port++) {
      try (var channel = SocketChannel.open().bind(new InetSocketAddress(source, 0))) {
        channel.configureBlocking(false);
        channel.connect(new InetSocketAddress("172.16.0.1", port));
      } catch (ConnectException _) {
        // Only the SYN matters.
      }
    }
    assertThat(Namespace.shell("nft list ruleset")).contains(source + " . 172.16.0.1 . ");
  }

  /** With another address on the port, the bridge sends the packets on. */
  private static void addBridge() throws IOException {
    Namespace.shell(
        """
        sh -c 'for f in /proc/sys/net/bridge/bridge-nf-call-*; do echo 0 > $f; done' || true
        ip link add br0 up type bridge
        ip link add lan up master br0 type veth peer name inside
        ip link set inside up
        ip link set wan address 02:00:00:00:00:09
        ip link set wan master br0
        """);
  }

  private static void countAt(String device) throws IOException {
    Namespace.shell(
        """
        nft -f - <<END
        table netdev seen {
          counter attacker {}
          counter partner {}
          chain c {
            type filter hook ingress device %s priority -500;
            ip saddr %s counter name attacker
            ip saddr %s counter name partner
          }
        }
        END
        """
            .formatted(device, ATTACKER, PARTNER));
  }

  private static long packets(String counter) throws IOException {
    return Long.parseLong(
        Namespace.shell("nft list counter " + counter).replaceAll("(?s).*packets (\\d+).*", "$1"));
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
