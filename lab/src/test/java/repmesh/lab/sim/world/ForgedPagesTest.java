package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.Logbooks.NEVER_SAID;
import static repmesh.lab.sim.world.Logbooks.SAID;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.custody.Reading;
import repmesh.core.log.Page;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Sample;
import repmesh.core.roster.Profile;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.Fetched;
import repmesh.core.wire.Message.Keep;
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
  @KnownBug("K2-unproved")
  void norOfASeatWhoseForkNobodyHasProvedYet() {
    readsNoForgeryDuringRepair(false);
  }

  @Test
  @KnownBug("C1-local")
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
  @KnownBug("K2-keepers")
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

    assertThat(mesh.read(keeper, author, 1, 1, true)).isNotEqualTo(FORGERY);
  }

  /** The author and all 16 witnesses lie, and no honest keeper is in the reader's sample. */
  @Test
  @KnownBug("C3-sample")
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
  @KnownBug("C2-outvoted")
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
  @KnownBug("P3")
  void liarsCannotStopTheReadsOfAnHonestLogBySayingThatTheyHaveArchivedIt() {
    var mesh = Logbooks.started(51);
    World world = mesh.world();
    Machine author = world.machine(0);
    mesh.acknowledges(author, 1);
    mesh.acknowledges(author, 2);
    List<Page> later = List.of(Logbooks.pageOfEntry(author, 2));
    for (Machine liar : world.witnessesOf(author).subList(0, 9)) {
      liar.tamper((_, message) ->
          message instanceof Fetched it ? new Fetched(it.request(), later, true, 0) : message);
    }

    assertThat(mesh.read(stranger(world, author), author, 1, 1, false)).isEqualTo(TRUTH);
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
