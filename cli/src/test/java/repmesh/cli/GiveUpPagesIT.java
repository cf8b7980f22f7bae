package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Mesh.addresses;
import static repmesh.cli.Mesh.names;
import static repmesh.cli.Mesh.within;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Layout;

/** The runbook's way out, when the seats that run have all lost a page whose holders are away. */
class GiveUpPagesIT {
  @RegisterExtension static final Mesh MESH = new Mesh(Layout.uneven(5, 2));

  @Test
  void theMeshIsStaleAndNamesThePageUntilTheOperatorGivesItUp() {
    List<Api> wiped = MESH.nodes().subList(0, 3);
    Api author = MESH.node(4);
    Writer.postUntilAcknowledged(author, addresses(1, 1), "before");
    MESH.faults().kill(names(MESH.nodes()));
    names(wiped).forEach(MESH.faults()::wipe);
    MESH.cluster().start(names(wiped));
    within(Duration.ofSeconds(30))
        .untilAsserted(() -> assertThat(wiped).allMatch(node -> node.condition().equals("stale")));
    within(Duration.ofSeconds(30))
        .untilAsserted(() ->
            assertThat(wiped)
                .map(node -> node.get("/v1/status").body().required("warnings").toString())
                .anyMatch(reason -> reason.contains("page 1 of " + author.name())));

    Api first = wiped.getFirst();
    String aboutAnother = "{\"give_up_pages\": \"%s\"}".formatted(author.id());
    assertThat(first.post("/v1/recovery", aboutAnother, null).status()).isEqualTo(409);
    String both =
        "{\"give_up_pages\": \"%s\", \"disk_is_current\": \"%1$s\"}".formatted(first.id());
    assertThat(first.post("/v1/recovery", both, null).status()).isEqualTo(400);
    for (Api node : wiped) {
      Run.repmesh(
              "recover",
              "--give-up-pages",
              "--cluster",
              MESH.cluster().dir(),
              "--node",
              node.name())
          .succeeds();
    }

    MESH.cluster().awaitFresh(names(wiped));
  }
}
