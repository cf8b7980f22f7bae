package repmesh.node.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.monitor.Surveys.SILENT;
import static repmesh.node.monitor.Surveys.seat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class SurveyTest {
  private final Survey survey =
      Surveys.of(
          0,
          0,
          List.of(
              seat("a", "ams", 1, 100),
              seat("b", "ams", 0.125, 200),
              seat("c", "nyc", 0.5, SILENT),
              seat("d", "nyc", 1, Long.MAX_VALUE)));

  @Test
  void onlySeatsThatAreHeardAreCountedOnForAQuorumEachByItsCredibility() {
    assertThat(survey.all().heard()).isEqualTo(2);
    assertThat(survey.all().heardCredibility()).isEqualTo((1 + 0.125) / 4);
  }

  @Test
  void theAgeOfNewsIsOneThatMoreThanHalfTheSeatsMeet() {
    assertThat(survey.all().newsAgeMillis()).isEqualTo(SILENT);
    assertThat(survey.sites().values())
        .map(Group::newsAgeMillis)
        .containsExactly(200L, Long.MAX_VALUE);
  }

  @Test
  void aSiteHasTheMeanAndTheLowestOfItsOwnSeats() {
    assertThat(survey.sites().values()).map(Group::credibility).containsExactly(0.5625, 0.75);
    assertThat(survey.sites().values()).map(Group::lowest).containsExactly(0.125, 0.5);
  }
}
