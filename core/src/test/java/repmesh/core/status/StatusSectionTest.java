package repmesh.core.status;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.Sections;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

class StatusSectionTest {
  private static final HostHealth HEALTH =
      new HostHealth("0.1.0", true, 2, 1, 0, new HostHealth.SensorAges(3, 40));

  @Test
  void aHealthyNodeSpendsEighteenBytesOnIt() {
    var said = new StatusSection(Condition.FRESH, true, 2_300, HEALTH, false);
    assertThat(sections(said).bytes()).hasSize(18);
    assertThat(StatusSection.in(sections(said))).isEqualTo(said);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1\u001b[2J", "1\n2", "\u202e1", "123456789012345678901234567890123"})
  void aVersionThatCouldSteerATerminalVoidsIt(String version) {
    var said =
        new StatusSection(
            Condition.FRESH, true, 0, new HostHealth(version, true, 0, 0, 0, null), false);
    assertThat(StatusSection.in(sections(said))).isNull();
  }

  @Test
  void itReachesEveryNodeAndFollowsTheCondition() {
    var mesh = new TestMesh(6, 1, Rules.DEFAULT);
    mesh.node(0).core().report(HEALTH);
    mesh.awaitAll(20_000, node -> hears(node, Condition.FRESH));

    mesh.cut(seat -> seat < 2);
    mesh.await(12_000, () -> hears(mesh.node(1), Condition.STALE));
  }

  private static boolean hears(TestNode node, Condition condition) {
    StatusSection said = StatusSection.in(node.core().sectionsOf(0));
    return said != null && said.condition() == condition && said.host().equals(HEALTH);
  }

  private static Sections sections(StatusSection said) {
    return Sections.NONE.with(Sections.Tag.STATUS, said.toBytes());
  }
}
