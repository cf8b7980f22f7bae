package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import repmesh.core.membership.LogQuorums;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Roster;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;

class RecoveryQuorumTest {
  @Test
  void aLargeMeshIsCountedExactlyToo() {
    Roster roster = roster(3_000);

    assertThat(shortfall(roster, seat -> seat <= 1_800)).isNull();
    assertThat(shortfall(roster, seat -> seat <= 1_799)).contains("waits for sensor-1800");
  }

  private static @Nullable String shortfall(Roster roster, IntPredicate answered) {
    return RecoveryQuorum.shortfall(roster, 0, LogQuorums.of(roster).toEnd(), answered);
  }

  private static Roster roster(int seats) {
    var charter = new Charter("test", List.of(FakeSigner.numbered(-1).key()), 1);
    return Roster.found(charter, IntStream.range(0, seats).mapToObj(TestMesh::applicant).toList());
  }
}
