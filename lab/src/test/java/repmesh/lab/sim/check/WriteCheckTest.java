package repmesh.lab.sim.check;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.lab.sim.check.Invariant.TOO_FEW_SEATS_ACKNOWLEDGE_NOTHING;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.replication.Outcome;
import repmesh.lab.reference.Promises;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.client.Clients;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork.Way;
import repmesh.lab.sim.world.World;

/** The author has just enough seats up, and the test says "acknowledged" in its place. */
class WriteCheckTest {
  private static final int SEATS = 6;
  private static final int ENOUGH = Promises.wideMajority(SEATS);

  private final ScriptedMesh mesh = ScriptedMesh.of(SEATS);
  private final World world = mesh.world();
  private final RosterHistory rosters = new RosterHistory(world);
  private final CustodyCheck custody = new CustodyCheck(world, _ -> {});
  private final Reach reach = new Reach(world, custody, rosters);
  private final WriteCheck check = new WriteCheck(world, reach, custody, rosters);
  private final SimulatedMachine last = mesh.seat(ENOUGH - 1);

  @BeforeEach
  void start() {
    world.watch(custody);
    mesh.start(mesh.members());
    mesh.seats(ENOUGH, SEATS).forEach(SimulatedMachine::losePower);
    pass(6_000);
  }

  @Test
  void justEnoughSeatsMayAcknowledge() {
    Runnable acknowledge = post();
    pass(1_000);

    assertThatCode(acknowledge::run).doesNotThrowAnyException();
  }

  @Test
  void butNotBeforeTheyHaveThePageAsFinal() {
    breaksTheRule(post());
  }

  @Test
  void oneSeatFewerMayNot() {
    last.losePower();
    pass(500);
    Runnable acknowledge = post();
    pass(1_000);

    breaksTheRule(acknowledge);
  }

  @Test
  void aSeatThatIsHeardButGetsNothingDoesNotCount() {
    var _ = mesh.cut(List.of(last), Way.IN);
    pass(500);
    Runnable acknowledge = post();
    pass(2_000);

    breaksTheRule(acknowledge);
  }

  @Test
  void aSeatWhoseAnswerIsStillHeldUpDoesNotCount() {
    var _ = mesh.cut(List.of(last), Way.OUT);
    pass(500);
    Runnable acknowledge = post();
    pass(2_000);

    breaksTheRule(acknowledge);
  }

  @Test
  void anAnswerThatWasHeldUpCountsThoughItsSeatIsGone() {
    Runnable heal = mesh.cut(List.of(last), Way.OUT);
    pass(500);
    Runnable acknowledge = post();
    pass(2_000);
    last.losePower();
    heal.run();
    pass(1_000);

    assertThatCode(acknowledge::run).doesNotThrowAnyException();
  }

  private Runnable post() {
    var clients = new Clients(world, new SplittableRandom(1));
    clients.stopRetrying();
    clients.listen(custody);
    Clients.Answer answer = check.reached(clients.post(mesh.seat(0), List.of()));
    return () -> answer.answered(new Outcome.Acknowledged(1, 1));
  }

  private void pass(int millis) {
    rosters.measure();
    reach.measure();
    mesh.pass(millis);
    reach.measure();
  }

  private static void breaksTheRule(Runnable acknowledge) {
    assertThatThrownBy(acknowledge::run)
        .isInstanceOf(Violation.class)
        .extracting(thrown -> ((Violation) thrown).invariant())
        .isEqualTo(TOO_FEW_SEATS_ACKNOWLEDGE_NOTHING);
  }
}
