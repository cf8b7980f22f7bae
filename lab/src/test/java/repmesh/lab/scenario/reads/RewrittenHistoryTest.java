package repmesh.lab.scenario.reads;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.FORGERY;
import static repmesh.lab.scenario.ScriptedMesh.NEVER_SAID;
import static repmesh.lab.scenario.ScriptedMesh.SAID;
import static repmesh.lab.scenario.ScriptedMesh.TRUTH;
import static repmesh.lab.scenario.ScriptedMesh.pageOfEntry;
import static repmesh.lab.scenario.ScriptedMesh.wipe;
import static repmesh.lab.scenario.StolenLog.give;
import static repmesh.lab.scenario.StolenLog.plant;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.entry.Entry;
import repmesh.core.replication.read.Reading;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.SimulatedMachine;

/** An honest seat has entries acknowledged, and is then captured. They must stay as they were. */
class RewrittenHistoryTest {
  /**
   * One liar. Every honest disk keeps the true page. Two pages beyond the end of the log, whose
   * entry numbers run backwards, lead the search for an entry past it.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pagesBeyondTheEndOfALogNeitherAlterNorHideItsEntries(boolean alters) {
    var mesh = ScriptedMesh.started(6);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> honest = mesh.seats(1, 6);
    int entries = 0;
    while (author.disk().vault().highest(author.number()) < 40) {
      mesh.acknowledges(author, ++entries);
    }
    author.kill();
    mesh.pass(1_000);
    long now = mesh.meshMillis();

    List<Entry> others = alters ? Collections.nCopies(entries, NEVER_SAID) : List.of(NEVER_SAID);
    for (SimulatedMachine holder : honest) {
      give(
          author,
          holder,
          StolenLog.atItsEnd(mesh, author).skip(1_000, 1).sign(List.of(NEVER_SAID), now));
      give(author, holder, StolenLog.atItsEnd(mesh, author).skip(2_000, 1).sign(others, now));
    }
    mesh.world().retire(author);
    mesh.publishRosterAt(honest.getFirst());
    mesh.pass(30_000);

    var softly = new SoftAssertions();
    for (SimulatedMachine reader : honest) {
      for (boolean local : List.of(true, false)) {
        softly
            .assertThat(mesh.read(reader, author, entries, 1, local))
            .as("%s, local=%s, forks proved %s", reader, local, reader.core().status().forked())
            .isEqualTo(new Reading.Entries(entries, List.of(SAID)));
      }
    }
    softly.assertAll();
    assertThat(honest).allMatch(it -> it.core().status().forked().contains(author.number()));
  }

  /** One liar, the author itself, whom a node that is no holder of the log asks first. */
  @Test
  void aReadDoesNotTakeAProvenForkersWordAgainstAllItsWitnesses() {
    var mesh = ScriptedMesh.started(40);
    SimulatedMachine author = mesh.seat(0);
    mesh.acknowledges(author, 1);
    mesh.pass(3_000);
    long page = pageOfEntry(author, 1).number();
    SimulatedMachine reader =
        mesh.members().stream()
            .filter(it -> !it.disk().keeps(author.number(), page))
            .findFirst()
            .orElseThrow();

    plant(StolenLog.otherBranch(mesh, author).subList(0, (int) page), author);
    StolenLog.fork(mesh, author, reader);
    mesh.pass(3_000);
    assertThat(reader.core().status().forked()).as("set-up").contains(author.number());

    assertThat(mesh.read(reader, author, 1, 1, false)).isNotEqualTo(FORGERY);
  }

  /** One liar. The old pages are lost everywhere, so that no node knows that it once had them. */
  @Test
  void pagesThatHaveLeftADiskCannotBeReplacedByTheirAuthor() {
    var mesh = ScriptedMesh.started(6);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> honest = mesh.seats(1, 6);
    mesh.acknowledges(author, 1);
    long page = pageOfEntry(author, 1).number();
    mesh.pass(120_000);
    List<Page> branch = StolenLog.otherBranch(mesh, author);
    author.kill();
    for (SimulatedMachine holder : honest) {
      holder.kill();
      for (long number = 1; number <= page + 5; number++) {
        holder.disk().lose(author.number(), number);
      }
      holder.start();
    }
    mesh.pass(10_000);

    honest.forEach(holder -> give(author, holder, branch.get((int) page - 1)));
    mesh.pass(10_000);

    assertThat(mesh.read(honest.getFirst(), author, 1, 1, false))
        .as("forks proved: %s", honest.getFirst().core().status().forked())
        .isNotEqualTo(FORGERY);
  }

  /** 12 liars of 64, all witnesses of the log. Disks are replaced as the runbook says. */
  @Test
  void liarsWhoAreMostOfTheHoldersCannotHandAWipedWitnessAnotherBranch() {
    var mesh = ScriptedMesh.started(64);
    SimulatedMachine author = mesh.seat(0);
    mesh.acknowledges(author, 1);
    mesh.pass(2_000);
    author.kill();
    mesh.pass(1_000);
    List<SimulatedMachine> witnesses = mesh.witnessesOf(author);
    List<Page> branch = StolenLog.otherBranch(mesh, author);
    for (SimulatedMachine liar : witnesses.subList(0, 11)) {
      plant(branch, liar);
    }
    mesh.pass(5_000);

    SimulatedMachine wiped = witnesses.getLast();
    wipe(wiped);
    mesh.await(() -> wiped.core().status().repair().repaired(), 60_000);

    assertThat(mesh.read(wiped, author, 1, 1, true)).isEqualTo(TRUTH);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 40})
  void whatTheWitnessesHaveArchivedIsNeitherStoredNorReadOnItsAuthorsWord(int seats) {
    var mesh = ScriptedMesh.started(seats);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> honest = mesh.seats(1, seats);
    mesh.acknowledges(author, 1);
    long page = pageOfEntry(author, 1).number();
    IntStream.rangeClosed(2, 8).forEach(seq -> mesh.acknowledges(author, seq));
    mesh.pass(10_000);
    List<Page> branch = StolenLog.otherBranch(mesh, author).subList(0, (int) page);
    honest.forEach(it -> it.disk().archive(author.number(), page + 3));
    // So that no node still has the true page's news to compare with.
    mesh.members().forEach(SimulatedMachine::kill);
    plant(branch, author);
    mesh.members().forEach(SimulatedMachine::start);
    mesh.pass(10_000);

    plant(branch, author);
    assertThat(mesh.read(honest.getLast(), author, 1, 1, false))
        .isInstanceOf(Reading.Unavailable.class);
    honest.forEach(holder -> branch.forEach(forged -> give(author, holder, forged)));
    mesh.pass(1_000);

    assertThat(mesh.witnessesOf(author))
        .noneMatch(it -> !it.equals(author) && it.disk().keeps(author.number(), page));
    assertThat(mesh.read(honest.getLast(), author, 1, 1, false))
        .isInstanceOf(Reading.Unavailable.class);
  }

  /** Any seat takes the pages that an author asks it to keep, so those are no votes. */
  @Test
  void seatsThatTheAuthorHasGivenAnotherBranchDoNotOutvoteItsWitnesses() {
    var mesh = ScriptedMesh.started(40);
    SimulatedMachine author = mesh.seat(0);
    mesh.acknowledges(author, 1);
    mesh.pass(2_000);
    author.kill();
    List<SimulatedMachine> others = new ArrayList<>(mesh.seats(1, 40));
    others.removeAll(mesh.witnessesOf(author));
    List<Page> branch = StolenLog.otherBranch(mesh, author);
    others.forEach(it -> plant(branch, it));

    for (int i = 0; i < 2; i++) {
      assertThat(mesh.read(others.getFirst(), author, 1, 1, false)).isEqualTo(TRUTH);
    }
  }

  /** Above 80 seats, the honest copies can be at keepers alone. */
  @Test
  void aReadDoesNotTakeTheWordOfWitnessesWhoMayAllBeLiars() {
    var mesh = ScriptedMesh.started(90);
    SimulatedMachine author = mesh.seat(0);
    mesh.acknowledges(author, 1);
    author.kill();
    List<Page> branch = StolenLog.otherBranch(mesh, author);
    mesh.witnessesOf(author).forEach(it -> plant(branch, it));
    SimulatedMachine reader =
        mesh.members().stream()
            .filter(it -> it.disk().vault().highest(author.number()) == 0)
            .findFirst()
            .orElseThrow();

    assertThat(mesh.read(reader, author, 1, 1, false)).isEqualTo(TRUTH);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 1_000})
  void aForgedPageThatReachesABlankDiskFirstKeepsNoTruePageOut(int number) {
    var mesh = ScriptedMesh.started(6);
    SimulatedMachine author = mesh.seat(0);
    SimulatedMachine wiped = mesh.seat(1);
    IntStream.rangeClosed(1, 20).forEach(seq -> mesh.acknowledges(author, seq));
    mesh.pass(1_000);
    author.kill();
    wiped.losePower();
    wiped.disk().damage(1);
    Page forged =
        StolenLog.atItsStart(mesh, author)
            .skip(number - 1, 1)
            .sign(Collections.nCopies(20, NEVER_SAID), 1);
    wiped.start();
    plant(List.of(forged), wiped);
    mesh.pass(10);
    assertThat(new PageStore(wiped.disk().vault()).holds(forged)).as("set-up").isTrue();

    assertThat(mesh.await(() -> wiped.core().status().repair().repaired(), 60_000)).isTrue();
    assertThat(mesh.read(wiped, author, 1, 20, true))
        .isEqualTo(new Reading.Entries(1, Collections.nCopies(20, SAID)));
  }

  /**
   * Once they are retired, the log has other witnesses, and some of those have its other branch.
   */
  @ParameterizedTest
  @ValueSource(ints = {2, 5, 10, 15})
  void everyNodeIsRepairedAfterTwoForkersAreRetiredAndADiskIsReplaced(int number) {
    var mesh = ScriptedMesh.started(20);
    List<SimulatedMachine> forkers = mesh.seats(0, 2);
    List<SimulatedMachine> honest = mesh.seats(2, 20);
    IntStream.rangeClosed(1, 20).forEach(seq -> forkers.forEach(it -> mesh.acknowledges(it, seq)));
    mesh.pass(1_000);
    forkers.forEach(SimulatedMachine::kill);
    long now = mesh.meshMillis();
    List<Page> branch = StolenLog.otherBranch(mesh, forkers.getLast());
    for (SimulatedMachine holder : honest) {
      give(
          forkers.getFirst(),
          holder,
          StolenLog.atItsEnd(mesh, forkers.getFirst())
              .skip(1_000, 1)
              .sign(List.of(NEVER_SAID), now));
      branch.forEach(page -> give(forkers.getLast(), holder, page));
    }
    mesh.pass(5_000);
    forkers.forEach(mesh.world()::retire);
    mesh.publishRosterAt(honest.getFirst());
    mesh.pass(5_000);

    wipe(mesh.seat(number));
    mesh.pass(40_000);

    assertThat(honest)
        .allSatisfy(it ->
            assertThat(it.core().status().repair().repaired())
                .as("%s %s", it, it.core().status().repair())
                .isTrue());
  }
}
