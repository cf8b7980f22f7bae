package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static repmesh.cli.Mesh.addresses;
import static repmesh.cli.Mesh.names;
import static repmesh.cli.Mesh.nowAt;
import static repmesh.cli.Mesh.prefixes;
import static repmesh.cli.Mesh.soonAt;
import static repmesh.cli.Mesh.soonBlockedAt;
import static repmesh.cli.Mesh.within;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Cut;
import repmesh.lab.cluster.Faults;
import repmesh.lab.cluster.Layout;
import tools.jackson.databind.JsonNode;

/** Promise 4: a node that is cut off goes on deciding, says so, and confirms nothing. */
class CutOffIT {
  @RegisterExtension static final Mesh MESH = new Mesh(Layout.uneven(7, 3));

  private static final List<String> BEFORE = addresses(1, 1);
  private static final List<String> MISSED = addresses(2, 50);
  private static final List<String> SEEN_ALONE = addresses(3, 1);
  private static final List<String> REFUSED = addresses(4, 1);

  @BeforeEach
  void theFirewallCanBeUsed() {
    assumeTrue(Faults.canCut(), "a cut needs nftables and root; see docs/testing.md");
  }

  @Test
  void aSiteThatIsCutOffTurnsStaleAndResyncs() {
    List<Api> island = MESH.cluster().namesAt("site-1").stream().map(MESH.cluster()::api).toList();
    List<Api> mainland = MESH.nodesBut(island);
    Api castaway = island.getFirst();
    mainland.subList(0, 2).forEach(node -> node.attack(BEFORE, 0.9));
    soonBlockedAt(MESH.nodes(), BEFORE);

    Cut cut = MESH.faults().cut(names(island));
    long cutNanos = System.nanoTime();
    nowAt(island, node -> assertThat(node.condition()).isEqualTo("fresh"));
    mainland.subList(0, 2).forEach(node -> node.attack(MISSED, 0.9));
    soonBlockedAt(mainland, MISSED);
    assertThat(castaway.post("/v1/verdicts", Api.verdicts(SEEN_ALONE, "attack", 1), "k").status())
        .isEqualTo(503);
    within(Duration.ofSeconds(12).minusNanos(System.nanoTime() - cutNanos))
        .untilAsserted(
            () -> nowAt(island, node -> assertThat(node.condition()).isEqualTo("stale")));

    assertStale(castaway.prefix(BEFORE.getFirst()), "block");
    assertStale(castaway.prefix(SEEN_ALONE.getFirst()), "local");
    assertStale(castaway.prefix(MISSED.getFirst()), "none");
    assertThat(castaway.get("/v1/blocks").body().required("stale").asBoolean()).isTrue();
    assertThat(castaway.post("/v1/confirmations", Api.confirmations(REFUSED, true), null).status())
        .isEqualTo(503);
    nowAt(mainland, node -> assertThat(node.condition()).isEqualTo("fresh"));

    MESH.faults().heal(cut);
    island.forEach(CutOffIT::assertHoldsWhatItMissedOnceFresh);
    Writer.postUntilAcknowledged(castaway, addresses(5, 1), "after the cut");
    castaway.confirm(MISSED, true);
    soonAt(
        mainland,
        node ->
            assertThat(prefixes(node.log(castaway.id(), false)))
                .containsAll(MISSED)
                .doesNotContainAnyElementsOf(REFUSED));
  }

  @Test
  void aLinkThatLosesOneDirectionIsRoutedAround() {
    List<Api> accusers = MESH.nodes().subList(0, 2);
    List<String> attackers = addresses(6, 10);
    MESH.faults().cutOneWay(names(accusers), List.of(MESH.node(6).name()));
    accusers.forEach(node -> node.attack(attackers, 0.9));
    soonBlockedAt(MESH.nodes(), attackers);
  }

  private static void assertHoldsWhatItMissedOnceFresh(Api node) {
    within(Duration.ofSeconds(60))
        .until(() -> !node.prefix(MISSED.getLast()).required("stale").asBoolean());
    assertThat(node.blocks()).containsAll(MISSED).containsAll(BEFORE);
  }

  private static void assertStale(JsonNode decision, String state) {
    assertThat(decision.required("state").asString()).isEqualTo(state);
    assertThat(decision.required("stale").asBoolean()).isTrue();
    assertThat(decision.required("partial").asBoolean()).isTrue();
  }
}
