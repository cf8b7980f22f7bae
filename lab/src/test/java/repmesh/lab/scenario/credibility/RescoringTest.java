package repmesh.lab.scenario.credibility;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.ScriptedMesh.post;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** After an outage of all 8 seats, seat 0 must weigh what it would have weighed without one. */
class RescoringTest {
  private static final Prefix ACCUSED = Prefix.parse("198.51.100.0/24");
  private static final long MINUTE_MILLIS = 60_000;

  private final ScriptedMesh mesh = ScriptedMesh.started(8);
  private final List<SimulatedMachine> all = mesh.seats(0, 8);

  /** A minute begins between the first four seats' verdicts and those of seat 0. */
  @Test
  void aMistakeThatFiveSharedStaysExcused() {
    passUntilSecond(56);
    accuse(mesh.seats(1, 5), 0, 120);
    passUntilSecond(3);
    accuse(mesh.seats(0, 1), 0, 120);
    mesh.pass(3_000);
    for (int i = 0; i < 3; i++) {
      confirmBenign(mesh.seats(5 + i, 6 + i), 40 * i, 40 * i + 40);
    }

    assertThatAnOutageTwelveMinutesLaterCostsSeatZeroNothing();
  }

  /**
   * One begins after another seat's errors, which made seat 0 one debtor more than can be liars.
   */
  @Test
  void soDoesADebtThatWasWrittenOff() {
    passUntilSecond(40);
    accuse(mesh.seats(2, 3), 0, 20);
    mesh.pass(3_000);
    confirmBenign(mesh.seats(5, 8), 0, 20);
    passUntilSecond(3);
    accuse(mesh.seats(0, 1), 20, 38);
    mesh.pass(3_000);
    confirmBenign(mesh.seats(5, 8), 20, 38);

    assertThatAnOutageTwelveMinutesLaterCostsSeatZeroNothing();
  }

  /** All crash before they have heard the confirmations that complete the quorum. */
  @Test
  void aLiarThatABareQuorumCaughtIsSunk() {
    accuse(mesh.seats(0, 1), 0, 100);
    mesh.pass(3_000);
    confirmBenign(mesh.seats(6, 7), 0, 100);
    mesh.pass(2_000);
    List<Outcome> answers = confirmBenign(mesh.seats(7, 8), 0, 100);
    mesh.await(() -> !answers.isEmpty(), 1_000);
    assertThat(answers.getFirst()).as("set-up").isInstanceOf(Outcome.Acknowledged.class);

    restartAllAfter(15 * MINUTE_MILLIS);
    post(mesh.seats(0, 2), Kind.ATTACK, ACCUSED, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(listing(all, ACCUSED)).isEmpty();
    assertThat(credibilitiesOfSeatZero()).allMatch(it -> it < 0.1);
  }

  private void assertThatAnOutageTwelveMinutesLaterCostsSeatZeroNothing() {
    mesh.pass(12 * MINUTE_MILLIS + 15_000);
    assertThat(credibilitiesOfSeatZero()).as("set-up").containsOnly(1.0);

    restartAllAfter(40_000);
    post(mesh.seats(0, 2), Kind.ATTACK, ACCUSED, 100);
    mesh.pass(PROMISED_MILLIS);

    assertThat(credibilitiesOfSeatZero()).containsOnly(1.0);
    assertThat(blocking(all, ACCUSED)).isEqualTo(all);
  }

  private void restartAllAfter(long outageMillis) {
    all.forEach(SimulatedMachine::kill);
    mesh.pass(outageMillis);
    all.forEach(SimulatedMachine::start);
    mesh.pass(2 * PROMISED_MILLIS);
  }

  private void passUntilSecond(int second) {
    mesh.pass(Math.floorMod(second * 1_000L - mesh.world().nowMillis(), MINUTE_MILLIS));
  }

  private List<Double> credibilitiesOfSeatZero() {
    return all.stream().map(it -> it.core().standings().getFirst().credibility()).toList();
  }

  private static void accuse(List<SimulatedMachine> seats, int from, int to) {
    post(
        seats,
        prefixes(from, to).stream()
            .map(it -> new Entry(Kind.ATTACK, it, Category.SCAN, 100))
            .toList());
  }

  private static List<Outcome> confirmBenign(List<SimulatedMachine> seats, int from, int to) {
    return post(
        seats, prefixes(from, to).stream().map(it -> Entry.confirmation(it, false)).toList());
  }

  private static List<Prefix> prefixes(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> Prefix.parse("198.18." + i + ".0/24")).toList();
  }
}
