package repmesh.core.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

class PassesTest {
  private final TestMesh mesh = TestMesh.ready(10, 1);

  @Test
  void nodesThatGetTheSameVerdictsSealAsOftenButNotTogether() {
    var sealsInEachSecond = new ArrayList<Long>();
    for (int second = 0; second < 65; second++) {
      long before = rounds().stream().mapToLong(it -> it).sum();
      mesh.node(0).post(null, verdict(second));
      mesh.run(1_000);
      sealsInEachSecond.add(rounds().stream().mapToLong(it -> it).sum() - before);
    }

    assertThat(rounds()).allMatch(it -> it == 2 || it == 3);
    assertThat(sealsInEachSecond).allMatch(it -> it <= 3);
  }

  private List<Long> rounds() {
    return mesh.nodes().stream().map(PassesTest::roundsAt).toList();
  }

  private static long roundsAt(TestNode node) {
    return FieldSupport.EXTRACTION
        .fieldValue("sealer", Sealer.class, SmallEvidence.storeOf(node.core()))
        .rounds();
  }

  private static Entry verdict(int host) {
    return new Entry(Kind.ATTACK, Prefix.v4(0x2d000000 + host, 32), Category.SCAN, 80);
  }
}
