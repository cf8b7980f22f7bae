package repmesh.node.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.monitor.Surveys.seat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import repmesh.node.monitor.History.Point;
import repmesh.node.monitor.History.Span;

final class HistoryTest {
  private static final List<Roll.Seat> ONE = List.of(seat("a", "ams", 1, 0));

  private final History history = new History();

  @Test
  void afterDaysEachSpanCoversItsLengthInFewPointsAndEndsWithTheLatest() {
    long endMillis = Duration.ofDays(2).toMillis();
    for (long millis = 0; millis <= endMillis; millis += 2_000) {
      history.add(Surveys.of(millis, 0, ONE));
    }
    Map.of(Span.MINUTES, 600_000L, Span.HOUR, 3_600_000L, Span.DAY, 86_400_000L)
        .forEach((span, lengthMillis) -> {
          List<Point> points = history.points(span);
          assertThat(points).hasSize(History.POINTS_PER_SPAN);
          assertThat(points.getLast().atMillis()).isEqualTo(endMillis);
          assertThat(endMillis - points.getFirst().atMillis())
              .isBetween(lengthMillis * 99 / 100, lengthMillis);
        });
  }

  @Test
  void aClockThatIsSetBackLeavesThePointsInOrder() {
    List.of(0L, 10_000L, 20_000L, 30_000L, 15_000L)
        .forEach(millis -> history.add(Surveys.of(millis, 0, ONE)));
    assertThat(history.points(Span.MINUTES))
        .map(Point::atMillis)
        .containsExactly(0L, 10_000L, 15_000L);
  }

  @Test
  void ofVeryManySitesTheLargestAreKept() {
    var seats = new ArrayList<>(List.of(seat("x", "zurich", 1, 0), seat("y", "zurich", 0.5, 0)));
    for (int i = 0; i < 3_000; i++) {
      seats.add(seat("seat-" + i, "site-" + i, 1, 0));
    }
    history.add(Surveys.of(0, 0, seats));
    Point point = history.points(Span.DAY).getFirst();
    assertThat(point.sites()).hasSize(History.MOST_SITES).startsWith("zurich");
    assertThat(List.of(point.mean(0), point.lowest(0))).containsExactly(0.75, 0.5);
  }
}
