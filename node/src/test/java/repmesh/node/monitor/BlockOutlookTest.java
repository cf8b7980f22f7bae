package repmesh.node.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class BlockOutlookTest {
  private final Roll.Seat writing = Surveys.seat("a", "ams", 1, 0);
  private final Roll.Seat dead = Surveys.seat("b", "ams", 1, Surveys.SILENT);
  private final Roll.Seat readOnly = new Roll.Seat(dead.standing(), Surveys.SILENT, true);

  @Test
  void aSeatThatCannotWriteCountsTowardTheMajorityButNotTowardABlock() {
    assertThat(BlockOutlook.warning(List.of(writing, dead, dead), 0.21)).isPresent();
    assertThat(BlockOutlook.warning(List.of(writing, readOnly, dead), 0.21)).isEmpty();
    assertThat(BlockOutlook.warning(List.of(readOnly, readOnly, dead), 0.21)).isPresent();
  }
}
