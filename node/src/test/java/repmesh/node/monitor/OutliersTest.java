package repmesh.node.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.PackedEntries;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;

class OutliersTest {
  private static final Prefix SHARED = Prefix.parse("198.51.100.0/24");
  private static final Prefix LONE = Prefix.parse("203.0.113.0/24");
  private static final Prefix BLOCKED = Prefix.parse("192.0.2.0/24");

  private boolean othersAgree;
  private final Outliers outliers =
      new Outliers(
          new SplittableRandom(1),
          prefix -> prefix.equals(LONE) && !othersAgree,
          prefix -> prefix.equals(BLOCKED) && !othersAgree);
  private List<Integer> seats = IntStream.range(0, 7).boxed().toList();
  private boolean isWhole = true;
  private long nowMillis;

  @Test
  void aSmearShowsWithinHalfAMinuteAndFades() {
    PackedEntries usual = page(150, 3);
    run(60, seat -> outliers.heard(seat, usual));
    outliers.heard(3, page(5_000, 5_000));
    outliers.heard(3, page(5_000, 5_000));
    run(30, seat -> outliers.heard(seat, usual));

    assertThat(outliers.reasons()).containsOnlyKeys(3);
    assertThat(outliers.reasons().get(3))
        .asString()
        .contains("rate jumped", "no other site", "" + LONE);
    run(3_600, seat -> outliers.heard(seat, usual));
    assertThat(outliers.reasons()).isEmpty();
  }

  @Test
  void aBurstAtAllSeatsIsNoJumpEvenIfOneHasItFirst() {
    run(59, _ -> {});
    outliers.heard(0, page(5_000, 0));
    run(1, _ -> {});
    seats.subList(1, 7).forEach(seat -> outliers.heard(seat, page(5_000, 0)));
    run(60, _ -> assertThat(outliers.reasons()).isEmpty());
  }

  @Test
  void aSeatThatWasOnlyTheFirstIsNoOutlierOnceOthersAgree() {
    run(1, _ -> {});
    outliers.heard(1, page(500, 500));
    for (int i = 0; i < 6; i++) {
      outliers.heard(
          2, PackedEntries.of(List.of(new Entry(Kind.CLEAR, BLOCKED, Category.SCAN, 100))));
    }
    run(29, _ -> {});
    assertThat(outliers.reasons()).containsOnlyKeys(1, 2);
    assertThat(outliers.reasons().get(2)).asString().contains("6 clears of certified blocks");

    othersAgree = true;
    run(10, _ -> {});
    assertThat(outliers.reasons()).isEmpty();
  }

  @Test
  void aNodeThatLacksEvidenceSuspectsNobody() {
    isWhole = false;
    run(60, _ -> {});
    outliers.heard(3, page(5_000, 5_000));
    run(60, _ -> assertThat(outliers.reasons()).isEmpty());
  }

  @Test
  void amongThreeThousandATenthThatSmearsIsFoundAndNobodyElse() {
    seats = IntStream.range(0, 3_000).boxed().toList();
    PackedEntries usual = page(150, 8);
    PackedEntries smear = page(150, 140);
    run(1_200, seat -> outliers.heard(seat, usual));
    assertThat(outliers.reasons()).isEmpty();

    run(600, seat -> outliers.heard(seat, seat % 10 == 0 ? smear : usual));
    assertThat(outliers.reasons().keySet()).hasSize(300).allMatch(seat -> seat % 10 == 0);
  }

  private void run(int seconds, IntConsumer eachSeat) {
    for (int i = 0; i < seconds; i++) {
      seats.forEach(eachSeat::accept);
      nowMillis += 1_000;
      outliers.advance(seats, isWhole, nowMillis);
    }
  }

  private static PackedEntries page(int size, int unshared) {
    return PackedEntries.of(
        IntStream.range(0, size)
            .mapToObj(i -> new Entry(Kind.ATTACK, i < unshared ? LONE : SHARED, Category.SCAN, 90))
            .toList());
  }
}
