package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Mesh.addresses;
import static repmesh.cli.Mesh.names;
import static repmesh.cli.Mesh.soonBlockedAt;
import static repmesh.cli.Mesh.within;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Layout;

/** The runbook's way out, after a reboot of the whole mesh from which a bare majority returns. */
class RecoverIT {
  @RegisterExtension static final Mesh MESH = new Mesh(Layout.uneven(5, 2));

  @Test
  void aBareMajorityWritesAndBlocksAgainOnTheOperatorsWordWithNoOfflineKey() {
    List<Api> back = MESH.nodes().subList(0, 3);
    back.forEach(node -> Writer.postUntilAcknowledged(node, addresses(1, 1), "before"));
    MESH.faults().reboot(names(MESH.nodes()));
    MESH.cluster().start(names(back));

    for (Api node : back) {
      within(Duration.ofSeconds(30))
          .untilAsserted(() ->
              assertThat(node.get("/v1/status").body().required("warnings").toString())
                  .contains("it waits for sensor-3, sensor-4", "repmesh recover"));
      assertThat(node.get("/v1/status").body().required("writable").asBoolean()).isFalse();
    }
    String aboutAnother = "{\"disk_is_current\": \"%s\"}".formatted(back.getLast().id());
    assertThat(back.getFirst().post("/v1/recovery", aboutAnother, null).status()).isEqualTo(409);
    for (Api node : back) {
      Run.repmesh(
              "recover",
              "--disk-is-current",
              "--cluster",
              MESH.cluster().dir(),
              "--node",
              node.name())
          .succeeds();
    }

    MESH.cluster().awaitFresh(names(back));
    for (Api node : back) {
      assertThat(node.attack(addresses(2, 1), 0.9).firstSeq()).isEqualTo(2);
    }
    soonBlockedAt(back, addresses(2, 1));
  }
}
