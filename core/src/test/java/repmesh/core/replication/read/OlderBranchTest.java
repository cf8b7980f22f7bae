package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.readAt;
import static repmesh.core.replication.read.Reads.readLocal;
import static repmesh.core.replication.read.Reads.synced;
import static repmesh.core.replication.read.Reads.verdict;
import static repmesh.core.replication.read.Reads.verdicts;
import static repmesh.core.replication.read.Reads.write;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.StampedEntries;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Roster;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/**
 * Seat 0 acknowledges pages on the fewest seats. Seconds later it is captured, with as many of
 * those as may lie. They forget the pages, and give others to the seats that missed them.
 */
class OlderBranchTest {
  private static final int LAST = 13;

  @ParameterizedTest
  @CsvSource({"7, 1", "7, 8", "7, 12", "9, 3"})
  void theTrueBranchTurnsFinalEverywhereThoughTheThiefsHasAsManyMarks(int seats, int forged) {
    var theft = new Split(seats);
    theft.forge(forged);
    theft.mesh.heal();

    theft.mesh.await(60_000, () -> theft.honest().stream().allMatch(it -> finalPage(it) == LAST));

    assertThat(theft.read(100, false)).containsOnly(entries(1, LAST));
    theft.mesh.run(FINAL_MILLIS);
    assertThat(theft.read(100, true)).containsOnly(entries(1, LAST));
  }

  @ParameterizedTest
  @ValueSource(ints = {11, 12, 16, 22})
  void ifHelpersDenyItNoReadChoosesAndOnlyItsHoldersGiveTheirBranch(int seats) {
    var theft = new Split(seats);
    theft.forge(3);
    theft.mesh.heal();
    theft.mesh.run(2 * FINAL_MILLIS);

    assertThat(theft.read(LAST, false)).hasOnlyElementsOfType(Reading.Unavailable.class);
    assertThat(theft.read(LAST, true))
        .noneMatch(OlderBranchTest::hasForgery)
        .filteredOn(OlderBranchTest::isTrue)
        .hasSizeGreaterThanOrEqualTo(3);
    assertThat(theft.honest()).allMatch(it -> finalPage(it) == 5);
  }

  /** The thief has a copy of the key, and signs while its owner still runs. */
  @ParameterizedTest
  @ValueSource(ints = {7, 11, 16, 22})
  void aForgeryThatCameFirstToFewerSeatsDisplacesNothing(int seats) {
    TestMesh mesh = withFinalPast(seats);
    int liars = Roster.liarsAmong(seats);
    int firstOfTheRest = Quorums.acknowledging(seats) - liars;
    List<TestNode> helpers = mesh.nodes().subList(1, liars);
    List<Runnable> forget = helpers.stream().map(Reads::snapshot).toList();
    var thief = new Thief(mesh, 0, 5);
    mesh.filter((from, to, _) -> from != 0 && to != 0);
    mesh.cut(node -> node < firstOfTheRest);
    thief.send(thief.forge(), node -> node < firstOfTheRest);
    mesh.run(5_000);
    assertThat(synced(mesh.node(liars), 0)).contains(verdict(1_006));
    List<Runnable> recall = helpers.stream().map(Reads::snapshot).toList();
    helpers.forEach(TestNode::kill);
    mesh.cut(node -> node >= liars && node < firstOfTheRest);
    helpers.forEach(it -> restore(it, forget.get(it.number() - 1)));
    mesh.filter((_, _, _) -> true);
    mesh.run(3_000);
    write(mesh, 0, 6, LAST);
    helpers.forEach(it -> restore(it, recall.get(it.number() - 1)));
    mesh.heal();
    mesh.run(3 * FINAL_MILLIS);

    assertThat(readAt(mesh, node -> node >= liars, 0, LAST, false))
        .noneMatch(OlderBranchTest::hasForgery)
        .allMatch(it -> liars > 1 || isTrue(it));
    assertThat(readAt(mesh, node -> node >= firstOfTheRest, 0, LAST, true))
        .filteredOn(OlderBranchTest::isTrue)
        .hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void theTimesOutliveAPowerCutOnEachSide() {
    var theft = new Split(7);
    theft.holders().forEach(TestNode::cutPower);
    theft.forge(7);
    theft.misled().forEach(TestNode::cutPower);
    theft.mesh.heal();
    theft.honest().forEach(TestNode::start);
    theft.mesh.run(4 * FINAL_MILLIS);

    assertThat(theft.read(LAST, false)).allMatch(OlderBranchTest::isTrue);
  }

  @Test
  void aMisledSeatGivesNoForgeryFromTheMomentThatItReachesTheHolders() {
    var theft = new Split(7);
    theft.forge(1);
    theft.mesh.heal();

    assertThat(theft.read(100, true)).noneMatch(OlderBranchTest::hasForgery);
  }

  @Test
  void norIfOneOfThoseIsGone() {
    var theft = new Split(7);
    theft.forge(1);
    theft.holders().getFirst().kill();
    theft.mesh.heal();
    theft.mesh.run(FINAL_MILLIS);

    assertThat(readLocal(theft.mesh, 6, 0)).isInstanceOf(Reading.Unavailable.class);
    assertThat(readLocal(theft.mesh, 2, 0)).matches(OlderBranchTest::isTrue);
  }

  @Test
  void aThiefThatGivesEachHolderAnotherSequelHidesNothing() {
    var theft = new Split(7);
    theft.mesh.run(4_000);
    for (TestNode holder : theft.holders()) {
      var thief = new Thief(theft.mesh, 0, LAST);
      theft.mesh.filter((_, _, _) -> false);
      thief.send(thief.forge(), node -> node == holder.number());
    }
    theft.mesh.run(500);
    theft.mesh.filter((_, _, _) -> true);
    theft.forge(2);
    theft.mesh.heal();
    theft.mesh.run(8 * FINAL_MILLIS);

    assertThat(theft.read(LAST, false)).allMatch(OlderBranchTest::isTrue);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clocksThatAreBehindAtTheMisledSeatsDoNotMakeTheForgeryTheOlder(boolean restart) {
    var theft = new Split(7, 60_000);
    List<TestNode> behind =
        theft.mesh.nodes().stream().filter(it -> !theft.holders().contains(it)).toList();
    behind.stream().filter(_ -> restart).forEach(TestNode::kill);
    behind.forEach(node -> node.stepClock(-50_000));
    behind.stream().filter(_ -> restart).forEach(TestNode::start);
    theft.forge(3);
    theft.mesh.heal();
    theft.mesh.run(4 * FINAL_MILLIS);

    assertThat(theft.holders()).allMatch(it -> synced(it, 0).equals(verdicts(1, LAST)));
    assertThat(theft.read(6, false)).noneMatch(OlderBranchTest::hasForgery);
  }

  /** Liars can give a later page W marks, and then side with the older. */
  @ParameterizedTest
  @ValueSource(ints = {7, 11, 16, 22})
  void anOlderPageNeverDisplacesALaterOneThatWasRead(int seats) {
    TestMesh mesh = withFinalPast(seats);
    int liars = Roster.liarsAmong(seats);
    int firstOfTheRest = seats - Quorums.wide(seats) + liars;
    var older = new Thief(mesh, 0, 5);
    var later = new Thief(mesh, 0, 5);
    mesh.filter((from, to, _) -> from != 0 && to != 0);
    List<TestNode> helpers = mesh.nodes().subList(1, liars);
    List<Runnable> forget = helpers.stream().map(Reads::snapshot).toList();
    mesh.cut(node -> node < firstOfTheRest);
    older.send(older.forge(), node -> node < firstOfTheRest);
    mesh.run(5_000);
    List<Runnable> recall = helpers.stream().map(Reads::snapshot).toList();
    helpers.forEach(TestNode::kill);
    mesh.cut(node -> node >= liars && node < firstOfTheRest);
    helpers.forEach(it -> restore(it, forget.get(it.number() - 1)));
    mesh.run(3_000);
    long laterMillis = mesh.nowMillis();
    later.send(later.forge(), node -> node < liars || node >= firstOfTheRest);
    mesh.run(500);
    assertThat(Reads.read(mesh, seats - 1, 0, 1, 6, false)).isEqualTo(later.reading());

    helpers.forEach(it -> restore(it, recall.get(it.number() - 1)));
    mesh.heal();
    mesh.run(3 * FINAL_MILLIS);

    assertThat(mesh.running()).noneMatch(it -> it.core().finalHead(0).equals(older.head()));
    assertThat(readAt(mesh, node -> node >= liars, 0, 6, false))
        .noneMatch(
            it -> it instanceof Reading.Entries given && stampOfTheSixth(given) < laterMillis);
  }

  @Test
  void thePagesBeforeASplitAreReadBeforeTheyAreFinal() {
    TestMesh mesh = withFinalPast(7);
    mesh.loseAll(MessageType.CHECKPOINT);
    write(mesh, 0, 6, LAST);
    var one = new Thief(mesh, 0, LAST);
    var other = new Thief(mesh, 0, LAST);
    mesh.filter((_, _, _) -> false);
    one.send(one.forge(), node -> node % 2 == 0);
    other.send(other.forge(), node -> node % 2 == 1);
    mesh.run(500);
    mesh.node(0).kill();
    mesh.filter((_, _, _) -> true);

    assertThat(readAt(mesh, _ -> true, 0, LAST, false)).containsOnly(entries(1, LAST));
    assertThat(mesh.running()).allMatch(it -> finalPage(it) == 5);
  }

  private static final class Split {
    final TestMesh mesh;
    private final int seats;
    private final int liars;
    private final int acknowledging;
    private final List<Runnable> forget;

    Split(int seats) {
      this(seats, 0);
    }

    Split(int seats, long cutMillis) {
      this.seats = seats;
      liars = Roster.liarsAmong(seats);
      acknowledging = Quorums.acknowledging(seats);
      mesh = withFinalPast(seats);
      forget = mesh.nodes().stream().limit(liars).map(Reads::snapshot).toList();
      mesh.cut(node -> node >= acknowledging);
      mesh.run(cutMillis);
      write(mesh, 0, 6, LAST);
    }

    void forge(int pages) {
      IntPredicate isHolder = node -> node >= liars && node < acknowledging;
      mesh.nodes().stream().limit(liars).forEach(TestNode::kill);
      mesh.cut(isHolder);
      IntStream.range(0, liars).forEach(liar -> restore(mesh.node(liar), forget.get(liar)));
      mesh.run(6_000);
      var thief = new Thief(mesh, 0, 5);
      mesh.filter((_, _, _) -> true);
      IntStream.range(0, pages).forEach(_ -> thief.send(thief.forge(), isHolder.negate()));
      mesh.run(500);
      assertThat(misled()).allMatch(it -> synced(it, 0).contains(verdict(1_005 + pages)));
    }

    List<TestNode> honest() {
      return mesh.nodes().subList(liars, seats);
    }

    List<TestNode> holders() {
      return mesh.nodes().subList(liars, acknowledging);
    }

    List<TestNode> misled() {
      return mesh.nodes().subList(acknowledging, seats);
    }

    List<Reading> read(int limit, boolean local) {
      return readAt(mesh, node -> node >= liars, 0, limit, local);
    }
  }

  private static void restore(TestNode node, Runnable putBack) {
    if (node.isRunning()) {
      node.kill();
    }
    putBack.run();
    node.start();
  }

  private static boolean isTrue(Reading reading) {
    return reading instanceof Reading.Entries it && it.entries().equals(verdicts(1, LAST));
  }

  private static boolean hasForgery(Reading reading) {
    return reading instanceof Reading.Entries it && !verdicts(1, LAST).containsAll(it.entries());
  }

  private static long stampOfTheSixth(Reading.Entries given) {
    return ((StampedEntries) given.entries()).stampMillis(5);
  }

  private static long finalPage(TestNode node) {
    return node.core().finalHead(0).number();
  }

  private static TestMesh withFinalPast(int seats) {
    TestMesh mesh = TestMesh.ready(seats, seats);
    write(mesh, 0, 1, 5);
    mesh.awaitAll(FINAL_MILLIS, node -> finalPage(node) == 5);
    mesh.run(6_000);
    return mesh;
  }
}
