package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  /** The first of the order are those whom an author asks, and so those whom liars would take. */
  @ParameterizedTest
  @CsvSource({"7,5", "9,6", "11,7", "17,11", "33,20", "100,60", "256,154", "300,180", "3000,1800"})
  void marksAreCountedExactlyWhoeverGivesThem(int seats, int needed) {
    assertThat(Placement.isMarked(range(0, needed - 1), among(seats))).isFalse();
    assertThat(Placement.isMarked(range(0, needed), among(seats))).isTrue();
    assertThat(Placement.isMarked(range(seats - needed + 1, seats), among(seats))).isFalse();
    assertThat(Placement.isMarked(range(seats - needed, seats), among(seats))).isTrue();
  }

  @Test
  void keysThatDoNotCountMarkNothing() {
    assertThat(Placement.isMarked(range(41, 200), among(100))).isFalse();
  }

  private static IntList among(int seats) {
    return IntArrayList.toList(IntStream.range(0, seats));
  }

  private static IntSet range(int from, int to) {
    return IntOpenHashSet.toSet(IntStream.range(from, to));
  }
}
