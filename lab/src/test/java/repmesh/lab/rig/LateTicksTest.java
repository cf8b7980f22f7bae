package repmesh.lab.rig;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.bench.recording.Recording.Fate;
import repmesh.lab.bench.recording.Recording.Setback;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Label;

class LateTicksTest {
  @Test
  void onlyWhatASeatTookOverThreeSecondsLateCountsFromWhenItWasTaken() {
    var late = new LateTicks();
    late.note(0, 3_000);
    late.note(4_000, 20_000);
    late.note(21_000, 21_005);
    List<Event> logged =
        List.of(
            event(1_000, Kind.ATTACK),
            event(4_000, Kind.ATTACK),
            event(5_000, Kind.CONFIRM_ATTACK),
            event(16_000, Kind.CLEAR),
            event(17_000, Kind.ATTACK),
            event(21_000, Kind.ATTACK));

    assertThat(late.setbacks(logged.iterator()))
        .containsExactlyInAnyOrder(
            new Setback(7, true, 1, 2, Fate.ACKNOWLEDGED, 20_000),
            new Setback(7, false, 0, 1, Fate.ACKNOWLEDGED, 20_000));
  }

  @Test
  void aFeedThatHasNothingReadyIsLate() {
    var next = new CompletableFuture<Event>();
    try (var feed =
        new TracePrefetch(Stream.generate(next::join).iterator(), _ -> {}, new RigHealth())) {
      assertThat(feed.takeUntil(20_000, (_, _) -> {})).isEqualTo(20_000);
    } finally {
      next.complete(event(0, Kind.ATTACK));
    }
  }

  private static Event event(long atMillis, Kind kind) {
    var entry = new Entry(kind, Prefix.parse("198.51.100.0/24"), Category.SCAN, Entry.CERTAIN);
    return new Event(atMillis, 7, entry, Label.SLOW);
  }
}
