package repmesh.lab.scenario.reads;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.FORGERY;
import static repmesh.lab.scenario.ScriptedMesh.TRUTH;
import static repmesh.lab.scenario.ScriptedMesh.pageOfEntry;
import static repmesh.lab.scenario.ScriptedMesh.wipe;
import static repmesh.lab.scenario.StolenLog.give;
import static repmesh.lab.scenario.StolenLog.plant;
import static repmesh.lab.scenario.Tampering.tamper;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.replication.read.MarkReport;
import repmesh.core.replication.read.Reading;
import repmesh.core.roster.Rules;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;

/** An honest disk can come to hold a captured seat's other branch. No read may give it. */
class ForgedPagesTest {
  /** One liar. Its forged page and a true one lie on either side of what is archived. */
  @Test
  void aTruePageDoesNotBearOutAForgedOneAcrossArchivedPages() {
    var mesh = ScriptedMesh.started(24);
    SimulatedMachine author = mesh.seat(0);
    SimulatedMachine keeper = stranger(mesh, author);
    mesh.acknowledges(author, 1);
    mesh.pass(5_000);
    mesh.acknowledges(author, 2);
    long page = pageOfEntry(author, 1).number();
    Page forged = StolenLog.otherBranch(mesh, author).get((int) page - 1);
    archive(mesh, author, page + 2);

    give(author, keeper, forged);
    mesh.pass(15_000);

    assertThat(mesh.read(keeper, author, 1, 2, false)).isInstanceOf(Reading.Unavailable.class);
  }

  /** Seats take any page to keep. Retirements then make witnesses of some, beside six liars. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newWitnessesDoNotVouchForWhatTheyWereGivenToKeep(boolean haveRestarted) {
    var mesh = ScriptedMesh.started(40);
    SimulatedMachine author = mesh.seat(0);
    mesh.acknowledges(author, 1);
    mesh.pass(2_000);
    author.kill();
    List<SimulatedMachine> before = mesh.witnessesOf(author);
    List<Page> branch = StolenLog.otherBranch(mesh, author);
    forgetTheNews(mesh, author);
    for (SimulatedMachine keeper : others(mesh, author, it -> !before.contains(it))) {
      branch.forEach(page -> give(author, keeper, page));
    }
    assertThat(mesh.read(stranger(mesh, author), author, 1, 1, false)).isEqualTo(TRUTH);
    mesh.pass(3_000);

    mesh.seats(0, 8).forEach(mesh.world()::retire);
    List<SimulatedMachine> after = mesh.witnessesOf(author);
    List<SimulatedMachine> stayed = after.stream().filter(before::contains).toList();
    List<SimulatedMachine> liars = stayed.subList(0, 6);
    List<SimulatedMachine> honest = stayed.subList(6, stayed.size());
    assertThat(2 * honest.size()).as("set-up").isBetween(2, after.size() - 1);
    liars.forEach(it -> plant(branch, it));
    if (haveRestarted) {
      after.stream().filter(it -> !before.contains(it)).forEach(ScriptedMesh::restart);
      mesh.pass(2_000);
    }
    mesh.publishRosterAt(honest.getFirst());

    for (int i = 0; i < 3; i++) {
      mesh.pass(2_000);
      for (SimulatedMachine reader : List.of(honest.getFirst(), stranger(mesh, author))) {
        assertThat(mesh.read(reader, author, 1, 1, false)).isNotEqualTo(FORGERY);
      }
    }
    honest.forEach(it -> assertThat(mesh.read(it, author, 1, 1, true)).isEqualTo(TRUTH));
  }

  @Test
  void aWipedWitnessShowsNoPageOfAForkerBeforeItHasCheckedIt() {
    readsNoForgeryDuringRepair(true);
  }

  @Test
  void norOfASeatWhoseForkNobodyHasProvedYet() {
    readsNoForgeryDuringRepair(false);
  }

  @Test
  void aLocalReadAtASeatThatLackedThePageGivesNoForgery() {
    var mesh = ScriptedMesh.started(24);
    SimulatedMachine author = mesh.seat(0);
    SimulatedMachine keeper = stranger(mesh, author);
    mesh.acknowledges(author, 1);
    long page = pageOfEntry(author, 1).number();
    Page forged = StolenLog.otherBranch(mesh, author).get((int) page - 1);
    mesh.pass(5_000);
    archive(mesh, author, page + 2);

    give(author, keeper, forged);
    mesh.pass(10_000);

    assertThat(mesh.read(keeper, author, 1, 1, true)).isNotEqualTo(FORGERY);
  }

  /** The author and all 16 witnesses lie. */
  @Test
  void aWipedKeeperTakesNoOtherBranch() {
    var mesh = ScriptedMesh.started(90);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> liars = mesh.witnessesOf(author);
    mesh.acknowledges(author, 1);
    mesh.pass(1_000);
    author.kill();
    List<Page> branch = StolenLog.otherBranch(mesh, author);
    liars.forEach(it -> plant(branch, it));
    SimulatedMachine keeper =
        others(mesh, author, it -> !liars.contains(it) && holds(it, author)).get(0);

    wipe(keeper);
    mesh.await(() -> keeper.core().status().repair().repaired(), 30_000);

    assertThat(mesh.read(keeper, author, 1, 1, true)).isEqualTo(TRUTH);
  }

  /** The author and all 16 witnesses lie, and no honest keeper is in the reader's sample. */
  @Test
  void aReadAsksEnoughSeatsToMeetAnHonestHolder() {
    var mesh = ScriptedMesh.started(90, Rules.DEFAULT);
    SimulatedMachine author = mesh.seat(0);
    mesh.acknowledges(author, 1);
    author.kill();
    List<Page> branch = StolenLog.otherBranch(mesh, author);
    mesh.witnessesOf(author).forEach(it -> plant(branch, it));
    SimulatedMachine reader = others(mesh, author, it -> !holds(it, author)).get(0);

    assertThat(mesh.read(reader, author, 1, 1, false)).isNotEqualTo(FORGERY);
  }

  /** The author and 11 witnesses lie. */
  @Test
  void liarsDoNotOutvoteWitnessesThatHaveArchived() {
    var mesh = ScriptedMesh.started(64);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> liars = mesh.witnessesOf(author).subList(0, 11);
    mesh.acknowledges(author, 1);
    long page = pageOfEntry(author, 1).number();
    List<Page> branch = StolenLog.otherBranch(mesh, author).subList(0, (int) page);
    mesh.pass(5_000);
    author.kill();
    others(mesh, author, it -> !liars.contains(it))
        .forEach(it -> it.disk().archive(author.number(), page + 2));
    liars.forEach(it -> plant(branch, it));
    SimulatedMachine reader =
        others(mesh, author, it -> it.disk().vault().highest(author.number()) == 0).getFirst();

    assertThat(mesh.read(reader, author, 1, 1, false)).isNotEqualTo(FORGERY);
  }

  /** The author and 15 witnesses lie, and the one that is honest has archived. */
  @Test
  void oneSeatThatHasArchivedIsEnoughToStopAForgery() {
    var mesh = ScriptedMesh.started(84);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> liars = mesh.witnessesOf(author).subList(0, 15);
    mesh.acknowledges(author, 1);
    long page = pageOfEntry(author, 1).number();
    List<Page> branch = StolenLog.otherBranch(mesh, author).subList(0, (int) page);
    mesh.pass(5_000);
    mesh.acknowledges(author, 2);
    author.kill();
    mesh.witnessesOf(author).getLast().disk().archive(author.number(), page + 2);
    others(mesh, author, it -> !mesh.witnessesOf(author).contains(it) && holds(it, author))
        .forEach(SimulatedMachine::kill);
    liars.forEach(it -> plant(branch, it));
    SimulatedMachine reader =
        others(mesh, author, it -> it.isRunning() && !holdsAny(it, author)).get(0);

    assertThat(mesh.read(reader, author, 1, 1, false)).isInstanceOf(Reading.Unavailable.class);
  }

  /** The author and all 16 witnesses lie. They say that the log is empty. */
  @Test
  void aReadWithNoNewsAsksEverySeatWhereTheLogEnds() {
    var mesh = ScriptedMesh.started(90, Rules.DEFAULT);
    SimulatedMachine author = mesh.seat(0);
    mesh.acknowledges(author, 1);
    author.kill();
    List<SimulatedMachine> liars = mesh.witnessesOf(author);
    SimulatedMachine reader = others(mesh, author, it -> !holds(it, author)).get(0);
    forgetTheNews(mesh, author);
    for (SimulatedMachine liar : liars) {
      tamper(
          liar,
          (_, message) ->
              message instanceof MarkReport it
                  ? new MarkReport(it.id(), Head.NONE, Head.NONE, 0, true, true, it.term(), true)
                  : message.type() == MessageType.PROOF
                      ? null
                      : Tampering.without((log, _) -> log == author.number(), message));
    }
    assertThat(mesh.await(reader::saysFresh, 30_000)).as("set-up").isTrue();

    assertThat(mesh.read(reader, author, 1, 1, false)).isEqualTo(TRUTH);
  }

  /** One liar. The witness is down while the entry is acknowledged, and starts beside the thief. */
  @Test
  void aWitnessThatWasDownDoesNotVouchForTheWayInWhichAThiefGoesOn() {
    var mesh = ScriptedMesh.started(6);
    SimulatedMachine witness = mesh.seat(1);
    witness.kill();
    mesh.cut(List.of(witness));

    goOnFalsely(mesh, witness, witness::start);

    assertThat(mesh.read(witness, mesh.seat(0), 1, 1, true))
        .isInstanceOf(Reading.Unavailable.class);
  }

  @Test
  void norDoesOneThatWasCutOff() {
    assertThat(readAfterACut(10_000, false)).isInstanceOf(Reading.Unavailable.class);
  }

  @Test
  void norOneThatMissedAMomentOnceTheForkIsProved() {
    assertThat(readAfterACut(0, true)).isNotEqualTo(FORGERY);
  }

  @Test
  void norBeforeItIs() {
    assertThat(readAfterACut(0, false)).isNotEqualTo(FORGERY);
  }

  /** Above 80 seats the other witnesses can prove nothing. */
  @ParameterizedTest
  @CsvSource({"6, 2500", "6, 5000", "6, 10000", "84, 5000"})
  void norAtAnyTimeAfterTheCut(int seats, long cutMillis) {
    var mesh = ScriptedMesh.started(seats);
    SimulatedMachine author = mesh.seat(0);
    SimulatedMachine witness = mesh.witnessesOf(author).getLast();
    Runnable heal = mesh.cut(List.of(witness));
    goOnFalsely(mesh, witness, () -> {});
    mesh.pass(cutMillis);
    heal.run();

    for (int i = 0; i < 20; i++) {
      assertThat(mesh.read(witness, author, 1, 1, true)).isNotEqualTo(FORGERY);
      mesh.pass(200);
    }
    ScriptedMesh.restart(witness);
    assertThat(mesh.read(witness, author, 1, 1, true)).isNotEqualTo(FORGERY);
  }

  @Test
  void norAfterARestartInTheCut() {
    assertThat(readAfterACutAndARestart(10_000)).isNotEqualTo(FORGERY);
  }

  @Test
  void norAfterOneThatComesBeforeItHasNoticedTheCut() {
    assertThat(readAfterACutAndARestart(100)).isNotEqualTo(FORGERY);
  }

  /** The author and all 16 witnesses lie, and the honest keepers are down. */
  @Test
  void aReadGivesNoForgeryWhileEveryHonestHolderIsDown() {
    assertThat(readWithoutTheHonestHolders(true)).isNotEqualTo(FORGERY);
  }

  /** Then nothing in reach shows that the key has forked. */
  @Test
  void norOnceItsNewsIsForgotten() {
    assertThat(readWithoutTheHonestHolders(false)).isNotEqualTo(FORGERY);
  }

  /** The reader is told the same as in the last test, but nobody lies. */
  @Test
  void anHonestLogIsReadWhileAFewSeatsAreDown() {
    var mesh = ScriptedMesh.started(90);
    SimulatedMachine author = mesh.seat(0);
    mesh.acknowledges(author, 1);
    author.kill();
    List<SimulatedMachine> strangers = others(mesh, author, it -> !holdsAny(it, author));
    strangers.subList(0, 4).forEach(SimulatedMachine::kill);

    assertThat(mesh.read(strangers.getLast(), author, 1, 1, false)).isEqualTo(TRUTH);
  }

  @Test
  void aWitnessShowsWhatItHasWitnessedWithNobodyInReach() {
    var mesh = ScriptedMesh.started(6);
    SimulatedMachine author = mesh.seat(0);
    SimulatedMachine witness = mesh.seat(1);
    mesh.acknowledges(author, 1);
    mesh.pass(20_000);
    mesh.members().forEach(SimulatedMachine::kill);

    witness.start();

    assertThat(mesh.read(witness, author, 1, 1, true)).isEqualTo(TRUTH);
  }

  /** Alone, it has seen just what it sees if a thief brings the page in a cut. */
  @Test
  void andWhatCameJustBeforeItStoppedOnceMostSeatsHaveBeenBack() {
    var mesh = ScriptedMesh.started(6);
    SimulatedMachine author = mesh.seat(0);
    SimulatedMachine witness = mesh.seat(1);
    List<SimulatedMachine> others = mesh.seats(2, 6);
    mesh.acknowledges(author, 1);
    mesh.pass(100);
    mesh.members().forEach(SimulatedMachine::kill);
    witness.start();
    assertThat(holds(witness, author)).isTrue();
    assertThat(mesh.read(witness, author, 1, 1, true)).isInstanceOf(Reading.Unavailable.class);

    others.forEach(SimulatedMachine::start);
    mesh.pass(1_000);
    assertThat(mesh.read(witness, author, 1, 1, true)).isEqualTo(TRUTH);

    mesh.pass(20_000);
    others.forEach(SimulatedMachine::kill);
    ScriptedMesh.restart(witness);
    assertThat(mesh.read(witness, author, 1, 1, true)).isEqualTo(TRUTH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andWhatItHasRepaired(boolean isSilent) {
    var mesh = ScriptedMesh.started(6);
    SimulatedMachine author = mesh.seat(0);
    SimulatedMachine witness = mesh.seat(1);
    mesh.acknowledges(author, 1);
    if (isSilent) {
      author.kill();
    }
    wipe(witness);
    mesh.pass(15_000);

    others(mesh, witness, SimulatedMachine::isRunning).forEach(SimulatedMachine::kill);

    assertThat(mesh.read(witness, author, 1, 1, true)).isEqualTo(TRUTH);
  }

  private static Reading readWithoutTheHonestHolders(boolean recallsTheNews) {
    var mesh = ScriptedMesh.started(90);
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> liars = mesh.witnessesOf(author);
    mesh.acknowledges(author, 1);
    author.kill();
    if (!recallsTheNews) {
      forgetTheNews(mesh, author);
    }
    List<Page> branch = StolenLog.otherBranch(mesh, author);
    liars.forEach(it -> plant(branch, it));
    others(mesh, author, it -> !liars.contains(it) && holds(it, author))
        .forEach(SimulatedMachine::kill);
    SimulatedMachine reader =
        others(mesh, author, it -> it.isRunning() && !holdsAny(it, author)).get(0);
    return mesh.read(reader, author, 1, 1, false);
  }

  private static Reading readAfterACutAndARestart(long millis) {
    var mesh = ScriptedMesh.started(6);
    SimulatedMachine witness = mesh.seat(1);
    mesh.cut(List.of(witness));
    goOnFalsely(mesh, witness, () -> {});
    mesh.pass(millis);
    ScriptedMesh.restart(witness);
    return mesh.read(witness, mesh.seat(0), 1, 1, true);
  }

  private static Reading readAfterACut(long millis, boolean heals) {
    var mesh = ScriptedMesh.started(6);
    SimulatedMachine witness = mesh.seat(1);
    Runnable heal = mesh.cut(List.of(witness));
    mesh.pass(millis);
    goOnFalsely(mesh, witness, () -> {});
    if (heals) {
      heal.run();
      mesh.pass(10_000);
    }
    return mesh.read(witness, mesh.seat(0), 1, 1, true);
  }

  /** The seat has an entry acknowledged without the witness, and its thief gives that another. */
  private static void goOnFalsely(
      ScriptedMesh mesh, SimulatedMachine witness, Runnable beforeTheGift) {
    SimulatedMachine author = mesh.seat(0);
    mesh.acknowledges(author, 1);
    author.kill();
    beforeTheGift.run();
    give(author, witness, StolenLog.otherBranch(mesh, author).getFirst());
    mesh.pass(5);
  }

  /** The author and three witnesses lie. */
  private static void readsNoForgeryDuringRepair(boolean isProved) {
    var mesh = ScriptedMesh.started(21);
    SimulatedMachine author = mesh.seat(0);
    mesh.acknowledges(author, 1);
    mesh.pass(2_000);
    author.kill();
    List<SimulatedMachine> witnesses = mesh.witnessesOf(author);
    List<Page> branch = StolenLog.otherBranch(mesh, author);
    List<SimulatedMachine> liars = witnesses.subList(0, 3);
    forgetTheNews(mesh, author);
    liars.forEach(it -> plant(branch, it));
    if (isProved) {
      mesh.read(stranger(mesh, author), author, 1, 1, false);
      mesh.pass(2_000);
    }

    SimulatedMachine wiped = witnesses.getLast();
    // The liars are the first to answer it.
    for (SimulatedMachine honest : others(mesh, author, it -> !liars.contains(it))) {
      tamper(
          honest,
          (to, message) ->
              to.equals(wiped) && message.type() == MessageType.PROOF ? null : message);
    }
    wipe(wiped);
    mesh.await(() -> holds(wiped, author), 30_000);

    assertThat(mesh.read(wiped, author, 1, 1, true)).isNotEqualTo(FORGERY);
  }

  /** All then restart, so that none still has the news of those pages to compare with. */
  private static void archive(ScriptedMesh mesh, SimulatedMachine author, long upTo) {
    mesh.members().forEach(it -> it.disk().archive(author.number(), upTo));
    mesh.members().forEach(ScriptedMesh::restart);
    mesh.pass(10_000);
  }

  /** After an hour no node has the news of the author's pages to compare others with. */
  private static void forgetTheNews(ScriptedMesh mesh, SimulatedMachine author) {
    List<SimulatedMachine> others = others(mesh, author, _ -> true);
    others.forEach(SimulatedMachine::kill);
    mesh.pass(3_600_000);
    others.forEach(SimulatedMachine::start);
    mesh.pass(4_000);
  }

  private static boolean holds(SimulatedMachine holder, SimulatedMachine author) {
    return !ScriptedMesh.pagesAt(holder, author).isEmpty();
  }

  private static boolean holdsAny(SimulatedMachine holder, SimulatedMachine author) {
    return holder.disk().vault().highest(author.number()) > 0;
  }

  /** A seat that is no witness of the log. */
  private static SimulatedMachine stranger(ScriptedMesh mesh, SimulatedMachine author) {
    return others(mesh, author, it -> !mesh.witnessesOf(author).contains(it)).getLast();
  }

  private static List<SimulatedMachine> others(
      ScriptedMesh mesh, SimulatedMachine author, Predicate<SimulatedMachine> isWanted) {
    return mesh.members().stream().filter(it -> !it.equals(author)).filter(isWanted).toList();
  }
}
