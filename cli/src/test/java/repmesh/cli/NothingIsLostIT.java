package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Mesh.addresses;
import static repmesh.cli.Mesh.names;
import static repmesh.cli.Mesh.nowAt;
import static repmesh.cli.Mesh.prefixes;
import static repmesh.cli.Mesh.soonAt;
import static repmesh.cli.Mesh.soonBlockedAt;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Layout;
import repmesh.lab.cluster.OldDisk;
import tools.jackson.databind.JsonNode;

/** Promise 1: an acknowledged verdict is on 3 nodes and never lost, and logs have no gaps. */
class NothingIsLostIT {
  @RegisterExtension static final Mesh MESH = new Mesh(Layout.uneven(6, 3));

  @AfterEach
  void noHonestNodeForkedItsLog() {
    nowAt(
        MESH.nodes(),
        node -> assertThat(node.get("/v1/status").body().required("forked")).isEmpty());
  }

  @Test
  void threeDisksHoldAnEntryAtTheTimeOfItsAcknowledgement() {
    Api author = MESH.node(0);
    for (String prefix : addresses(1, 3)) {
      Api.Receipt receipt = author.attack(List.of(prefix), 0.37);
      // Frozen, the author cannot make up for a missing copy while they are being counted.
      MESH.faults().pause(List.of(author.name()));
      long others =
          MESH.nodesBut(List.of(author)).stream()
              .filter(node -> holdsLocally(node, receipt, prefix))
              .count();
      MESH.faults().resume(List.of(author.name()));
      assertThat(others + (holdsLocally(author, receipt, prefix) ? 1 : 0))
          .isGreaterThanOrEqualTo(3);
    }
  }

  @Test
  void withOnlyTwoDisksInReachNothingIsAcknowledged() {
    Api author = MESH.node(0);
    List<String> frozen = names(MESH.nodes().subList(2, 6));
    List<String> request = addresses(12, 20);
    MESH.faults().pause(frozen);
    assertThat(author.post("/v1/verdicts", Api.verdicts(request, "attack", 0.1), "two").status())
        .isEqualTo(503);

    MESH.faults().resume(frozen);
    Api.Receipt receipt = Writer.postUntilAcknowledged(author, request, "two");
    assertEveryoneReads(author, List.of(new Writer.Acknowledged(request, receipt)));
  }

  @Test
  void killingNodesUnderLoadLosesAndRepeatsNothing() {
    Api author = MESH.node(1);
    Api bystander = MESH.node(2);
    List<Writer> writers = IntStream.of(2, 3, 4).mapToObj(g -> new Writer(author, g)).toList();
    var steady = new Writer(bystander, 5);
    for (Api witness : List.of(MESH.node(3), MESH.node(4))) {
      writers.forEach(writer -> writer.awaitMore(5));
      MESH.faults().kill(names(List.of(author, witness)));
      steady.awaitMore(3);
      MESH.restart(List.of(author, witness));
    }
    writers.forEach(writer -> writer.awaitMore(5));
    assertEveryoneReads(
        author, writers.stream().flatMap(writer -> writer.stop().stream()).toList());
    assertEveryoneReads(bystander, steady.stop());
  }

  @Test
  void aWipedNodeContinuesItsLogAndLogsARetryOnce() {
    Api author = MESH.node(3);
    List<String> request = addresses(6, 50);
    Api.Receipt before = Writer.postUntilAcknowledged(author, request, "before the wipe");
    MESH.faults().wipe(author.name());
    MESH.cluster().start(List.of(author.name()));

    assertThat(Writer.postUntilAcknowledged(author, request, "before the wipe")).isEqualTo(before);
    Api.Receipt after = Writer.postUntilAcknowledged(author, addresses(7, 5), "after the wipe");
    assertThat(after.firstSeq()).isEqualTo(before.lastSeq() + 1);
    assertEveryoneReads(
        author,
        List.of(
            new Writer.Acknowledged(request, before),
            new Writer.Acknowledged(addresses(7, 5), after)));
  }

  @Test
  void aNodeWithAnOldDiskContinuesItsLogAndLogsARetryOnce() {
    Api author = MESH.node(4);
    var writer = new Writer(author, 8);
    writer.awaitMore(3);
    OldDisk old = MESH.faults().saveDisk(author.name());
    writer.awaitMore(5);
    Api.Receipt forgotten = Writer.postUntilAcknowledged(author, addresses(9, 20), "forgotten");
    MESH.faults().restore(old);
    MESH.cluster().start(List.of(author.name()));
    writer.awaitMore(3);

    assertThat(Writer.postUntilAcknowledged(author, addresses(9, 20), "forgotten"))
        .isEqualTo(forgotten);
    var all = new ArrayList<>(writer.stop());
    all.add(new Writer.Acknowledged(addresses(9, 20), forgotten));
    assertEveryoneReads(author, all);
  }

  @Test
  void theWholeMeshComesBackWithItsLogsAndBlocks() {
    List<String> attackers = addresses(10, 10);
    MESH.nodes().subList(0, 2).forEach(node -> node.attack(attackers, 0.9));
    soonBlockedAt(MESH.nodes(), attackers);
    Api author = MESH.node(5);
    var writer = new Writer(author, 11);
    writer.awaitMore(5);

    MESH.faults().kill(names(MESH.nodes()));
    MESH.restart(MESH.nodes());

    nowAt(MESH.nodes(), node -> assertThat(node.blocks()).containsAll(attackers));
    writer.awaitMore(3);
    assertEveryoneReads(author, writer.stop());
  }

  private static boolean holdsLocally(Api node, Api.Receipt receipt, String prefix) {
    String path =
        "/v1/logs/%s?from=%d&limit=1&local=true".formatted(receipt.reporter(), receipt.firstSeq());
    JsonNode entry = node.get(path).body().path("entries").path(0);
    return entry.path("prefix").asString("").equals(prefix)
        && entry.path("confidence").asDouble() == 0.37;
  }

  /** Every node reads one gap-free log, with each request once, where its receipt says. */
  private static void assertEveryoneReads(Api author, List<Writer.Acknowledged> requests) {
    List<JsonNode> log = author.log(author.id(), false);
    assertThat(log.stream().map(entry -> entry.required("seq").asLong()))
        .containsExactlyElementsOf(LongStream.rangeClosed(1, log.size()).boxed().toList());
    List<String> logged = prefixes(log);
    assertThat(logged).doesNotHaveDuplicates();
    for (Writer.Acknowledged request : requests) {
      Api.Receipt receipt = request.receipt();
      assertThat(logged.subList((int) receipt.firstSeq() - 1, (int) receipt.lastSeq()))
          .isEqualTo(request.prefixes());
    }
    soonAt(MESH.nodes(), node -> assertThat(node.log(author.id(), false)).isEqualTo(log));
  }
}
