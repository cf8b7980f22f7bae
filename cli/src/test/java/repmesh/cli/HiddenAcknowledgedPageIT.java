package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static repmesh.cli.Mesh.addresses;
import static repmesh.cli.Mesh.names;
import static repmesh.cli.Mesh.nowAt;
import static repmesh.cli.Mesh.prefixes;
import static repmesh.cli.Mesh.within;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Cut;
import repmesh.lab.cluster.Faults;
import repmesh.lab.cluster.Layout;
import repmesh.lab.reference.Promises;

/**
 * Promise 1, where not every seat is a witness. The fewest seats acknowledge a page. Its author and
 * some of them lose their disks, and join the seats that missed it, who can then acknowledge too.
 */
class HiddenAcknowledgedPageIT {
  private static final int SEATS = 19;

  @RegisterExtension static final Mesh MESH = new Mesh(Layout.uneven(SEATS, 4));

  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final List<String> HIDDEN = addresses(2, 1);
  private static final List<String> LATER = addresses(3, 1);

  @Test
  void itIsNotLostAndItsNumberIsNotGivenOutAgain() {
    assumeTrue(Faults.canCut(), "a cut needs nftables and root; see docs/testing.md");
    Api author = MESH.node(0);
    List<Api> island = MESH.nodes().subList(0, Promises.wideMajority(SEATS));
    List<Api> mainland = MESH.nodesBut(island);
    List<Api> wiped = island.subList(0, Promises.wideMajority(SEATS) - mainland.size());
    within(PATIENCE)
        .until(() ->
            MESH.nodes().stream()
                .allMatch(it -> it.get("/v1/status").body().required("writable").asBoolean()));

    Cut aroundIsland = MESH.faults().cut(names(island));
    // By then the links have ended, so no socket delivers the page later.
    within(PATIENCE).until(() -> mainland.stream().allMatch(it -> it.condition().equals("stale")));
    assertThat(Writer.postUntilAcknowledged(author, HIDDEN, "hidden").firstSeq()).isEqualTo(1);
    nowAt(mainland, node -> assertThat(prefixes(node.log(author.id(), true))).isEmpty());
    names(wiped).forEach(MESH.faults()::wipe);
    Cut aroundHolders = MESH.faults().cut(names(island.subList(wiped.size(), island.size())));
    MESH.faults().heal(aroundIsland);
    MESH.cluster().start(names(wiped));
    MESH.cluster().awaitFresh(names(wiped));
    var _ = author.post("/v1/verdicts", Api.verdicts(LATER, "attack", 0.1), "later");

    MESH.faults().heal(aroundHolders);
    assertThat(Writer.postUntilAcknowledged(author, LATER, "later").firstSeq()).isEqualTo(2);
    MESH.cluster().awaitFresh(names(MESH.nodes()));
    List<String> log = Stream.concat(HIDDEN.stream(), LATER.stream()).toList();
    for (Api node : MESH.nodes()) {
      // Only a refusal is tried again. The first answer must be right.
      List<String> read =
          within(PATIENCE)
              .ignoreExceptions()
              .until(() -> prefixes(node.log(author.id(), false)), _ -> true);
      assertThat(read).as(node.name()).isEqualTo(log);
    }
    nowAt(
        MESH.nodes(),
        node -> assertThat(node.get("/v1/status").body().required("forked")).isEmpty());
  }
}
