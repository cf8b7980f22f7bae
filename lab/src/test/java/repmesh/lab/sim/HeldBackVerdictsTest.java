package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.Decision;
import repmesh.core.decision.State;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Physics;
import repmesh.lab.sim.world.Trace;
import repmesh.lab.sim.world.World;

/** The 26 seats at four sites are one cell, in which four accusers are 12%. A block takes six. */
class HeldBackVerdictsTest {
  private static final int SEATS = 26;
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");
  private static final Rules RULES =
      new Rules(0.21, 60_000, 600_000, Profile.scaledDown(SEATS, 1, 1));

  private final RunningMesh mesh =
      new RunningMesh(
          new World(
              IntStream.range(0, SEATS).map(seat -> seat % 4).boxed().toList(),
              RULES,
              new Physics(60, 5, 5, 50, false),
              new SplittableRandom(1),
              Trace.NONE));
  private final Machine observer = mesh.machine(SEATS - 1);

  @BeforeEach
  void start() {
    mesh.world().members().forEach(Machine::start);
    mesh.runFor(10_000);
  }

  @Test
  void anAttackOnTwoSensorsAtEachOfThreeSitesIsWatched() {
    for (int seat : List.of(0, 4, 1, 5, 2, 6)) {
      say(new Entry(Kind.ATTACK, PREFIX, Category.SCAN, 10), seat, seat + 1);
      mesh.runFor(2_500);
    }

    assertThat(decision().state()).isEqualTo(State.WATCH);
  }

  @Test
  void aVerdictThatIsToldAfterTheConfirmationsThatContradictItIsScored() {
    RunningMesh.accuse(mesh.machines(0, 1), PREFIX);
    mesh.runFor(1_000);
    say(Entry.confirmation(PREFIX, false), 10, 20);
    mesh.runFor(10_000);
    assertThat(decision().support()).as("it is untold").isZero();

    RunningMesh.accuse(mesh.machines(1, 4), PREFIX);
    mesh.runFor(5_000);

    var reporter = observer.node().directory().get(0);
    assertThat(observer.node().conduct(reporter).wrongLately()).isEqualTo(1);
  }

  @Test
  void accusationsThatWereNotToldWhileThePrefixWasBlockedRenewItsHold() {
    RunningMesh.accuse(mesh.machines(0, 6), PREFIX);
    mesh.runFor(20_000);
    long firstUntilMillis = observer.node().blocks().getFirst().untilMillis();
    RunningMesh.accuse(mesh.machines(6, 12), PREFIX);
    mesh.runFor(5_000);
    assertThat(decision().support()).as("they are untold").isLessThan(0.24);

    mesh.runFor(RULES.lifeMillis());

    assertThat(observer.node().blocks().getFirst().untilMillis() - firstUntilMillis)
        .isBetween(19_000L, 21_000L);
  }

  @Test
  void clearsThatAreToppedUpInAnInstantDoNotLiftABlockWithNewerAccusationsUntold() {
    var clear = new Entry(Kind.CLEAR, PREFIX, Category.OTHER, Entry.CERTAIN);
    RunningMesh.accuse(mesh.machines(0, 6), PREFIX);
    mesh.runFor(5_000);
    say(clear, 12, 13);
    mesh.runFor(5_000);
    RunningMesh.accuse(mesh.machines(6, 12), PREFIX);
    mesh.runFor(5_000);
    assertThat(decision().support()).as("they are untold").isLessThan(0.24);

    say(clear, 13, 18);

    for (int step = 0; step < 200; step++) {
      mesh.runFor(50);
      assertThat(mesh.world().members()).allMatch(it -> RunningMesh.blocks(it, PREFIX));
    }
    assertThat(decision().clear()).isGreaterThan(0.21);
  }

  private void say(Entry entry, int fromSeat, int toSeat) {
    for (Machine machine : mesh.machines(fromSeat, toSeat)) {
      machine.call(node -> node.post(List.of(entry), null, _ -> {}));
    }
  }

  private Decision decision() {
    return observer.node().decide(PREFIX);
  }
}
