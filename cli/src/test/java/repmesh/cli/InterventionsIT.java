package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Mesh.names;
import static repmesh.cli.Mesh.nowAt;
import static repmesh.cli.Mesh.soonAt;
import static repmesh.cli.Mesh.soonBlockedAt;
import static repmesh.cli.Mesh.within;
import static repmesh.cli.Run.inThisProcess;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Layout;

/**
 * The steps of docs/interventions.md, and outliers. Each site has one seat, so three at 0.5 are no
 * quorum.
 */
class InterventionsIT {
  @RegisterExtension
  static final Mesh MESH = new Mesh(Layout.uneven(8, 8).with("enforce.list.mode", "enforce"));

  @Test
  void aBadRuleIsPausedAndLiftedAlsoAtNodesThatWereDownOrWiped() {
    String real = "198.51.100.0/24";
    String wrong = "203.0.113.0/24";
    String later = "192.0.2.0/24";
    List<Api> away = MESH.nodes().subList(0, 2);
    accuse(real, 0.9);
    soonBlockedAt(MESH.nodes(), List.of(real));
    String since = MESH.node(2).get("/v1/status").body().required("mesh_time").asString();
    accuse(wrong, 0.9);
    soonBlockedAt(MESH.nodes(), List.of(real, wrong));
    MESH.faults().kill(names(away));
    MESH.faults().wipe(away.getFirst().name());

    atCluster("policy", "pause", "--for", "31m", "--with", onCall()).failsWith(2, "One key alone");
    atCluster("policy", "pause", "--for", "20m", "--note", "rule 7", "--with", onCall()).succeeds();
    atCluster("policy", "pause", "--for", "20m", "--with", onCall())
        .failsWith(1, "30 minutes a day");
    atCluster("policy", "lift", "--since", since, "--with", onCall()).failsWith(2, "One key alone");
    assertThat(atCluster("policy", "lift", "--since", since).succeeds().err())
        .contains("ends 1 pooled block");
    accuse(later, 0.9);
    soonAt(MESH.nodesBut(away), node -> assertThat(node.state(later)).isEqualTo("paused"));
    MESH.restart(away);

    nowAt(
        MESH.nodes(),
        node -> assertThat(node.blocks()).contains(real).doesNotContain(wrong, later));
    soonAt(
        MESH.nodes(),
        node -> assertThat(listOf(node)).content().contains(real).doesNotContain(wrong, later));
    assertThat(atCluster("why", "192.0.2.9").succeeds().out())
        .contains("paused", "on-call", "rule 7");
    assertThat(atCluster("why", "203.0.113.9").succeeds().out())
        .contains("lifted all blocks since");
    assertThat(atCluster("why", later, "--at", Instant.now()).succeeds().out())
        .contains("paused", "on-call");
    assertThat(atCluster("policy", "list").succeeds().out()).contains("pause", "lift", "on-call");
    assertThat(atCluster("blocks", "--state", "paused").succeeds().out())
        .contains(later)
        .doesNotContain(real);

    atCluster("policy", "pause", "--end", "--with", onCall()).succeeds();
    soonAt(
        MESH.nodes(),
        node -> assertThat(listOf(node)).content().contains(later).doesNotContain(wrong));
    accuse(wrong, 0.9);
    soonBlockedAt(MESH.nodes(), List.of(wrong));
  }

  @Test
  void whatThreeSitesSeeIsListedAndPromoted() {
    String bot = "2001:db8:1::/48";
    String faint = "2001:db8:2::/48";
    accuse(bot, 0.5);
    accuse(faint, 0.3);
    soonAt(MESH.nodes(), node -> assertThat(node.state(faint)).isIn("watch", "limit"));
    assertThat(atCluster("blocks", "--state", "watch", "--min-sites", 3).succeeds().out())
        .contains(bot, faint);
    assertThat(atCluster("blocks", "--state", "watch", "--min-sites", 4).succeeds().out())
        .doesNotContain(bot);

    assertThat(atCluster("policy", "promote", "--min-sites", 3, "--for", "1h").succeeds().err())
        .contains("gives up promise 3", "drop 1 prefix ");
    soonAt(
        MESH.nodes(),
        node -> assertThat(listOf(node)).content().contains(bot).doesNotContain(faint));
    assertThat(atCluster("why", bot).succeeds().out())
        .contains("early", "promoted what 3 sites accuse");

    atCluster("policy", "promote", "--end").succeeds();
    soonAt(MESH.nodes(), node -> assertThat(listOf(node)).content().doesNotContain(bot));
  }

  @Test
  void aSeatThatSmearsIsNamedAndKeepsItsWeight() {
    Api captured = MESH.node(6);
    captured.attack(
        IntStream.range(0, 5_000)
            .mapToObj(i -> "45.%d.%d.0/24".formatted(i / 256, i % 256))
            .toList(),
        0.1);

    within(Duration.ofMinutes(2))
        .untilAsserted(() ->
            assertThat(atCluster("reporters", "--outliers").succeeds().out().lines())
                .hasSize(2)
                .last()
                .asString()
                .contains(captured.name(), "1.00", "no other site shares"));
  }

  private static void accuse(String prefix, double confidence) {
    MESH.nodes().subList(2, 5).forEach(node -> node.attack(List.of(prefix), confidence));
  }

  private static Run atCluster(Object... words) {
    return inThisProcess(
        Stream.concat(Stream.of(words), Stream.of("--cluster", MESH.cluster().dir())).toArray());
  }

  private static Path onCall() {
    return MESH.cluster().folder().policyKey("on-call");
  }

  private static Path listOf(Api node) {
    return MESH.cluster().member(node.name()).data().resolve("blocklist.txt");
  }
}
