package repmesh.core.certification;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each node reaches only its two neighbours, so all are connected through honest nodes. */
class RingTest {
  @ParameterizedTest
  @ValueSource(ints = {4, 7, 11, 14})
  void aBlockIsCertifiedAndAllStayFresh(int seats) {
    var story = new Story(seats, 1);
    story.mesh.connect((one, other) -> (one + 1) % seats == other || (other + 1) % seats == one);
    story.mesh.run(12_000);

    story.block(0, 3);

    story.always(30_000, Story::isFresh);
  }
}
