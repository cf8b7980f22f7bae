package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static repmesh.cli.Mesh.addresses;
import static repmesh.cli.Mesh.names;
import static repmesh.cli.Mesh.nowAt;
import static repmesh.cli.Mesh.prefixes;
import static repmesh.cli.Mesh.within;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Roster;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Cut;
import repmesh.lab.cluster.Faults;
import repmesh.lab.cluster.Layout;
import repmesh.node.config.RosterFile;

/**
 * Promise 1, where not every seat is a witness. An island stores a page, and its author loses its
 * disk and starts on the other side, twice. Half of the page's holders lose their disks too.
 */
class HiddenPageIT {
  @RegisterExtension static final Mesh MESH = new Mesh(Layout.uneven(19, 4));

  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final List<String> BEFORE = addresses(1, 1);
  private static final List<String> HIDDEN = addresses(2, 1);
  private static final List<String> LATER = addresses(3, 1);

  @Test
  void aWipedAuthorGivesNoNumberOutAgainHoweverOftenItRestarts() {
    assumeTrue(Faults.canCut(), "a cut needs nftables and root; see docs/testing.md");
    Api author = MESH.node(0);
    List<Api> holders = witnessesOfTheLargestCells(4);
    List<Api> island = Stream.concat(Stream.of(author), holders.stream()).toList();
    List<Api> wiped = island.subList(0, 3);
    List<Api> mainland = MESH.nodesBut(island);
    within(PATIENCE).until(() -> MESH.nodes().stream().allMatch(HiddenPageIT::isWritable));
    Writer.postUntilAcknowledged(author, BEFORE, "before");

    Cut aroundIsland = MESH.faults().cut(names(island));
    assertThat(author.post("/v1/verdicts", Api.verdicts(HIDDEN, "attack", 0.1), "hidden").status())
        .as("a minority acknowledges nothing")
        .isEqualTo(503);
    // By then the links have ended, so no dead process's socket still delivers the page.
    within(PATIENCE).until(() -> island.stream().allMatch(it -> it.condition().equals("stale")));
    nowAt(mainland, node -> assertThat(prefixes(node.log(author.id(), true))).isSubsetOf(BEFORE));
    names(wiped).forEach(MESH.faults()::wipe);
    Cut aroundHolders = MESH.faults().cut(names(island.subList(wiped.size(), island.size())));
    MESH.faults().heal(aroundIsland);
    MESH.cluster().start(names(wiped));

    writesOnAfterTheHiddenPage(author, mainland, addresses(4, 1));
    MESH.faults().kill(List.of(author.name()));
    MESH.cluster().start(List.of(author.name()));
    writesOnAfterTheHiddenPage(author, mainland, addresses(5, 1));

    MESH.faults().heal(aroundHolders);
    within(PATIENCE).until(() -> isWritable(author));
    assertThat(Writer.postUntilAcknowledged(author, LATER, "later").firstSeq()).isEqualTo(3);
    MESH.cluster().awaitFresh(names(MESH.nodes()));
    List<String> log = Stream.of(BEFORE, HIDDEN, LATER).flatMap(List::stream).toList();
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

  private static void writesOnAfterTheHiddenPage(
      Api author, List<Api> mainland, List<String> news) {
    for (Api accuser : mainland.subList(0, 6)) {
      String verdicts = Api.verdicts(news, "attack", 1);
      within(PATIENCE)
          .until(() -> accuser.post("/v1/verdicts", verdicts, news.getFirst()).status() == 200);
    }
    within(PATIENCE).ignoreExceptions().until(() -> author.blocks().containsAll(news));
    assertThat(Writer.postUntilAcknowledged(author, LATER, "later").firstSeq()).isEqualTo(3);
  }

  private static boolean isWritable(Api node) {
    return node.get("/v1/status").body().required("writable").asBoolean();
  }

  /** Of the first seat's log, and not counting its own cell. */
  private static List<Api> witnessesOfTheLargestCells(int count) {
    Roster roster = RosterFile.read(MESH.cluster().folder().roster()).roster();
    var cells = new Cells(roster);
    assertThat(cells.count()).as("not every seat is a witness").isLessThan(roster.seatCount());
    return IntStream.range(0, cells.count())
        .filter(cell -> !cells.members(cell).contains(0))
        .boxed()
        .sorted(Comparator.comparingInt(cell -> -cells.members(cell).size()))
        .limit(count)
        .map(cell -> MESH.cluster().api(roster.rows().get(cells.witness(cell, 0)).name()))
        .toList();
  }
}
