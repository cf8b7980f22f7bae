package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Mesh.addresses;
import static repmesh.cli.Mesh.names;
import static repmesh.cli.Mesh.nowAt;
import static repmesh.cli.Mesh.prefixes;
import static repmesh.cli.Mesh.soonBlockedAt;
import static repmesh.cli.Mesh.within;
import static repmesh.cli.Run.repmesh;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Layout;

/** Promise 4 again, for a node that starts alone too. It freezes the majority, so needs no root. */
class OutOfReachIT {
  @RegisterExtension static final Mesh MESH = new Mesh(Layout.uneven(5, 2));

  private static final List<String> BLOCKED = addresses(1, 1);
  private static final List<String> SEEN_ALONE = addresses(2, 1);
  private static final List<String> REFUSED = addresses(3, 1);

  @Test
  void nodesThatHearOnlyEachOtherTurnStaleUntilTheMeshIsBack() {
    List<Api> minority = MESH.nodes().subList(0, 2);
    List<Api> majority = MESH.nodesBut(minority);
    Api veteran = minority.getFirst();
    Api starter = minority.getLast();
    majority.forEach(node -> node.attack(BLOCKED, 0.9));
    soonBlockedAt(MESH.nodes(), BLOCKED);

    MESH.faults().pause(names(majority));
    MESH.faults().wipe(starter.name());
    MESH.cluster().start(List.of(starter.name()));
    assertThat(starter.condition()).isEqualTo("syncing");
    assertThat(starter.get("/v1/blocks").status()).isEqualTo(503);
    within(Duration.ofSeconds(32))
        .untilAsserted(
            () -> nowAt(minority, node -> assertThat(node.condition()).isEqualTo("stale")));

    assertThat(starter.post("/v1/verdicts", Api.verdicts(SEEN_ALONE, "attack", 1), null).status())
        .isEqualTo(503);
    assertThat(starter.state(SEEN_ALONE.getFirst())).isEqualTo("local");
    assertThat(starter.blocks())
        .as("what its one peer has a certificate for")
        .containsExactlyElementsOf(BLOCKED);
    repmesh("log", "--all", "--config", MESH.cluster().folder().config(starter.name()))
        .failsWith(1, "cannot be fetched");
    assertThat(veteran.blocks()).containsAll(BLOCKED);
    for (Api node : minority) {
      assertThat(node.prefix(BLOCKED.getFirst()).required("stale").asBoolean()).isTrue();
      assertThat(node.post("/v1/confirmations", Api.confirmations(REFUSED, true), null).status())
          .isEqualTo(503);
    }

    MESH.faults().resume(names(majority));
    MESH.cluster().awaitFresh(names(MESH.nodes()));
    nowAt(MESH.nodes(), node -> assertThat(node.blocks()).containsAll(BLOCKED));
    for (Api node : minority) {
      Writer.postUntilAcknowledged(node, addresses(4, 1), "back");
      node.confirm(BLOCKED, true);
      assertThat(prefixes(node.log(node.id(), false))).doesNotContainAnyElementsOf(REFUSED);
    }
  }
}
