package repmesh.node.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.monitor.Surveys.SILENT;
import static repmesh.node.monitor.Surveys.seat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.node.logbook.CapturedLog;

final class ChronicleTest {
  private static final Roll.Seat WELL = seat("a", "ams", 1, 0);

  private final CapturedLog lines = new CapturedLog();
  private final Chronicle chronicle = new Chronicle(lines.logbook(() -> 0));

  @Test
  void aSiteThatFallsSilentIsToldOnceAndSoIsItsReturn() {
    assertThat(note(siteOfEighty(0))).isEmpty();
    assertThat(note(siteOfEighty(SILENT)))
        .containsExactly(
            "WARN no seat is heard at these sites: nyc",
            "WARN these seats have fallen silent: n10, n11, n12, n13, n14 and 75 more");
    assertThat(note(siteOfEighty(SILENT))).isEmpty();
    assertThat(note(siteOfEighty(0))).hasSize(2).allMatch(line -> line.contains("heard again"));
  }

  @Test
  void aSeatThatIsRetiredIsNotSaidToHaveRecovered() {
    assertThat(note(List.of(WELL, seat("liar", "ams", 0.1, 0))))
        .containsExactly("WARN these seats are discredited: liar");
    assertThat(note(List.of(WELL))).isEmpty();
  }

  @Test
  void blocksAreSummedUpOnceAMinuteIfAnyChanged() {
    chronicle.note(Surveys.of(100_000, 1, List.of(WELL)), 1);
    chronicle.note(Surveys.of(130_000, 200_001, List.of(WELL)), 200_001);
    chronicle.note(Surveys.of(160_000, 400_000, List.of(WELL)), 400_001);
    chronicle.note(Surveys.of(300_000, 400_000, List.of(WELL)), 400_001);
    assertThat(lines.take())
        .containsExactly(
            "INFO blocks: 1 began, 0 ended, 1 held",
            "INFO blocks: 400000 began, 1 ended, 400000 held");
  }

  @Test
  void blocksThatAJoiningNodeTakesOverCountAsBegun() {
    chronicle.note(Surveys.of(100_000, 3_703, List.of(WELL)), 3_235);
    assertThat(lines.take()).containsExactly("INFO blocks: 3703 began, 0 ended, 3703 held");
  }

  private List<String> note(List<Roll.Seat> seats) {
    chronicle.note(Surveys.of(0, 0, seats), 0);
    return lines.take();
  }

  private static List<Roll.Seat> siteOfEighty(long silenceMillis) {
    return IntStream.range(10, 90).mapToObj(i -> seat("n" + i, "nyc", 1, silenceMillis)).toList();
  }
}
