package repmesh.lab.scenario.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.SAID;
import static repmesh.lab.scenario.ScriptedMesh.pageOfEntry;
import static repmesh.lab.scenario.ScriptedMesh.wipe;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.replication.Outcome;
import repmesh.core.replication.read.Reading;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** Honest nodes that log a request twice, or that take none while all the mesh is up. */
class StuckOrTwiceTest {
  /** The node dies before it answers, and its sensor retries when it is back. */
  @Test
  void aRetryIsLoggedOnceThoughTheNodeWasDownForAnHour() {
    var mesh = ScriptedMesh.started(3);
    SimulatedMachine author = mesh.seat(0);
    assertThat(mesh.post(author, SAID, "key")).isEqualTo(new Outcome.Acknowledged(1, 1));
    author.kill();
    mesh.pass(3_610_000);
    author.start();
    mesh.pass(10_000);

    assertThat(mesh.post(author, SAID, "key")).isEqualTo(new Outcome.Acknowledged(1, 1, true));
  }

  @Test
  void norTwiceIfTheNodeThenStartsAgainOnABlankDisk() {
    var mesh = ScriptedMesh.started(3);
    SimulatedMachine author = mesh.seat(0);
    assertThat(mesh.post(author, SAID, "key")).isEqualTo(new Outcome.Acknowledged(1, 1));
    mesh.members().forEach(SimulatedMachine::kill);
    mesh.pass(7_200_000);
    mesh.members().forEach(SimulatedMachine::start);
    mesh.pass(20_000);
    wipe(author);
    mesh.pass(10_000);

    assertThat(mesh.post(author, SAID, "key")).isEqualTo(new Outcome.Acknowledged(1, 1, true));
  }

  @Test
  void aPageIsNotTakenForLostWhileASeatThatMayHaveItIsAway() {
    var mesh = ScriptedMesh.started(5);
    SimulatedMachine author = mesh.seat(0);
    SimulatedMachine away = mesh.seat(4);
    assertThat(mesh.post(author, SAID, "key")).isEqualTo(new Outcome.Acknowledged(1, 1));
    mesh.pass(5_000);
    long page = pageOfEntry(author, 1).number();
    away.kill();
    mesh.seats(0, 4).forEach(it -> it.disk().lose(author.number(), page));
    ScriptedMesh.restart(author);
    mesh.pass(30_000);
    assertThat(mesh.post(author, SAID, "key")).isEqualTo(new Outcome.Acknowledged(1, 1));

    away.start();
    mesh.pass(10_000);

    assertThat(mesh.post(author, SAID, "key")).isEqualTo(new Outcome.Acknowledged(1, 1));
  }

  @Test
  void aRequestWithANewKeyDoesNotWaitForASilentSeatThatMayHaveALostPage() {
    var mesh = ScriptedMesh.started(5);
    SimulatedMachine author = mesh.seat(0);
    mesh.acknowledges(author, 1);
    mesh.pass(5_000);
    long page = pageOfEntry(author, 1).number();
    mesh.seat(4).kill();
    mesh.members().forEach(it -> it.disk().lose(author.number(), page));
    ScriptedMesh.restart(author);
    mesh.pass(60_000);

    assertThat(mesh.post(author, SAID, "new")).isEqualTo(new Outcome.Acknowledged(2, 2));
  }

  @Test
  void norOnABlankDisk() {
    var mesh = withAKeyedPageOutOfReach(5_000);
    SimulatedMachine author = mesh.seat(0);

    assertThat(mesh.post(author, SAID, "new")).isEqualTo(new Outcome.Acknowledged(3, 3));
    assertThat(mesh.post(author, SAID, "second")).isEqualTo(new Outcome.Acknowledged(2, 2));
    mesh.seat(4).start();
    mesh.pass(10_000);
    assertThat(mesh.post(author, SAID, "second")).isEqualTo(new Outcome.Acknowledged(2, 2));
  }

  @Test
  void norDoesARetryOfItsLastRequest() {
    var mesh = withAKeyedPageOutOfReach(1_000);

    assertThat(mesh.post(mesh.seat(0), SAID, "second")).isEqualTo(new Outcome.Acknowledged(2, 2));
  }

  @Test
  void norANewKeyJustAfterIt() {
    var mesh = withAKeyedPageOutOfReach(1_000);

    assertThat(mesh.post(mesh.seat(0), SAID, "new")).isEqualTo(new Outcome.Acknowledged(3, 3));
  }

  /** What it logs while the page is missing must not be forgotten, nor make it forget that page. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5_000})
  void norAfterAnotherStartAndEachRetryIsStillLoggedOnce(int millis) {
    var mesh = withAKeyedPageOutOfReach(1_000);
    SimulatedMachine author = mesh.seat(0);
    assertThat(mesh.post(author, SAID, "third")).isEqualTo(new Outcome.Acknowledged(3, 3));
    mesh.pass(millis);
    wipe(author);
    mesh.pass(15_000);

    assertThat(mesh.post(author, SAID, "second")).isEqualTo(new Outcome.Acknowledged(2, 2));
    assertThat(mesh.post(author, SAID, "third")).isEqualTo(new Outcome.Acknowledged(3, 3));
    assertThat(mesh.post(author, SAID, "new")).isEqualTo(new Outcome.Acknowledged(4, 4));
  }

  /** The author loses its disk so long after entry 2, which only a dead seat still has. */
  private static ScriptedMesh withAKeyedPageOutOfReach(long millis) {
    var mesh = ScriptedMesh.started(5);
    SimulatedMachine author = mesh.seat(0);
    mesh.post(author, SAID, "first");
    mesh.pass(200);
    assertThat(mesh.post(author, SAID, "second")).isEqualTo(new Outcome.Acknowledged(2, 2));
    mesh.pass(millis);
    long page = pageOfEntry(author, 2).number();
    mesh.seat(4).kill();
    mesh.seats(1, 4).forEach(it -> it.disk().lose(author.number(), page));
    wipe(author);
    mesh.pass(15_000);
    assertThat(author.core().status().writable()).as("set-up").isTrue();
    return mesh;
  }

  /** Any seat can invite any key, and the liars then say nothing. */
  @Test
  void anInvitationAloneKeepsNoSeatFromWriting() {
    var mesh = ScriptedMesh.started(40);
    SimulatedMachine seat = seatAGuest(mesh);
    mesh.world().seats().subList(2, 9).forEach(SimulatedMachine::kill);
    seat.start();
    mesh.pass(15_000);

    mesh.acknowledges(seat, 1);
  }

  private static SimulatedMachine seatAGuest(ScriptedMesh mesh) {
    // Only a node that has not heard of the guest takes such a roster from an operator.
    mesh.seat(1).kill();
    SimulatedMachine guest = mesh.world().addGuest(mesh.seat(0));
    mesh.pass(5_000);
    SimulatedMachine seat = mesh.world().seat(guest);
    wipe(mesh.seat(1));
    mesh.publishRosterAt(mesh.seat(1));
    return seat;
  }

  /** As after {@code archive move --older-than-days 0} at every node, and then a restart. */
  @Test
  void aNodeTakesRequestsWithNewKeysThoughAPageOfItsLastHourIsGone() {
    var mesh = ScriptedMesh.started(3);
    SimulatedMachine author = mesh.seat(0);
    mesh.acknowledges(author, 1);
    mesh.pass(20_000);
    long page = pageOfEntry(author, 1).number();
    mesh.members().forEach(it -> it.disk().lose(author.number(), page));
    ScriptedMesh.restart(author);
    mesh.pass(1_800_000);

    assertThat(author.core().status().writable()).as("says that it takes verdicts").isTrue();
    assertThat(mesh.post(author, SAID, "new")).isEqualTo(new Outcome.Acknowledged(2, 2));
  }

  /** The time service that all share is a day ahead for 20 s. */
  @Test
  void logsGoOnAfterTheClocksHaveBeenAheadForAMoment() {
    var mesh = ScriptedMesh.started(5);
    List<SimulatedMachine> all = mesh.members();
    SimulatedMachine author = all.getFirst();
    mesh.acknowledges(author, 1);
    all.forEach(it -> it.setClockError(86_400_000));
    mesh.pass(20_000);
    all.forEach(it -> it.setClockError(0));
    mesh.pass(3_600_000);
    Outcome anHourLater = mesh.post(author, SAID, null);
    String state = author.core().condition() + ", writable " + author.core().status().writable();
    all.forEach(ScriptedMesh::restart);
    mesh.pass(60_000);

    assertThat(List.of(anHourLater, mesh.post(author, SAID, null)))
        .as("an hour later (%s), and after a restart of all (%s)", state, author.core().condition())
        .containsExactly(new Outcome.Acknowledged(2, 2), new Outcome.Acknowledged(3, 3));
  }

  /** The third node must not have heard of a page that it lacks when the other two disks go. */
  @Test
  void aLogOfAMeshOfThreeGoesOnWithoutAGapAfterTwoDisksAreLost() {
    var mesh = ScriptedMesh.started(3);
    SimulatedMachine author = mesh.seat(0);
    SimulatedMachine third = mesh.seat(2);
    mesh.acknowledges(author, 1);
    Runnable heal = mesh.cut(List.of(third));
    mesh.post(author, SAID, null);
    mesh.pass(5_000);
    author.losePower();
    heal.run();
    long last = author.disk().vault().highest(author.number());
    for (int millis = 0; millis < 10_000 && third.core().lastPage(0) < last; millis++) {
      mesh.pass(1);
    }

    wipe(author);
    wipe(mesh.seat(1));
    mesh.pass(120_000);

    assertThat(mesh.post(author, SAID, null)).isInstanceOf(Outcome.Acknowledged.class);
    assertThat(mesh.read(third, author, 1, 1_000, false)).isInstanceOf(Reading.Entries.class);
  }
}
