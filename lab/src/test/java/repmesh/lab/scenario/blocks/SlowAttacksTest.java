package repmesh.lab.scenario.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.state.Decision;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** Verdicts that come one after another. Of 26 seats at four sites, a block takes six. */
class SlowAttacksTest {
  private static final int SEATS = 26;
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");
  private static final Rules RULES = new Rules(0.21, 60_000, 600_000);

  private final ScriptedMesh mesh = ScriptedMesh.of(SEATS, RULES);
  private final SimulatedMachine observer = mesh.seat(SEATS - 1);

  @BeforeEach
  void start() {
    mesh.members().forEach(SimulatedMachine::start);
    mesh.pass(10_000);
  }

  @Test
  void anAttackOnTwoSensorsAtEachOfThreeSitesIsWatched() {
    for (int seat : List.of(0, 4, 1, 5, 2, 6)) {
      say(new Entry(Kind.ATTACK, PREFIX, Category.SCAN, 10), seat, seat + 1);
      mesh.pass(2_500);
    }

    assertThat(decision().state()).isEqualTo(State.WATCH);
  }

  @Test
  void aLoneVerdictThatConfirmationsContradictIsScored() {
    ScriptedMesh.accuse(mesh.seats(0, 1), PREFIX);
    mesh.pass(1_000);
    say(Entry.confirmation(PREFIX, false), 10, 20);
    mesh.pass(10_000);

    ScriptedMesh.accuse(mesh.seats(1, 4), PREFIX);
    mesh.pass(5_000);

    var reporter = observer.core().directory().get(0);
    assertThat(observer.core().conduct(reporter).wrongLately()).isEqualTo(1);
  }

  @Test
  void accusationsOfABlockedPrefixRenewItsHold() {
    ScriptedMesh.accuse(mesh.seats(0, 6), PREFIX);
    mesh.pass(20_000);
    long firstUntilMillis = observer.core().blocks().getFirst().untilMillis();
    ScriptedMesh.accuse(mesh.seats(6, 12), PREFIX);
    mesh.pass(5_000);

    mesh.pass(RULES.lifeMillis());

    assertThat(observer.core().blocks().getFirst().untilMillis() - firstUntilMillis)
        .isBetween(19_000L, 21_000L);
  }

  @Test
  void clearsThatAreToppedUpInAnInstantDoNotLiftABlockWithNewerAccusations() {
    var clear = new Entry(Kind.CLEAR, PREFIX, Category.OTHER, Entry.CERTAIN);
    ScriptedMesh.accuse(mesh.seats(0, 6), PREFIX);
    mesh.pass(5_000);
    say(clear, 12, 13);
    mesh.pass(5_000);
    ScriptedMesh.accuse(mesh.seats(6, 12), PREFIX);
    mesh.pass(5_000);

    say(clear, 13, 18);

    for (int step = 0; step < 200; step++) {
      mesh.pass(50);
      assertThat(mesh.members()).allMatch(it -> ScriptedMesh.blocks(it, PREFIX));
    }
    assertThat(decision().clear()).isGreaterThan(0.21);
  }

  private void say(Entry entry, int fromSeat, int toSeat) {
    for (SimulatedMachine machine : mesh.seats(fromSeat, toSeat)) {
      machine.ask(node -> node.post(List.of(entry), null, _ -> {}));
    }
  }

  private Decision decision() {
    return observer.core().decide(PREFIX);
  }
}
