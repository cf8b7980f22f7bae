package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Mesh.addresses;
import static repmesh.cli.Mesh.credibility;
import static repmesh.cli.Mesh.nowAt;
import static repmesh.cli.Mesh.soonBlockedAt;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import repmesh.lab.adversary.Trick;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Layout;

/** The simulator plays every trick. This shows that they are as real, and as futile, on sockets. */
class HostilePeersIT {
  @RegisterExtension static final Mesh MESH = new Mesh(Layout.uneven(6, 3));

  @Test
  void aHostileProcessIsCaughtForkingAndStopsNoBlock() {
    Api liar = MESH.node(5);
    List<Api> honest = MESH.nodesBut(List.of(liar));
    MESH.cluster()
        .corrupt(
            List.of(liar.name()),
            List.of(
                Trick.FORK,
                Trick.SMEAR,
                Trick.DROP_PAGES,
                Trick.STORE_NOTHING,
                Trick.FAKE_TIME,
                Trick.FLOOD_CONNECTIONS));

    // It forks only to show some nodes a vote on what it has heard others say.
    var round = new AtomicInteger();
    Mesh.within(Duration.ofMinutes(1))
        .untilAsserted(() -> {
          honest
              .getFirst()
              .post(
                  "/v1/verdicts",
                  Api.verdicts(addresses(2 + round.getAndIncrement() % 250, 20), "clear", 0.3),
                  null);
          nowAt(honest, node -> assertThat(credibility(node, liar.id())).isZero());
        });
    List<String> attackers = addresses(1, 20);
    honest.subList(0, 2).forEach(node -> node.attack(attackers, 0.9));

    soonBlockedAt(honest, attackers);
    nowAt(honest, node -> assertThat(node.blocks()).hasSameSizeAs(attackers));
  }
}
