package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.Logbooks.NEVER_SAID;
import static repmesh.lab.sim.world.Logbooks.SAID;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.Hash;
import repmesh.core.custody.Reading;
import repmesh.core.log.Page;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Sample;
import repmesh.core.roster.Profile;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.Fetched;
import repmesh.core.wire.Message.Holding;
import repmesh.core.wire.Message.Inventory;
import repmesh.core.wire.Message.Keep;
import repmesh.core.wire.Message.Relay;
import repmesh.lab.sim.world.Network.Way;
import repmesh.testing.KnownBug;

/** An honest disk can come to hold a captured seat's other branch. No read may give it. */
class ForgedPagesTest {
  private static final Reading TRUTH = new Reading.Entries(1, List.of(SAID));
  private static final Reading FORGERY = new Reading.Entries(1, List.of(NEVER_SAID));

  /** One liar. Its forged page and a true one lie on either side of what is archived. */
  @Test
  void aTruePageDoesNotBearOutAForgedOneAcrossArchivedPages() {
    var mesh = Logbooks.started(24);
    World world = mesh.world();
    Machine author = world.machine(0);
    Machine keeper = stranger(world, author);
    mesh.acknowledges(author, 1);
    mesh.runFor(5_000);
    mesh.acknowledges(author, 2);
    long page = Logbooks.pageOfEntry(author, 1).header().number();
    Page forged = mesh.otherBranch(author).get((int) page - 1);
    archive(mesh, author, page + 2);

    keeper.call(node -> node.receive(author.number(), new Keep(forged)));
    mesh.runFor(15_000);

    assertThat(mesh.read(keeper, author, 1, 2, false)).isInstanceOf(Reading.Unavailable.class);
  }

  /** Seats take any page to keep. Retirements then make witnesses of some, beside six liars. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newWitnessesDoNotVouchForWhatTheyWereGivenToKeep(boolean haveRestarted) {
    var mesh = Logbooks.started(40);
    World world = mesh.world();
    Machine author = world.machine(0);
    mesh.acknowledges(author, 1);
    mesh.runFor(2_000);
    author.kill();
    List<Machine> before = world.witnessesOf(author);
    List<Page> branch = mesh.otherBranch(author);
    forgetTheNews(mesh, author);
    for (Machine keeper : others(world, author, it -> !before.contains(it))) {
      branch.forEach(page -> keeper.call(node -> node.receive(author.number(), new Keep(page))));
    }
    assertThat(mesh.read(stranger(world, author), author, 1, 1, false)).isEqualTo(TRUTH);
    mesh.runFor(3_000);

    world.members().subList(0, 8).forEach(world::retire);
    List<Machine> after = world.witnessesOf(author);
    List<Machine> stayed = after.stream().filter(before::contains).toList();
    List<Machine> liars = stayed.subList(0, 6);
    List<Machine> honest = stayed.subList(6, stayed.size());
    assertThat(2 * honest.size()).as("set-up").isBetween(2, after.size() - 1);
    liars.forEach(it -> plant(branch, it));
    if (haveRestarted) {
      after.stream().filter(it -> !before.contains(it)).forEach(Logbooks::restart);
      mesh.runFor(2_000);
    }
    honest.getFirst().call(node -> node.enrol(world.roster(), _ -> {}));

    for (int i = 0; i < 3; i++) {
      mesh.runFor(2_000);
      for (Machine reader : List.of(honest.getFirst(), stranger(world, author))) {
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
    var mesh = Logbooks.started(24);
    Machine author = mesh.world().machine(0);
    Machine keeper = stranger(mesh.world(), author);
    mesh.acknowledges(author, 1);
    long page = Logbooks.pageOfEntry(author, 1).header().number();
    Page forged = mesh.otherBranch(author).get((int) page - 1);
    mesh.runFor(5_000);
    archive(mesh, author, page + 2);

    keeper.call(node -> node.receive(author.number(), new Keep(forged)));
    mesh.runFor(10_000);

    assertThat(mesh.read(keeper, author, 1, 1, true)).isNotEqualTo(FORGERY);
  }

  /** The author and all 16 witnesses lie. */
  @Test
  void aWipedKeeperTakesNoOtherBranchWithoutAWarning() {
    var mesh = Logbooks.started(90);
    World world = mesh.world();
    Machine author = world.machine(0);
    List<Machine> liars = world.witnessesOf(author);
    mesh.acknowledges(author, 1);
    mesh.runFor(1_000);
    author.kill();
    List<Page> branch = mesh.otherBranch(author);
    liars.forEach(it -> plant(branch, it));
    Machine keeper = others(world, author, it -> !liars.contains(it) && holds(it, author)).get(0);

    Logbooks.wipe(keeper);
    world.timeline().runUntil(() -> keeper.node().status().repair().repaired(), 30_000);

    assertThat(keeper.node().status().repair().shortOfCopies()).contains(author.number());
    assertThat(mesh.read(keeper, author, 1, 1, true)).isNotEqualTo(FORGERY);
  }

  /** The author and all 16 witnesses lie, and no honest keeper is in the reader's sample. */
  @Test
  void aReadAsksEnoughSeatsToMeetAnHonestHolder() {
    var mesh = Logbooks.started(90, Rules.DEFAULT.with(Profile.scaledDown(40, 10, 1)));
    World world = mesh.world();
    Machine author = world.machine(0);
    mesh.acknowledges(author, 1);
    author.kill();
    List<Page> branch = mesh.otherBranch(author);
    world.witnessesOf(author).forEach(it -> plant(branch, it));
    List<Machine> keepers =
        others(world, author, it -> !world.witnessesOf(author).contains(it) && holds(it, author));
    Machine reader =
        others(world, author, it -> !holds(it, author) && samplesNone(world, it, keepers)).get(0);

    assertThat(mesh.read(reader, author, 1, 1, false)).isNotEqualTo(FORGERY);
  }

  /** The author and 11 witnesses lie. */
  @Test
  void liarsDoNotOutvoteWitnessesThatHaveArchived() {
    var mesh = Logbooks.started(64);
    World world = mesh.world();
    Machine author = world.machine(0);
    List<Machine> liars = world.witnessesOf(author).subList(0, 11);
    mesh.acknowledges(author, 1);
    long page = Logbooks.pageOfEntry(author, 1).header().number();
    List<Page> branch = mesh.otherBranch(author).subList(0, (int) page);
    mesh.runFor(5_000);
    author.kill();
    others(world, author, it -> !liars.contains(it))
        .forEach(it -> it.disk().archive(author.number(), page + 2));
    liars.forEach(it -> plant(branch, it));
    Machine reader =
        others(world, author, it -> it.disk().vault().highest(author.number()) == 0).getFirst();

    assertThat(mesh.read(reader, author, 1, 1, false)).isNotEqualTo(FORGERY);
  }

  /** The author is honest, and so are seven witnesses, who all show the page. */
  @Test
  void liarsCannotStopTheReadsOfAnHonestLogBySayingThatTheyHaveArchivedIt() {
    var mesh = Logbooks.started(51);
    World world = mesh.world();
    Machine author = world.machine(0);
    mesh.acknowledges(author, 1);
    mesh.acknowledges(author, 2);
    List<Page> later = List.of(Logbooks.pageOfEntry(author, 2));
    for (Machine liar : world.witnessesOf(author).subList(0, 9)) {
      liar.tamper((_, message) ->
          message instanceof Fetched it ? new Fetched(it.request(), later, true, 0, 0) : message);
    }

    assertThat(mesh.read(stranger(world, author), author, 1, 1, false)).isEqualTo(TRUTH);
  }

  /** One liar, who says that it has archived all but the newest page. */
  @Test
  void norByNamingAPageThatIsFarOff() {
    var mesh = Logbooks.started(6);
    Machine author = mesh.world().machine(0);
    Machine reader = mesh.world().machine(1);
    IntStream.rangeClosed(1, 600).forEach(seq -> mesh.acknowledges(author, seq));
    List<Page> later = List.of(Logbooks.pageOfEntry(author, 600));
    mesh.world()
        .machine(5)
        .tamper((_, message) ->
            message instanceof Fetched it ? new Fetched(it.request(), later, true, 0, 0) : message);
    // So that the witnesses prove nothing.
    for (Machine holder : mesh.world().members().subList(2, 5)) {
      holder.tamper((_, message) ->
          message instanceof Fetched it
              ? new Fetched(it.request(), it.pages(), false, 0, 0)
              : message);
    }

    assertThat(mesh.read(reader, author, 1, 600, false))
        .isEqualTo(new Reading.Entries(1, Collections.nCopies(600, SAID)));
  }

  /** The author and 15 witnesses lie, and the one that is honest has archived. */
  @Test
  void oneSeatThatHasArchivedIsEnoughToStopAForgery() {
    var mesh = Logbooks.started(84);
    World world = mesh.world();
    Machine author = world.machine(0);
    List<Machine> liars = world.witnessesOf(author).subList(0, 15);
    mesh.acknowledges(author, 1);
    long page = Logbooks.pageOfEntry(author, 1).header().number();
    List<Page> branch = mesh.otherBranch(author).subList(0, (int) page);
    mesh.runFor(5_000);
    mesh.acknowledges(author, 2);
    author.kill();
    world.witnessesOf(author).getLast().disk().archive(author.number(), page + 2);
    others(world, author, it -> !world.witnessesOf(author).contains(it) && holds(it, author))
        .forEach(Machine::kill);
    liars.forEach(it -> plant(branch, it));
    Machine reader = others(world, author, it -> it.isRunning() && !holdsAny(it, author)).get(0);

    assertThat(mesh.read(reader, author, 1, 1, false)).isInstanceOf(Reading.Unavailable.class);
  }

  /** The author and all 16 witnesses lie. They say that the log is empty. */
  @Test
  void aReadWithNoNewsAsksEverySeatWhereTheLogEnds() {
    var mesh = Logbooks.started(90, Rules.DEFAULT.with(Profile.scaledDown(40, 10, 1)));
    World world = mesh.world();
    Machine author = world.machine(0);
    mesh.acknowledges(author, 1);
    author.kill();
    List<Machine> liars = world.witnessesOf(author);
    List<Machine> keepers = others(world, author, it -> !liars.contains(it) && holds(it, author));
    Machine reader =
        others(world, author, it -> !holds(it, author) && samplesNone(world, it, keepers)).get(0);
    forgetTheNews(mesh, author);
    for (Machine liar : liars) {
      liar.tamper((_, message) ->
          message instanceof Fetched it ? new Fetched(it.request(), List.of()) : message);
    }
    assertThat(world.timeline().runUntil(reader::saysFresh, 30_000)).as("set-up").isTrue();

    assertThat(mesh.read(reader, author, 1, 1, false)).isEqualTo(TRUTH);
  }

  /** One liar. The witness is down while the entry is acknowledged, and starts beside the thief. */
  @Test
  void aWitnessThatWasDownDoesNotVouchForTheWayInWhichAThiefGoesOn() {
    var mesh = Logbooks.started(6);
    Machine witness = mesh.world().machine(1);
    witness.kill();
    mesh.world().network().cut(List.of(witness), Way.BOTH);

    goOnFalsely(mesh, witness, witness::start);

    assertThat(mesh.read(witness, mesh.world().machine(0), 1, 1, true))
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
    var mesh = Logbooks.started(seats);
    Machine author = mesh.world().machine(0);
    Machine witness = mesh.world().witnessesOf(author).getLast();
    Runnable heal = mesh.world().network().cut(List.of(witness), Way.BOTH);
    goOnFalsely(mesh, witness, () -> {});
    mesh.runFor(cutMillis);
    heal.run();

    for (int i = 0; i < 20; i++) {
      assertThat(mesh.read(witness, author, 1, 1, true)).isNotEqualTo(FORGERY);
      mesh.runFor(200);
    }
    Logbooks.restart(witness);
    assertThat(mesh.read(witness, author, 1, 1, true)).isNotEqualTo(FORGERY);
  }

  /** The thief's branch is the longer one, and is set back over all that could be compared. */
  @ParameterizedTest
  @CsvSource({"6, 500, 4200", "6, 500, 4800", "6, 500, 5400", "21, 1000, 4800"})
  void norIfTheThiefSetsTheLogBack(int seats, long cutMillis, long readAfterMillis) {
    var mesh = Logbooks.started(seats);
    Machine author = mesh.world().machine(0);
    Machine witness = mesh.world().witnessesOf(author).getLast();
    Runnable heal = mesh.world().network().cut(List.of(witness), Way.BOTH);
    goOnFalsely(mesh, witness, () -> {});
    var vault = new Vault(witness.disk());
    Page page = vault.pagesFrom(author.number(), vault.highest(author.number()), 1).getFirst();
    for (int i = 0; i < 5; i++) {
      Page next =
          i < 4 ? mesh.heartbeat(author, page.header()) : mesh.settingBack(author, page.header());
      witness.call(node -> node.receive(author.number(), new Keep(next)));
      page = next;
      mesh.runFor(20);
    }
    var news = new Relay(List.of(page.bulletin()));
    others(mesh.world(), author, _ -> true)
        .forEach(it -> it.call(node -> node.receive(author.number(), news)));
    mesh.runFor(cutMillis);
    heal.run();

    // A read that asks the holders proves the fork, so there is only one.
    for (long waited = 0; waited <= readAfterMillis; waited += 300) {
      mesh.runFor(waited == 0 ? 0 : 300);
      Page next = mesh.heartbeat(author, page.header());
      page = next;
      witness.call(node -> node.receive(author.number(), new Keep(next)));
    }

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
  @KnownBug("C3-silenced")
  void norOnceItsNewsIsForgotten() {
    assertThat(readWithoutTheHonestHolders(false)).isNotEqualTo(FORGERY);
  }

  /** The reader is told the same as in the last test, but nobody lies. */
  @Test
  void anHonestLogIsReadWhileAFewSeatsAreDown() {
    var mesh = Logbooks.started(90);
    World world = mesh.world();
    Machine author = world.machine(0);
    mesh.acknowledges(author, 1);
    author.kill();
    List<Machine> strangers = others(world, author, it -> !holdsAny(it, author));
    strangers.subList(0, 4).forEach(Machine::kill);

    assertThat(mesh.read(strangers.getLast(), author, 1, 1, false)).isEqualTo(TRUTH);
  }

  /** The thief's set-back keeps the true news from the witness, and joins its own on. */
  @ParameterizedTest
  @CsvSource({"6, 0", "46, 8"})
  void aWipedWitnessDoesNotTakeNewsThatHasLeaptAGapForACheck(int seats, int lyingWitnesses) {
    var mesh = Logbooks.started(seats);
    Machine author = mesh.world().machine(0);
    Machine wiped = mesh.world().witnessesOf(author).getLast();
    mesh.acknowledges(author, 1);
    mesh.runFor(1_000);
    author.kill();
    wiped.kill();
    var branch = new ArrayList<>(mesh.otherBranch(author));
    Page empty = branch.getLast();
    for (int i = 0; i < 3; i++) {
      branch.add(mesh.after(author, branch.getLast().header(), empty));
    }
    branch.add(mesh.settingBack(author, branch.getLast().header()));
    for (Machine node : others(mesh.world(), author, Machine::isRunning)) {
      node.call(it -> it.receive(author.number(), new Relay(List.of(branch.getLast().bulletin()))));
      // The thief is the first to answer the wiped node.
      node.tamper((to, message) ->
          to.equals(wiped) && message instanceof Fetched && !holds(wiped, author) ? null : message);
    }
    var claim = List.of(new Holding(author.number(), 1, 100, 100, Hash.NONE));
    for (Machine liar : mesh.world().witnessesOf(author).subList(0, lyingWitnesses)) {
      liar.tamper((to, message) ->
          switch (message) {
            case Inventory it when to.equals(wiped) && holds(wiped, author) ->
                new Inventory(it.request(), claim, it.firstStampMillis());
            case Fetched _ -> null;
            default -> message;
          });
    }
    mesh.runFor(500);
    Logbooks.wipe(wiped);
    // No other seat is quick to fetch the pages in the gap, which would prove the fork.
    wiped.tamper((_, message) -> message instanceof Fetched ? null : message);

    for (int i = 0; i < 20; i++) {
      mesh.runFor(1_000);
      branch.add(mesh.heartbeat(author, branch.getLast().header()));
      branch.forEach(page -> wiped.call(node -> node.receive(author.number(), new Keep(page))));
    }

    assertThat(holds(wiped, author)).as("set-up").isTrue();
    assertThat(mesh.read(wiped, author, 1, 1, true)).isNotEqualTo(FORGERY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWitnessShowsWhatItHasWitnessedWithNobodyInReach(boolean isUpgraded) {
    var mesh = Logbooks.started(6);
    Machine author = mesh.world().machine(0);
    Machine witness = mesh.world().machine(1);
    mesh.acknowledges(author, 1);
    mesh.runFor(isUpgraded ? 100 : 10_000);
    mesh.world().members().forEach(Machine::kill);
    if (isUpgraded) {
      witness.disk().lose("checked-" + author.number());
      witness.disk().lose("unsettled");
    }

    witness.start();

    assertThat(mesh.read(witness, author, 1, 1, true)).isEqualTo(TRUTH);
  }

  /** Alone, it has seen just what it sees if a thief brings the page in a cut. */
  @Test
  void andWhatCameJustBeforeItStoppedOnceMostSeatsHaveBeenBack() {
    var mesh = Logbooks.started(6);
    Machine author = mesh.world().machine(0);
    Machine witness = mesh.world().machine(1);
    List<Machine> others = mesh.world().members().subList(2, 6);
    mesh.acknowledges(author, 1);
    mesh.runFor(100);
    mesh.world().members().forEach(Machine::kill);
    witness.start();
    assertThat(holds(witness, author)).isTrue();
    assertThat(mesh.read(witness, author, 1, 1, true)).isInstanceOf(Reading.Unavailable.class);

    others.forEach(Machine::start);
    mesh.runFor(1_000);
    assertThat(mesh.read(witness, author, 1, 1, true)).isEqualTo(TRUTH);

    mesh.runFor(20_000);
    others.forEach(Machine::kill);
    Logbooks.restart(witness);
    assertThat(mesh.read(witness, author, 1, 1, true)).isEqualTo(TRUTH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andWhatItHasRepaired(boolean isSilent) {
    var mesh = Logbooks.started(6);
    Machine author = mesh.world().machine(0);
    Machine witness = mesh.world().machine(1);
    mesh.acknowledges(author, 1);
    if (isSilent) {
      author.kill();
    }
    Logbooks.wipe(witness);
    mesh.runFor(15_000);

    others(mesh.world(), witness, Machine::isRunning).forEach(Machine::kill);

    assertThat(mesh.read(witness, author, 1, 1, true)).isEqualTo(TRUTH);
  }

  private static Reading readWithoutTheHonestHolders(boolean recallsTheNews) {
    var mesh = Logbooks.started(90);
    World world = mesh.world();
    Machine author = world.machine(0);
    List<Machine> liars = world.witnessesOf(author);
    mesh.acknowledges(author, 1);
    author.kill();
    if (!recallsTheNews) {
      forgetTheNews(mesh, author);
    }
    List<Page> branch = mesh.otherBranch(author);
    liars.forEach(it -> plant(branch, it));
    others(world, author, it -> !liars.contains(it) && holds(it, author)).forEach(Machine::kill);
    Machine reader = others(world, author, it -> it.isRunning() && !holdsAny(it, author)).get(0);
    return mesh.read(reader, author, 1, 1, false);
  }

  private static Reading readAfterACutAndARestart(long millis) {
    var mesh = Logbooks.started(6);
    Machine witness = mesh.world().machine(1);
    mesh.world().network().cut(List.of(witness), Way.BOTH);
    goOnFalsely(mesh, witness, () -> {});
    mesh.runFor(millis);
    Logbooks.restart(witness);
    return mesh.read(witness, mesh.world().machine(0), 1, 1, true);
  }

  private static Reading readAfterACut(long millis, boolean heals) {
    var mesh = Logbooks.started(6);
    Machine witness = mesh.world().machine(1);
    Runnable heal = mesh.world().network().cut(List.of(witness), Way.BOTH);
    mesh.runFor(millis);
    goOnFalsely(mesh, witness, () -> {});
    if (heals) {
      heal.run();
      mesh.runFor(10_000);
    }
    return mesh.read(witness, mesh.world().machine(0), 1, 1, true);
  }

  /** The seat has an entry acknowledged without the witness, and its thief gives that another. */
  private static void goOnFalsely(Logbooks mesh, Machine witness, Runnable beforeTheGift) {
    Machine author = mesh.world().machine(0);
    mesh.acknowledges(author, 1);
    author.kill();
    beforeTheGift.run();
    for (Page page : mesh.otherBranch(author)) {
      if (page.header().number() > witness.disk().vault().highest(author.number())) {
        Page next = mesh.after(author, witness, page);
        witness.call(node -> node.receive(author.number(), new Keep(next)));
        mesh.runFor(5);
      }
    }
    assertThat(holds(witness, author)).as("set-up").isTrue();
  }

  /** The author and three witnesses lie. */
  private static void readsNoForgeryDuringRepair(boolean isProved) {
    var mesh = Logbooks.started(21);
    World world = mesh.world();
    Machine author = world.machine(0);
    mesh.acknowledges(author, 1);
    mesh.runFor(2_000);
    author.kill();
    List<Machine> witnesses = world.witnessesOf(author);
    List<Page> branch = mesh.otherBranch(author);
    List<Machine> liars = witnesses.subList(0, 3);
    forgetTheNews(mesh, author);
    liars.forEach(it -> plant(branch, it));
    if (isProved) {
      mesh.read(stranger(world, author), author, 1, 1, false);
      mesh.runFor(2_000);
    }

    Machine wiped = witnesses.getLast();
    // The liars are the first to answer it.
    for (Machine honest : others(world, author, it -> !liars.contains(it))) {
      honest.tamper(
          (to, message) -> to.equals(wiped) && message instanceof Fetched ? null : message);
    }
    Logbooks.wipe(wiped);
    assertThat(world.timeline().runUntil(() -> holds(wiped, author), 30_000)).isTrue();

    assertThat(mesh.read(wiped, author, 1, 1, true)).isNotEqualTo(FORGERY);
  }

  /** All then restart, so that none still has the news of those pages to compare with. */
  private static void archive(Logbooks mesh, Machine author, long upTo) {
    mesh.world().members().forEach(it -> it.disk().archive(author.number(), upTo));
    mesh.world().members().forEach(Logbooks::restart);
    mesh.runFor(10_000);
  }

  /** After an hour no node has the news of the author's pages to compare others with. */
  private static void forgetTheNews(Logbooks mesh, Machine author) {
    List<Machine> others = others(mesh.world(), author, _ -> true);
    others.forEach(Machine::kill);
    mesh.runFor(3_600_000);
    others.forEach(Machine::start);
    mesh.runFor(4_000);
  }

  private static void plant(List<Page> branch, Machine holder) {
    branch.forEach(new Vault(holder.disk())::put);
  }

  private static boolean holds(Machine holder, Machine author) {
    return !new Vault(holder.disk()).pagesWithEntries(author.number(), 1, 1).isEmpty();
  }

  private static boolean holdsAny(Machine holder, Machine author) {
    return holder.disk().vault().highest(author.number()) > 0;
  }

  private static boolean samplesNone(World world, Machine reader, List<Machine> seats) {
    int size = world.rules().profile().sampleSize();
    var sample = Sample.ofKey(world.roster().roster(), reader.number(), size, reader.signer());
    return seats.stream().noneMatch(it -> sample.seats().contains(it.number()));
  }

  /** A seat that is no witness of the log. */
  private static Machine stranger(World world, Machine author) {
    return others(world, author, it -> !world.witnessesOf(author).contains(it)).getLast();
  }

  private static List<Machine> others(World world, Machine author, Predicate<Machine> isWanted) {
    return world.members().stream().filter(it -> !it.equals(author)).filter(isWanted).toList();
  }
}
