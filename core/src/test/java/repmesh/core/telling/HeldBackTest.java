package repmesh.core.telling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.telling.HeldBack.Accusation;

class HeldBackTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long LIFE_MILLIS = 600_000;

  private final HeldBack heldBack = new HeldBack(LIFE_MILLIS, new Salt(1));

  @Test
  void itKeepsWhatNoOtherAccusationOutlivesAndOutweighs() {
    var random = new SplittableRandom(1);
    List<Prefix> prefixes =
        IntStream.range(1, 10_000)
            .mapToObj(i ->
                i % 2 == 0
                    ? Prefix.v4(i << 8, 32)
                    : new Prefix(true, (long) (i + 1) << 40, i % 3, i % 3 == 0 ? 32 : 128))
            .toList();
    List<List<Accusation>> plain =
        prefixes.stream().<List<Accusation>>map(_ -> new ArrayList<>()).toList();
    for (int step = 0; step < 100_000; step++) {
      int which = random.nextInt(prefixes.size());
      List<Accusation> all = plain.get(which);
      if (random.nextInt(10) == 0) {
        heldBack.remove(prefixes.get(which));
        all.clear();
      } else {
        var added =
            new Accusation(
                prefixes.get(which), random.nextInt(101), START_MILLIS + random.nextInt(500_000));
        heldBack.add(added);
        all.add(added);
      }

      assertThat(heldBack.of(prefixes.get(which)))
          .containsExactlyInAnyOrderElementsOf(
              all.stream().filter(one -> !isCovered(one, all)).distinct().toList());
    }
  }

  @Test
  void aVisitLeavesOutWhatHasExpired() {
    var live = new Accusation(Prefix.parse("192.0.2.0/24"), 0, START_MILLIS + 1);
    heldBack.add(new Accusation(Prefix.parse("198.51.100.0/24"), 80, START_MILLIS));
    heldBack.add(live);

    var visited = new ArrayList<Accusation>();
    for (int bucket = 0; bucket < HeldBack.BUCKETS; bucket++) {
      heldBack.visit(bucket, START_MILLIS + LIFE_MILLIS, visited::add);
    }

    assertThat(visited).containsExactly(live);
  }

  private static boolean isCovered(Accusation one, List<Accusation> all) {
    return all.stream()
        .anyMatch(other ->
            !other.equals(one)
                && other.confidence() >= one.confidence()
                && other.stampMillis() >= one.stampMillis());
  }
}
