package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Mesh.names;
import static repmesh.cli.Mesh.nowAt;
import static repmesh.cli.Mesh.soonAt;
import static repmesh.cli.Mesh.soonBlockedAt;
import static repmesh.cli.Run.repmesh;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Layout;

/** The guide's steps for freeing a wrongly blocked partner across the fleet. */
class FreeAPartnerIT {
  @RegisterExtension
  static final Mesh MESH =
      new Mesh(
          Layout.uneven(5, 3)
              .with("enforce.list.mode", "enforce")
              .with("allowlist", "192.0.2.0/24"));

  private static final String BLOCKED = "198.51.100.0/24";

  /** The command waits only for a wide majority. The guide gives the rest this long. */
  private static final Duration SPREAD = Duration.ofSeconds(2);

  private static final String PARTNER = "198.51.100.0/25";
  private static final String REST = "198.51.100.128/25";

  @Test
  void oneCommandFreesAPartnerEverywhereAndItSticks() {
    Path dir = MESH.cluster().dir();

    List<Api> down = List.of(MESH.node(4));
    accuse();
    soonBlockedAt(MESH.nodes(), List.of(BLOCKED));
    soonAt(MESH.nodes(), node -> assertThat(listOf(node)).hasContent(BLOCKED));

    MESH.faults().kill(names(down));
    repmesh("policy", "allow", PARTNER, "--note", "ticket 7", "--cluster", dir).succeeds();
    Mesh.within(SPREAD)
        .untilAsserted(() ->
            nowAt(MESH.nodesBut(down), node -> assertThat(node.blocks()).containsExactly(REST)));

    MESH.restart(down);

    soonAt(MESH.nodes(), node -> assertThat(listOf(node)).hasContent(REST));

    MESH.faults().kill(names(down));
    MESH.restart(down);
    accuse();
    nowAt(MESH.nodes(), node -> assertThat(node.state(PARTNER)).isEqualTo("allowed"));
    nowAt(MESH.nodes(), node -> assertThat(listOf(node)).hasContent(REST));
    assertThat(repmesh("policy", "list", "--cluster", dir).succeeds().out())
        .contains(PARTNER, "ticket 7");

    for (String name : List.of("sensor-2", "sensor-3")) {
      repmesh("confirm", BLOCKED, "--outcome", "benign", "--cluster", dir, "--node", name)
          .succeeds();
    }
    soonAt(MESH.nodes(), node -> assertThat(node.blocks()).isEmpty());
    repmesh("policy", "remove", PARTNER, "--cluster", dir).succeeds();
    Mesh.within(SPREAD)
        .untilAsserted(
            () -> nowAt(MESH.nodes(), node -> assertThat(node.state(PARTNER)).isEqualTo("none")));
    nowAt(MESH.nodes(), node -> assertThat(node.blocks()).isEmpty());
  }

  @Test
  void aMistakeGetsOneLineThatSaysWhatToDo() {
    Path dir = MESH.cluster().dir();
    repmesh("allow", "add", "198.51.100.7/24", "--cluster", dir).failsWith(2, "host bits");
    repmesh("allow", "remove", "10.0.0.0/8", "--cluster", dir).failsWith(1, "not on the allowlist");
    repmesh("allow", "remove", "192.0.2.0/24", "--cluster", dir).failsWith(1, "config", "restart");
  }

  /** Too weak for a local decision, which would hide a lift. */
  private static void accuse() {
    MESH.nodes().subList(0, 2).forEach(node -> node.attack(List.of(BLOCKED), 0.7));
  }

  private static Path listOf(Api node) {
    return MESH.cluster().member(node.name()).data().resolve("blocklist.txt");
  }
}
