package repmesh.core.replication.finality;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Roster;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;

class FinalQuorumTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7, 10, 11, 16, 21, 40, 100, 3_000})
  void itSharesAnHonestSeatWithAnotherAndWithThoseThatAcknowledgedAndNeedsNoLiar(int seats) {
    var charter = new Charter("test", List.of(FakeSigner.numbered(-1).key()), 1);
    Roster roster =
        Roster.found(charter, IntStream.range(0, seats).mapToObj(TestMesh::applicant).toList());
    int liars = roster.liarsAtMost();
    for (int author = 0; author <= 1; author++) {
      var kind = author == 1 ? FinalQuorum.Author.SEATED : FinalQuorum.Author.UNSEATED;
      int others = seats - author;

      FinalQuorum quorums = FinalQuorum.of(roster, kind);
      int quorum = quorums.toBeFinal();
      int acknowledged = Quorums.acknowledging(seats);
      assertThat(2 * quorum - others).isGreaterThan(liars);
      assertThat(quorum + acknowledged - author - others).isGreaterThan(liars - author);
      assertThat(quorum + quorums.toLearn() - others).isGreaterThan(liars);
      assertThat(quorum).isLessThanOrEqualTo(others - liars);
      assertThat(quorums.toLearn()).isLessThanOrEqualTo(Quorums.wide(roster));
    }
    int ofForker = FinalQuorum.of(roster, FinalQuorum.Author.SEATED_AND_FORKED).toBeFinal();
    assertThat(2 * ofForker - (seats - 1)).isGreaterThan(Math.max(0, liars - 1));
  }
}
