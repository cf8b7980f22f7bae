package repmesh.lab.scenario.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.NEVER_SAID;
import static repmesh.lab.scenario.ScriptedMesh.SAID;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;
import static repmesh.lab.scenario.ScriptedMesh.wipe;
import static repmesh.lab.scenario.StolenLog.show;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.SimulatedMachine;

/** An operator replaces disks, and goes by what the nodes say. All times are simulated. */
class DiskReplacementTest {
  private static final Entry VERDICT =
      new Entry(Kind.ATTACK, Prefix.parse("198.51.100.0/24"), Category.SCAN, 1);

  /** News is soon forgotten, so history can come back only through repair. */
  private static final Rules SHORT_LIVED = new Rules(Rules.DEFAULT.threshold(), 10_000, 10_000);

  @Test
  void everyDiskIsReplacedInTurnWithinSecondsAndNothingIsLost() {
    ScriptedMesh mesh = started(5);
    SimulatedMachine author = mesh.seat(4);
    for (int request = 0; request < 400; request++) {
      post(mesh, author, 4_000);
      mesh.pass(400);
    }
    long pages = lastPage(author);

    for (SimulatedMachine machine : mesh.members()) {
      wipe(machine);
      await(mesh, () -> machine.core().condition() == Condition.FRESH, 30_000);
      await(mesh, () -> isRepaired(machine), 5_000);
      assertKeeps(machine, author, pages);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 24})
  void theLogsOfGuestsRetiredKeysAndDeadAuthorsAreBackWhenANodeSaysRepaired(int seats) {
    ScriptedMesh mesh = started(seats);
    SimulatedMachine guest = mesh.world().addGuest(mesh.seat(0));
    guest.start();
    List<SimulatedMachine> authors = List.of(guest, mesh.seat(1), mesh.seat(2));
    mesh.pass(5_000);
    authors.forEach(author -> post(mesh, author, 10));
    List<Long> pages = authors.stream().map(DiskReplacementTest::lastPage).toList();
    mesh.world().retire(mesh.seat(1));
    publish(mesh);
    authors.forEach(SimulatedMachine::kill);
    mesh.pass(SHORT_LIVED.memoryMillis() + 15_000);

    for (int i = 0; i < authors.size(); i++) {
      SimulatedMachine author = authors.get(i);
      SimulatedMachine witness =
          mesh.witnessesOf(author).stream()
              .filter(SimulatedMachine::isUp)
              .findFirst()
              .orElseThrow();
      wipe(witness);
      await(mesh, () -> isRepaired(witness), 40_000);
      assertKeeps(witness, author, pages.get(i));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 24})
  void whatWasAcknowledgedBeforeASeatForkedOutlivesEveryHonestDisk(int seats) {
    ScriptedMesh mesh = started(seats);
    SimulatedMachine forker = mesh.seat(0);
    post(mesh, forker, 10);
    long pages = lastPage(forker);
    mesh.pass(1_000);
    forker.kill();
    show(forker, mesh.allBut(List.of(forker)), StolenLog.atItsEnd(mesh, forker).sign(SAID));
    show(forker, mesh.allBut(List.of(forker)), StolenLog.atItsEnd(mesh, forker).sign(NEVER_SAID));
    List<SimulatedMachine> honest =
        mesh.witnessesOf(forker).stream().filter(SimulatedMachine::isUp).toList();
    await(mesh, () -> honest.stream().allMatch(it -> knowsOfAFork(it, forker)), 30_000);
    mesh.pass(SHORT_LIVED.memoryMillis() + 15_000);

    for (SimulatedMachine witness : honest) {
      wipe(witness);
      await(mesh, () -> isRepaired(witness), 60_000);
      assertThat(knowsOfAFork(witness, forker)).isTrue();
      assertKeeps(witness, forker, pages);
      assertThat(shortOfCopies(witness)).isEmpty();
    }
  }

  @Test
  void newWitnessesGetARetiredLogFromFormerOnesBeforeTheySayRepaired() {
    ScriptedMesh mesh = started(4);
    SimulatedMachine author = mesh.seat(2);
    post(mesh, author, 10);
    long pages = lastPage(author);
    mesh.world().retire(author);
    publish(mesh);
    author.kill();
    mesh.pass(SHORT_LIVED.memoryMillis() + 15_000);
    List<SimulatedMachine> founders = mesh.members();
    var added = new ArrayList<SimulatedMachine>();
    while (mesh.witnessesOf(author).stream().anyMatch(founders::contains)) {
      added.add(mesh.world().addSeat(added.size() % 4));
    }
    publish(mesh);
    added.forEach(SimulatedMachine::start);
    await(
        mesh,
        () -> added.stream().allMatch(it -> it.core().rosterWaitsFor() == null && isFresh(it)),
        30_000);

    for (SimulatedMachine witness : mesh.witnessesOf(author)) {
      await(mesh, () -> isRepaired(witness), 60_000);
      assertKeeps(witness, author, pages);
    }
  }

  @Test
  void aNodeThatWasCutOffIsNotRepairedUntilItHasWhatItMissed() {
    ScriptedMesh mesh = started(5);
    SimulatedMachine away = mesh.seat(0);
    await(mesh, () -> isRepaired(away), 10_000);
    Runnable heal = mesh.cut(List.of(away));
    post(mesh, mesh.seat(1), 10);
    mesh.pass(35_000);
    assertThat(isRepaired(away)).isFalse();
    long pages = lastPage(mesh.seat(1));

    heal.run();
    await(mesh, () -> isRepaired(away), 20_000);

    assertKeeps(away, mesh.seat(1), pages);
  }

  @Test
  void aLostStretchIsShownForGoodAndWhatFollowsItIsStillRepaired() {
    ScriptedMesh mesh = started(5);
    SimulatedMachine author = mesh.seat(0);
    for (int page = 0; page < 6; page++) {
      post(mesh, author, 1);
      mesh.pass(10_000);
    }
    mesh.pass(20_000);
    mesh.members().forEach(SimulatedMachine::kill);
    mesh.members().forEach(machine -> machine.disk().lose(author.number(), 3));
    long pages = lastPage(author);
    SimulatedMachine wiped = mesh.seat(1);
    wiped.disk().damage(1);
    mesh.members().forEach(SimulatedMachine::start);

    await(mesh, () -> isRepaired(wiped), 40_000);
    assertThat(missing(wiped, author, pages)).containsExactly(3L);
    for (int second = 0; second < 60; second++) {
      assertThat(shortOfCopies(wiped)).containsExactly(author.number());
      assertThat(isRepaired(wiped)).isTrue();
      mesh.pass(1_000);
    }
  }

  @Test
  void aLogThatKeepsGainingGapsDoesNotKeepANodeUnrepaired() {
    ScriptedMesh mesh = started(5);
    SimulatedMachine author = mesh.seat(0);
    SimulatedMachine wiped = mesh.seat(1);
    Runnable writeAndLose =
        () -> {
          post(mesh, author, 1);
          long lost = lastPage(author) - 3;
          if (lost > 0 && lost % 2 == 0) {
            mesh.members().forEach(machine -> machine.disk().lose(author.number(), lost));
          }
        };
    IntStream.range(0, 60).forEach(_ -> writeAndLose.run());

    wipe(wiped);
    for (int page = 0; page < 600 && !isRepaired(wiped); page++) {
      writeAndLose.run();
    }

    assertThat(isRepaired(wiped)).isTrue();
    assertThat(shortOfCopies(wiped)).contains(author.number());
    assertThat(missing(wiped, author, 50)).isEqualTo(missing(author, author, 50));
  }

  @Test
  void aLogIsShortOfCopiesOnlyWhileTooFewHoldersAreInReach() {
    ScriptedMesh mesh = started(3);
    SimulatedMachine author = mesh.seat(0);
    post(mesh, author, 1);
    mesh.seat(2).kill();
    await(mesh, () -> shortOfCopies(author).contains(author.number()), 20_000);

    mesh.seat(2).start();

    await(mesh, () -> shortOfCopies(author).isEmpty(), 20_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void aHealthyMeshUnderLoadStaysRepaired(int seats) {
    ScriptedMesh mesh = started(seats);
    await(mesh, () -> mesh.members().stream().allMatch(DiskReplacementTest::isRepaired), 10_000);

    for (int step = 0; step < 300; step++) {
      for (SimulatedMachine machine : mesh.members()) {
        machine.ask(node -> node.post(Collections.nCopies(20, VERDICT), null, _ -> {}));
        assertThat(isRepaired(machine)).as("%s at step %d", machine, step).isTrue();
        assertThat(shortOfCopies(machine)).isEmpty();
      }
      mesh.pass(100);
    }
  }

  private static boolean isRepaired(SimulatedMachine machine) {
    return machine.core().status().repair().repaired();
  }

  private static boolean knowsOfAFork(SimulatedMachine judge, SimulatedMachine forker) {
    return judge.core().status().forked().contains(forker.number());
  }

  private static List<Integer> shortOfCopies(SimulatedMachine machine) {
    return machine.core().status().repair().shortOfCopies();
  }

  private static void assertKeeps(SimulatedMachine holder, SimulatedMachine author, long pages) {
    assertThat(pages).isPositive();
    assertThat(missing(holder, author, pages)).as("pages of %s at %s", author, holder).isEmpty();
  }

  private static List<Long> missing(SimulatedMachine holder, SimulatedMachine author, long pages) {
    return LongStream.rangeClosed(1, pages)
        .filter(number -> !holder.disk().keeps(author.number(), number))
        .boxed()
        .toList();
  }

  private static long lastPage(SimulatedMachine author) {
    return author.disk().vault().highest(author.number());
  }

  private static void publish(ScriptedMesh mesh) {
    mesh.publishRosterAt(mesh.seat(0));
    mesh.pass(1_000);
  }

  private static void await(ScriptedMesh mesh, BooleanSupplier condition, long withinMillis) {
    assertThat(mesh.await(condition, withinMillis)).isTrue();
  }

  private static void post(ScriptedMesh mesh, SimulatedMachine author, int entries) {
    var outcomes = new ArrayList<Outcome>();
    author.ask(node -> node.post(Collections.nCopies(entries, VERDICT), null, outcomes::add));
    mesh.await(() -> !outcomes.isEmpty(), 6_000);
    assertThat(outcomes.getFirst()).isInstanceOf(Outcome.Acknowledged.class);
  }

  private static ScriptedMesh started(int seats) {
    var mesh = ScriptedMesh.of(seats, SHORT_LIVED);
    mesh.members().forEach(SimulatedMachine::start);
    mesh.pass(4_000);
    return mesh;
  }
}
