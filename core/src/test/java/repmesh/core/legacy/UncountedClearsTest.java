package repmesh.core.legacy;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.legacy.OldMesh.MINUTE_MILLIS;
import static repmesh.core.legacy.OldMesh.STOP_MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.Attacks;

/** The mesh stops after clears are acknowledged, and before any disk has saved their lift. */
class UncountedClearsTest {
  private static final Prefix TARGET = Prefix.parse("198.51.100.0/24");

  @ParameterizedTest
  @CsvSource({"7, 2, false", "7, 2, true", "10, 3, false", "14, 3, false", "30, 7, true"})
  void aQuorumOfThemLiftsTheBlock(int seats, int clears, boolean merges) {
    OldMesh old = blocked(seats);
    say(old, 0, Kind.CLEAR, 5 * MINUTE_MILLIS);
    IntStream.range(1, clears).forEach(seat -> say(old, seat, Kind.CLEAR, 1_000));
    if (merges) {
      old.mergeHeads(_ -> true);
    }

    assertThat(statesAfterAStart(old)).doesNotContain(State.BLOCK, State.LOCAL);
  }

  @Test
  void notIfTheyAreTooFew() {
    OldMesh old = blocked(10);
    IntStream.range(0, 2).forEach(seat -> say(old, seat, Kind.CLEAR, 1_000, 2_000, 3_000));

    assertThat(statesAfterAStart(old)).containsOnly(State.BLOCK);
  }

  @Test
  void norIfTheyAreOverALifeApart() {
    OldMesh old = blocked(7);
    say(old, 0, Kind.CLEAR, 10 * MINUTE_MILLIS + 1_000);
    say(old, 1, Kind.CLEAR, 1_000);

    assertThat(statesAfterAStart(old)).containsOnly(State.BLOCK);
  }

  @Test
  void norIfOneIsASunkSeats() {
    OldMesh old = blocked(7);
    IntStream.range(0, 7).forEach(node -> old.saveDebt(node, 0, 100));
    IntStream.range(0, 2).forEach(seat -> say(old, seat, Kind.CLEAR, 1_000));

    assertThat(statesAfterAStart(old)).containsOnly(State.BLOCK);
  }

  @Test
  void norIfAQuorumOfAccusationsIsNewer() {
    OldMesh old = blocked(7);
    IntStream.range(0, 2).forEach(seat -> say(old, seat, Kind.CLEAR, 2_000));
    IntStream.range(2, 4).forEach(seat -> say(old, seat, Kind.ATTACK, 1_000));
    old.mergeHeads(_ -> true);

    assertThat(statesAfterAStart(old)).containsOnly(State.BLOCK);
  }

  private static OldMesh blocked(int seats) {
    var old = new OldMesh(seats, 1);
    var block = new LegacyQuorums(TARGET, STOP_MILLIS - 30 * MINUTE_MILLIS, 0);
    IntStream.range(0, seats).forEach(node -> old.saveQuorums(node, List.of(block)));
    return old;
  }

  /** Writes the seat's whole log, with a verdict at each of those times before the stop. */
  private static void say(OldMesh old, int seat, Kind kind, long... agesMillis) {
    var log = new ArrayList<LegacyPage>();
    List<Entry> verdict = List.of(new Entry(kind, TARGET, Category.OTHER, Entry.CERTAIN));
    for (int i = agesMillis.length - 1; i >= 0; i--) {
      LegacyPage last = log.isEmpty() ? null : log.getLast();
      log.add(old.after(seat, last, STOP_MILLIS - agesMillis[i], verdict));
    }
    // More than the merged heads have of any log.
    for (int i = 10; i > 0; i--) {
      log.add(old.after(seat, log.getLast(), STOP_MILLIS - i, List.of()));
    }
    old.store(log);
  }

  private static List<State> statesAfterAStart(OldMesh old) {
    old.start(_ -> true);
    old.mesh.awaitAll(20_000, Attacks::isFresh);
    return old.mesh.running().stream().map(node -> node.stateOf(TARGET)).toList();
  }
}
