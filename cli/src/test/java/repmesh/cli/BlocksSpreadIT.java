package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Mesh.addresses;
import static repmesh.cli.Mesh.names;
import static repmesh.cli.Mesh.nowAt;
import static repmesh.cli.Mesh.soonAt;
import static repmesh.cli.Mesh.soonBlockedAt;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Layout;
import repmesh.node.config.RosterFile;

/**
 * Promise 2: within 10 s every connected honest node sees a block. The mesh is just large enough to
 * have cells in which one node relays to another. Five of its 19 seats block at 0.9, and four do
 * not.
 */
class BlocksSpreadIT {
  @RegisterExtension
  static final Mesh MESH = new Mesh(Layout.uneven(19, 4).with("allowlist", "['203.0.113.0/25']"));

  @Test
  void theDecidingVerdictBlocksEverywhere() {
    List<String> attackers = List.of("198.51.100.0/24", "2001:db8:1::/48", "2001:db8:2::7/128");
    List<Api> accusers = accusers();
    accusers.subList(0, 4).forEach(node -> node.attack(attackers, 0.9));
    for (String attacker : attackers) {
      soonAt(MESH.nodesBut(accusers), node -> assertThat(node.state(attacker)).isEqualTo("watch"));
      soonAt(accusers.subList(0, 4), node -> assertThat(node.state(attacker)).isEqualTo("local"));
    }

    accusers.getLast().attack(attackers, 0.9);
    soonBlockedAt(MESH.nodes(), attackers);
    nowAt(MESH.nodes(), node -> assertThat(node.state("198.51.100.0/25")).isEqualTo("none"));
  }

  @Test
  void aQuorumOfClearsLiftsABlockEverywhere() {
    List<String> reformed = List.of("192.0.2.0/24");
    accusers().forEach(node -> node.attack(reformed, 0.9));
    soonBlockedAt(MESH.nodes(), reformed);

    MESH.nodesBut(accusers()).subList(0, 5).forEach(node -> node.clear(reformed, 1));
    soonAt(MESH.nodes(), node -> assertThat(node.blocks()).doesNotContainAnyElementsOf(reformed));
  }

  @Test
  void theAllowlistOverridesAQuorumAndIsSubtractedFromWiderBlocks() {
    accusers().forEach(node -> node.attack(List.of("203.0.113.7/32", "203.0.113.0/24"), 0.9));

    soonBlockedAt(MESH.nodes(), List.of("203.0.113.128/25"));
    nowAt(
        MESH.nodes(),
        node -> {
          assertThat(node.state("203.0.113.7/32")).isEqualTo("allowed");
          assertThat(node.blocks()).doesNotContain("203.0.113.7/32", "203.0.113.0/24");
        });
  }

  @Test
  void newsGoesAroundADeadWitness() {
    Api witness = MESH.node(busiestWitness());
    MESH.faults().kill(names(List.of(witness)));
    assertBlocksWithout(witness, addresses(1, 100));
  }

  /** Its links stay open, so only its silence gives it away. */
  @Test
  void newsGoesAroundAFrozenWitness() {
    Api witness = MESH.node(busiestWitness());
    MESH.faults().pause(names(List.of(witness)));
    assertBlocksWithout(witness, addresses(2, 100));

    MESH.faults().resume(names(List.of(witness)));
    soonBlockedAt(List.of(witness), addresses(2, 100));
  }

  /** The accusers are logs that the witness relays, and the block needs every one of them. */
  private static void assertBlocksWithout(Api witness, List<String> attackers) {
    List<Integer> relayed = logsRelayedBy(names(MESH.nodes()).indexOf(witness.name()));
    assertThat(relayed).hasSizeGreaterThanOrEqualTo(5);
    relayed.subList(0, 5).forEach(log -> MESH.node(log).attack(attackers, 0.9));
    soonBlockedAt(MESH.nodesBut(List.of(witness)), attackers);
  }

  /** One node of each site first. */
  private static List<Api> accusers() {
    List<Api> nodes = MESH.nodes();
    List<Api> firsts =
        IntStream.range(0, 4)
            .mapToObj(site -> MESH.cluster().namesAt("site-" + site).getFirst())
            .map(MESH.cluster()::api)
            .toList();
    return Stream.concat(firsts.stream(), Stream.of(nodes.getLast())).toList();
  }

  private static int busiestWitness() {
    return IntStream.range(0, MESH.nodes().size())
        .boxed()
        .max(Comparator.comparingInt(node -> logsRelayedBy(node).size()))
        .orElseThrow();
  }

  private static List<Integer> logsRelayedBy(int node) {
    var directory = new Directory(RosterFile.read(MESH.cluster().folder().roster()).roster());
    Cells cells = directory.cells();
    int cell = cells.cellOf(directory.get(node));
    return IntStream.range(0, directory.roster().seatCount())
        .filter(log -> cells.members(cell).size() > 1 && !cells.members(cell).contains(log))
        .filter(log -> cells.witness(cell, log) == node)
        .boxed()
        .toList();
  }
}
