package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.Community;
import repmesh.node.config.Neighbour;
import repmesh.node.enforce.device.BgpSpeaker;

/** Debian's BIRD and GoBGP, with the guide's configs. Neither applies FlowSpec to packets. */
@ExtendWith(OwnNetwork.class)
class RoutersIT {
  private static final String BLOCKED = "198.51.100.0/24";
  private static final String BLOCKED_V6 = "2001:db8:7::/48";
  private static final String LIMITED = "203.0.113.9/32";
  private static final String SECRET = "a shared secret";
  private static final String BASE = "router id 172.16.0.1; protocol device {}\n";

  /** As BIRD shows a traffic-rate of 0, and of 125,000. */
  private static final String DISCARD = "(generic, 0x80060000, 0x0)";

  private static final String RATE = "(generic, 0x80060000, 0x47f42400)";

  @BeforeAll
  static void bothAreThere() {
    Daemon.assumeUnpacked("usr/bin/gobgpd");
  }

  @Test
  void rulesFollowStatesAndCategoriesAtEachNeighbourAndOutliveARestart() throws IOException {
    try (var bird = bird(signed(Daemon.documented("routers.md", "bird")));
        var gobgp = gobgp(Daemon.documented("routers.md", "gobgp"));
        var edge =
            new Edge(
                "enforce.flowspec.mode=enforce",
                "enforce.flowspec.address=[\"127.0.0.1:1\", \"127.0.0.1:1180\", \"127.0.0.1:179\"]",
                "enforce.flowspec.password=[\"\", \"%s\", \"%<s\"]".formatted(SECRET),
                "enforce.flowspec.communities=[\"block=1:10\", \"limit=1:13\", \"ddos=1:2:3\"]")) {
      edge.awaitProblem("127.0.0.1:1 (Connection refused)");
      for (int seat = 0; seat < 2; seat++) {
        edge.accuse(seat, "ddos", 0.9, BLOCKED);
        edge.accuse(seat, "scan", 0.9, BLOCKED_V6);
      }
      edge.watch(LIMITED);
      edge.accuse(5, "scan", 0.3, LIMITED);

      soon(bird, rule(BLOCKED), it -> assertThat(it).contains(DISCARD, "(1,10)", "(1, 2, 3)"));
      soon(
          bird,
          rule(BLOCKED_V6),
          it -> assertThat(it).contains(DISCARD, "(1,10)").doesNotContain("(1, 2, 3)"));
      soon(bird, rule(LIMITED), it -> assertThat(it).contains(RATE, "(1,13)", "(65535,65281)"));
      soon(
          gobgp,
          rib("ipv4-flowspec", BLOCKED),
          it -> assertThat(it).contains("discard", "1:10", "1:2:3"));
      soon(gobgp, rib("ipv6-flowspec", BLOCKED_V6), it -> assertThat(it).contains("discard"));
      soon(gobgp, rib("ipv4-flowspec", LIMITED), it -> assertThat(it).contains("rate: 125000"));
      assertThat(edge.node().get("/v1/status").body().required("enforcers").required(2).toString())
          .contains("\"flowspec-3\"", "\"prefixes\":2", "\"limited\":1", "\"problem\":null");
      assertThat(edge.listBlocks().succeeds().out()).containsPattern(BLOCKED + " +ddos");

      edge.accuse(2, "ddos", 0.9, BLOCKED_V6);
      edge.accuse(0, "ddos", 0.9, BLOCKED_V6);
      soon(bird, rule(BLOCKED_V6), it -> assertThat(it).contains("(1, 2, 3)"));
      edge.block("203.0.113.0/24");
      soon(bird, rule(LIMITED), it -> assertThat(it).contains(DISCARD));
      edge.lift("203.0.113.0/24");
      soon(bird, rule(LIMITED), it -> assertThat(it).contains(RATE));

      edge.kill();
      edge.lift(BLOCKED_V6);
      assertThat(gobgp.shell(rib("ipv4-flowspec", BLOCKED))).contains("discard");
      edge.startAlone(() ->
          Mesh.within(Mesh.PROMISED)
              .during(Duration.ofSeconds(2))
              .untilAsserted(() -> {
                assertThat(bird.shell(rule(BLOCKED))).contains(DISCARD);
                assertThat(bird.shell(rule(LIMITED))).contains(RATE);
              }));
      soon(bird, rule(BLOCKED_V6), it -> assertThat(it).doesNotContain(DISCARD));
      soon(gobgp, rib("ipv6-flowspec", BLOCKED_V6), it -> assertThat(it).isEmpty());
    }
  }

  @Test
  void manyBlackholesWithManyCommunitiesFitTheirMessages() throws IOException {
    List<Community> communities =
        IntStream.range(0, 64).mapToObj(i -> Community.parse("all=4200000000:1:" + i)).toList();
    List<Prefix> blocks =
        IntStream.range(1, 2_001)
            .mapToObj(i -> Prefix.parse("2001:db8::%x/128".formatted(i)))
            .toList();
    var node =
        BgpSpeaker.ofBlackholes(new Neighbour(at(179), 64_666, SECRET, communities), 3_600_000);
    try (var gobgp =
        gobgp(Daemon.documented("routers.md", "gobgp").replace("flowspec", "unicast"))) {
      open(node);
      node.change(blocks, List.of(), 0);
      soon(
          gobgp,
          rib("ipv6", "4200000000:1:63") + " | wc -l",
          it -> assertThat(it).isEqualToIgnoringWhitespace("2000"));
      node.change(List.of(), blocks, 0);
      soon(gobgp, rib("ipv6", "2001:db8"), it -> assertThat(it).isEmpty());
    } finally {
      node.close();
    }
  }

  @Test
  void aFamilyThatTheNeighbourLacksIsReportedAndEndsNoSession() throws IOException {
    var node = BgpSpeaker.ofFlowSpec(new Neighbour(at(1180), 64_666), 1, 3_600_000);
    var blackholes = BgpSpeaker.ofBlackholes(new Neighbour(at(1180), 64_666), 3_600_000);
    try (var bird = bird(Daemon.documented("routers.md", "bird").replaceAll("flow6 \\{.*", ""))) {
      open(node);
      node.change(List.of(Prefix.parse(BLOCKED_V6), Prefix.parse(BLOCKED)), List.of(), 0);
      node.sweep(List.of());
      soon(bird, rule(BLOCKED), it -> assertThat(it).contains(DISCARD));
      assertThat(node.complaint(0)).contains("takes no FlowSpec rules for IPv6");
      node.close();

      Mesh.within(Mesh.PROMISED)
          .untilAsserted(() -> {
            blackholes.close();
            assertThatThrownBy(() -> blackholes.open(0)).hasMessageContaining("takes no unicast");
          });
    } finally {
      node.close();
      blackholes.close();
    }
  }

  private static Daemon bird(String config) throws IOException {
    return new Daemon("bird -f -c config -s control", BASE + config);
  }

  private static Daemon gobgp(String config) throws IOException {
    return new Daemon("gobgpd -f config -t toml -l warn --pprof-disable", config);
  }

  private static String signed(String birdConfig) {
    return birdConfig.replace("passive;", "passive; password \"" + SECRET + "\";");
  }

  private static InetSocketAddress at(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  private static String rule(String source) {
    return "birdcl -s control 'show route table flows%d all where net.src = %s'"
        .formatted(source.contains(":") ? 6 : 4, source);
  }

  private static String rib(String family, String text) {
    return "gobgp global rib -a %s > rib; { grep -F %s rib || true; }".formatted(family, text);
  }

  private static void open(BgpSpeaker node) {
    Mesh.within(Duration.ofSeconds(30))
        .ignoreExceptions()
        .untilAsserted(() -> {
          node.close();
          node.open(0);
        });
  }

  private static void soon(Daemon router, String command, Consumer<String> check) {
    Mesh.within(Duration.ofSeconds(30))
        .ignoreExceptions()
        .untilAsserted(() -> check.accept(router.shell(command)));
  }
}
