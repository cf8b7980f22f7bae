package repmesh.lab.scenario.credibility;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.shareOf;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** Sensors that were fooled together, and put right, go on blocking. Of 16 seats, 3 may lie. */
class FooledFleetTest {
  private static final int SEATS = 16;
  private static final int LIARS = 3;

  private final ScriptedMesh mesh = ScriptedMesh.of(SEATS);
  private int attacks;

  @BeforeEach
  void start() {
    mesh.members().forEach(SimulatedMachine::start);
    mesh.pass(8_000);
  }

  @Test
  void afterOneHonestConfirmationThatTheLiarsEchoed() {
    List<Prefix> bait = prefixes(1, 130);
    accuse(LIARS + 1, SEATS, bait);
    confirmBenign(0, LIARS + 1, bait);

    assertEveryFourSeatsCanBlock(LIARS);
  }

  @Test
  void afterABadRuleThatManyPutRightAndAfterRestartsAndALostDisk() {
    for (int minute = 0; minute < 3; minute++) {
      List<Prefix> innocent = prefixes(1 + minute, 50);
      accuse(0, 10, innocent);
      confirmBenign(8, SEATS, innocent);
      mesh.pass(50_000);
    }
    assertEveryFourSeatsCanBlock(0);

    mesh.pass(12 * 60_000);
    mesh.seat(0).kill();
    mesh.seat(0).disk().damage(1);
    for (SimulatedMachine machine : mesh.members()) {
      if (machine.isUp()) {
        machine.kill();
      }
      machine.start();
      mesh.pass(8_000);
    }
    assertEveryFourSeatsCanBlock(0);
  }

  /** Each sensor sees its own part of the spoofing, so their debts differ. */
  @Test
  void afterSpoofingOnlyTheMostFooledLoseWeight() {
    List<Prefix> spoofed = prefixes(1, 96);
    for (int seat = 0; seat < SEATS; seat++) {
      accuse(seat, seat + 1, spoofed.subList(0, 96 - 5 * seat));
    }
    confirmBenign(8, SEATS, spoofed);

    assertEveryFourSeatsCanBlock(LIARS);
  }

  /** Their logs are those of three liars. */
  @Test
  void baitThatIsAimedAtAFewHonestSeatsSinksThem() {
    mesh.catchLying(mesh.seats(0, LIARS), mesh.seats(8, SEATS));

    assertThat(mesh.members()).allMatch(judge -> shareOf(mesh.seats(0, LIARS), judge) < 0.01);
    assertEveryFourSeatsCanBlock(LIARS);
  }

  /** Their logs are those of four seats that were fooled. */
  @Test
  void liesThatAFooledSeatSharesCostNothing() {
    mesh.catchLying(mesh.seats(0, LIARS + 1), mesh.seats(8, SEATS));

    assertThat(mesh.members())
        .allMatch(judge -> shareOf(mesh.seats(0, LIARS), judge) == 3.0 / SEATS);
  }

  /** Four seats at 0.9 are 22.5%, so each is needed at nearly its whole weight. */
  private void assertEveryFourSeatsCanBlock(int firstSeat) {
    List<Prefix> attackers = prefixes(100 + attacks++, SEATS - 3 - firstSeat);
    for (int i = 0; i < attackers.size(); i++) {
      accuse(firstSeat + i, firstSeat + i + 4, attackers.subList(i, i + 1));
    }
    mesh.pass(8_000);
    for (SimulatedMachine machine : mesh.members()) {
      assertThat(attackers)
          .as("at %s", machine)
          .allMatch(attacker -> machine.core().decide(attacker).state() == State.BLOCK);
    }
  }

  private void accuse(int fromSeat, int toSeat, List<Prefix> prefixes) {
    post(
        fromSeat,
        toSeat,
        prefixes.stream().map(each -> new Entry(Kind.ATTACK, each, Category.SCAN, 90)).toList());
  }

  private void confirmBenign(int fromSeat, int toSeat, List<Prefix> prefixes) {
    post(fromSeat, toSeat, prefixes.stream().map(each -> Entry.confirmation(each, false)).toList());
    mesh.pass(8_000);
  }

  private void post(int fromSeat, int toSeat, List<Entry> entries) {
    for (int seat = fromSeat; seat < toSeat; seat++) {
      mesh.seat(seat).ask(node -> node.post(entries, null, _ -> {}));
    }
    mesh.pass(2_000);
  }

  private static List<Prefix> prefixes(int group, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> Prefix.parse("10.%d.%d.0/24".formatted(group, i)))
        .toList();
  }
}
