package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.readAt;
import static repmesh.core.replication.read.Reads.synced;
import static repmesh.core.replication.read.Reads.verdict;
import static repmesh.core.replication.read.Reads.write;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.LogRetention;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.roster.SignedRoster;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/**
 * A closing covers every page that may have been acknowledged and that a survivor holds, and
 * nothing is added after it. The log is that of seat 0.
 */
class ClosingCoversTest {
  private static final long MINUTE = 60_000;

  /** Until the roster is in force no seat gets a page that it lacks, so the closing lists them. */
  @ParameterizedTest
  @CsvSource({"5, 1", "5, 9", "7, 1", "7, 9", "11, 1", "11, 9", "20, 1", "20, 9"})
  void pagesThatAreListedBesideLostOnesAreRead(int seats, int lostPages) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    int away = mesh.founders().roster().liarsAtMost() + (seats == 5 ? 2 : 0);
    int pledgers = seats - Quorums.wide(mesh.founders().roster()) - (seats == 5 ? 1 : 0);
    write(mesh, 0, 1, 2);
    mesh.run(FINAL_MILLIS);
    List<TestNode> late = mesh.nodes().subList(seats - away, seats);
    late.forEach(TestNode::kill);
    mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.CHECKPOINT);
    write(mesh, 0, 3, 5);
    pledgeAndLose(mesh, pledgers, 6, lostPages);
    showNoPages(mesh);
    late.forEach(TestNode::start);

    change(mesh, rotating(mesh, 1), false, (_, _) -> {});
    mesh.filter((_, _, _) -> true);
    mesh.run(3 * FINAL_MILLIS);

    assertThat(readAt(mesh, _ -> true, 0, 5, false)).containsOnly(entries(1, 5));
  }

  /**
   * The seats that have marked page 5 state only the lost pages after it, and its holder is away.
   */
  @ParameterizedTest
  @ValueSource(ints = {7, 11})
  void pagesThatNoListHadRoomForAreReadOnceTheirHolderIsBack(int seats) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    Roster founders = mesh.founders().roster();
    write(mesh, 0, 1, 2);
    mesh.run(FINAL_MILLIS);
    int marking = Quorums.wide(founders) + founders.liarsAtMost();
    List<TestNode> late = mesh.nodes().subList(marking, seats);
    late.forEach(TestNode::kill);
    mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.CHECKPOINT);
    write(mesh, 0, 3, 4);
    var away = new ArrayList<>(List.of(mesh.node(lastHolder(mesh, 0, 5))));
    mesh.running().reversed().stream()
        .filter(it -> !away.contains(it))
        .limit(seats - Quorums.wide(founders) - 2)
        .toList()
        .forEach(away::add);
    away.forEach(TestNode::kill);
    for (int seq = 6; seq < 200; seq++) {
      mesh.node(0).post("key-" + seq, verdict(seq));
      mesh.run(300);
    }
    mesh.node(0).kill();
    List<TestNode> pledgers = mesh.running();
    pledgers.forEach(TestNode::kill);
    pledgers.forEach(Reads::wipe);
    late.forEach(TestNode::start);

    change(mesh, rotating(mesh, 1), false, (_, _) -> {});
    mesh.filter((_, _, _) -> true);
    away.forEach(TestNode::start);
    mesh.run(4 * FINAL_MILLIS);

    assertThat(readAt(mesh, _ -> true, 0, 5, false)).containsOnly(entries(1, 5));
  }

  /** One seat has given a thief a receipt for a rival, and the true pages are shown to nobody. */
  @Test
  void aListedPageOfAThiefDisplacesNoneThatWasAcknowledged() {
    TestMesh mesh = TestMesh.ready(5, 1);
    write(mesh, 0, 1, 2);
    mesh.run(FINAL_MILLIS);
    var thief = new Thief(mesh, 0, 2);
    mesh.filter((_, _, _) -> true);
    mesh.connect((a, b) -> (a < 3) == (b < 3));
    write(mesh, 0, 3, 90);
    mesh.nodes().subList(0, 3).forEach(TestNode::kill);
    mesh.heal();
    mesh.node(1).data().wipe();
    mesh.node(1).start();
    thief.send(thief.forge(), seat -> seat >= 3);
    mesh.run(2_000);

    change(mesh, rotating(mesh, 2), false, (_, _) -> {});
    mesh.run(3 * FINAL_MILLIS);

    assertThat(readAt(mesh, _ -> true, 0, 3, false)).doesNotContain(thief.reading());
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 7, 11, 20})
  void aRetiredKeysLogDoesNotGrowByPagesThatComeLate(int seats) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    int island = mesh.founders().roster().liarsAtMost() + 1;
    write(mesh, 0, 1, 2);
    mesh.run(FINAL_MILLIS);
    mesh.cut(seat -> seat < island);
    mesh.node(0).post("late", verdict(3));
    mesh.run(5_000);
    SignedRoster next = TestMesh.sign(rotating(mesh, 1));
    mesh.node(seats - 1).core().enrol(next, _ -> {});
    mesh.await(15_000, () -> mesh.node(seats - 1).core().rosterInForce().version() == 2);
    assertThat(readAt(mesh, seat -> seat >= island, 0, 100, false)).containsOnly(entries(1, 2));

    startNewKeys(mesh, next, TestNode::takeOverMachineOf);
    mesh.heal();
    mesh.run(4 * FINAL_MILLIS);
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 2));

    change(mesh, next.roster().move("sensor-1", "here:7300"), false, (_, _) -> {});
    mesh.run(2 * FINAL_MILLIS);
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 2));
  }

  @Test
  void aForcedRosterKeepsWhatFollowsExpiredPages() {
    var mesh = new TestMesh(5, 1, new Rules(0.21, MINUTE, MINUTE));
    mesh.awaitAll(20_000, node -> node.core().unreadyReason() == null);
    var retention = Map.of(LogRetention.SETTING, List.of("0.001"));
    change(mesh, mesh.founders().roster().set(retention), false, (_, _) -> {});

    forceAfter(mesh, () -> mesh.run(18 * MINUTE), 3, 0);
  }

  @ParameterizedTest
  @CsvSource({"7, 4, 0", "7, 1, 3", "7, 6, 0", "11, 6, 0", "11, 9, 0", "20, 6, 4"})
  void andWhatFollowsArchivedOnes(int seats, int rotated, int retired) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    change(mesh, mesh.founders().roster().move("sensor-1", "here:7300"), false, (_, _) -> {});
    Runnable archive =
        () -> {
          mesh.run(FINAL_MILLIS);
          for (TestNode node : mesh.nodes()) {
            List.of(0, seats - 1).forEach(log -> node.data().archive(log, 4));
            node.data().editSpool(List::clear);
          }
        };

    forceAfter(mesh, archive, rotated, retired);
  }

  /** Seats are lost once the first pages of two logs have gone. One holder of log 0 is left. */
  private static void forceAfter(TestMesh mesh, Runnable removal, int rotated, int retired) {
    int seats = mesh.nodes().size();
    int survivor = lastHolder(mesh, 0, 1);
    write(mesh, 0, 2, 5);
    write(mesh, seats - 1, 1, 5);
    removal.run();
    write(mesh, 0, 6, 8);
    assertThat(synced(mesh.node(survivor), 0)).doesNotContain(verdict(1)).contains(verdict(8));
    List<Integer> lost =
        IntStream.range(0, seats)
            .filter(seat -> seat != survivor)
            .limit(rotated + retired)
            .boxed()
            .toList();
    lost.forEach(seat -> mesh.node(seat).kill());
    Roster next = mesh.node(survivor).core().roster().roster();
    for (int i = 0; i < lost.size(); i++) {
      String name = "sensor-" + lost.get(i);
      next =
          i < rotated ? next.rotate(name, FakeSigner.numbered(seats + i).key()) : next.retire(name);
    }

    change(mesh, next, true, (_, _) -> {});
    mesh.run(2 * FINAL_MILLIS);

    for (TestNode node : mesh.running()) {
      assertThat(Reads.read(mesh, node.number(), 0, 6, 3, false)).isEqualTo(entries(6, 8));
    }
  }

  @ParameterizedTest
  @CsvSource({"5, 3", "7, 4", "7, 6", "11, 9", "20, 17"})
  void aForcedRosterKeepsWhatSurvivorsShowOnlyAfterItsClosing(int seats, int lost) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    write(mesh, 0, 1, 2);
    mesh.run(FINAL_MILLIS);
    write(mesh, 0, 3, 5);
    assertThat(mesh.nodes().subList(lost, seats)).anyMatch(it -> synced(it, 0).size() == 5);
    mesh.nodes().subList(0, lost).forEach(TestNode::kill);
    showNoPages(mesh);

    change(mesh, rotating(mesh, lost), true, (_, _) -> {});
    mesh.filter((_, _, _) -> true);
    mesh.run(3 * FINAL_MILLIS);

    assertThat(readAt(mesh, _ -> true, 0, 5, false)).containsOnly(entries(1, 5));
  }

  @ParameterizedTest
  @CsvSource({"5, 3", "7, 5", "11, 7", "20, 12"})
  void toForceAgainTakesInWhatAHolderHasBroughtBack(int seats, int lost) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    write(mesh, 0, 1, 2);
    mesh.run(FINAL_MILLIS);
    List<TestNode> survivors = mesh.nodes().subList(lost, seats);
    survivors.forEach(TestNode::kill);
    write(mesh, 0, 3, 4);
    TestNode holder = mesh.node(lastHolder(mesh, 0, 5));
    mesh.running().forEach(TestNode::kill);
    survivors.forEach(TestNode::start);
    change(mesh, rotating(mesh, lost), true, (_, _) -> {});

    TestNode heir = mesh.node(seats + holder.number());
    heir.kill();
    Roster next =
        heir.roster()
            .roster()
            .rotate("sensor-" + holder.number(), FakeSigner.numbered(seats + lost).key());
    change(mesh, next, true, (node, _) -> node.data().restore(holder.data().backup()));
    mesh.run(3 * FINAL_MILLIS);

    assertThat(readAt(mesh, _ -> true, 0, 5, false)).containsOnly(entries(1, 5));
  }

  @ParameterizedTest
  @CsvSource({"5, 3", "7, 5", "11, 7"})
  void aLostSeatThatDidNotCountYetIsGivenUpLikeAnyOther(int seats, int lost) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    long date = mesh.nowMillis() + 120 * MINUTE;
    SignedRoster added =
        TestMesh.sign(mesh.founders().roster().add(TestMesh.applicant(seats), date));
    mesh.node(0).core().enrol(added, _ -> {});
    mesh.awaitAll(MINUTE, it -> it.core().rosterInForce().version() == 2);
    mesh.add(seats, added, null).start();
    mesh.awaitAll(MINUTE, it -> it.core().unreadyReason() == null);
    write(mesh, seats, 1, 2);
    mesh.run(FINAL_MILLIS);
    List<TestNode> survivors = mesh.nodes().subList(lost, seats);
    survivors.forEach(TestNode::kill);
    write(mesh, seats, 3, 5);
    TestNode holder =
        mesh.nodes().subList(0, lost).stream()
            .filter(it -> synced(it, seats).contains(verdict(5)))
            .findFirst()
            .orElseThrow();
    mesh.running().forEach(TestNode::kill);
    survivors.forEach(TestNode::start);
    Roster next = added.roster().retire("sensor-" + seats);
    for (int seat = 0; seat < lost; seat++) {
      next = next.rotate("sensor-" + seat, FakeSigner.numbered(seats + 1 + seat).key());
    }
    change(mesh, next, true, (_, _) -> {});
    mesh.run(FINAL_MILLIS);
    assertThat(readAt(mesh, _ -> true, seats, 100, false)).doesNotContain(entries(1, 2));

    TestNode heir = mesh.node(seats + 1 + holder.number());
    heir.kill();
    var key = FakeSigner.numbered(seats + 1 + lost).key();
    next = heir.roster().roster().rotate("sensor-" + holder.number(), key);
    change(mesh, next, true, (node, _) -> node.data().restore(holder.data().backup()));
    mesh.run(3 * FINAL_MILLIS);

    assertThat(readAt(mesh, _ -> true, seats, 5, false)).containsOnly(entries(1, 5));
  }

  /** Over f survivors have the final heads only if a log's author counts among them. */
  @ParameterizedTest
  @CsvSource({"7, 4", "11, 7"})
  void aSurvivorThatMissedArchivedPagesHoldsNoForcedRosterUp(int seats, int lost) {
    TestMesh mesh = withALaggingSurvivor(seats, lost);

    change(mesh, rotating(mesh.node(lost).roster().roster(), lost), true, (_, _) -> {});
    mesh.run(2 * FINAL_MILLIS);

    for (TestNode node : mesh.running()) {
      assertThat(Reads.read(mesh, node.number(), lost, 6, 3, false)).isEqualTo(entries(6, 8));
    }
  }

  @ParameterizedTest
  @CsvSource({"7, 5", "11, 9"})
  void aLoneSurvivorsLogDoesNotEndWhereALaggingOneLeftIt(int seats, int lost) {
    TestMesh mesh = withALaggingSurvivor(seats, lost);

    change(mesh, rotating(mesh.node(lost).roster().roster(), lost), true, (_, _) -> {});
    mesh.run(2 * FINAL_MILLIS);
    assertHasNoKnownEnd(mesh, seat -> seat != lost, lost, 1);
    mesh.node(lost).kill();
    assertHasNoKnownEnd(mesh, _ -> true, lost, 1);

    mesh.node(lost).start();
    Roster next = mesh.node(lost).roster().roster();
    for (Reporter seat : next.seats()) {
      if (seat.number() != lost) {
        mesh.node(seat.number()).kill();
        next = next.rotate(seat.name(), FakeSigner.numbered(next.rows().size()).key());
      }
    }
    change(
        mesh,
        next,
        true,
        (node, first) -> {
          if (first.number() > lost) {
            node.takeOverMachineOf(first);
          }
        });
    mesh.run(2 * FINAL_MILLIS);

    write(mesh, lost, 9, 9);
    for (TestNode node : mesh.running()) {
      assertThat(Reads.read(mesh, node.number(), lost, 6, 100, false)).isEqualTo(entries(6, 9));
    }
  }

  /** The author is a guest of a surviving seat, or a seat that the forced roster keeps. */
  @ParameterizedTest
  @CsvSource({"7, 5, true", "11, 8, true", "11, 8, false", "20, 16, false"})
  void theLogOfAnAuthorThatIsDownHasNoKnownEndUntilItIsBack(int seats, int lost, boolean isGuest) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    int author = isGuest ? addGuest(mesh, lost) : seats - 1;
    forceWithout(mesh, author, lost);
    assertHasNoKnownEnd(mesh, _ -> true, author, 1);

    mesh.node(author).start();
    mesh.run(3 * FINAL_MILLIS);
    write(mesh, author, 5, 5);
    mesh.node(author).kill();
    assertThat(readAt(mesh, _ -> true, author, 100, false)).containsOnly(entries(1, 5));

    change(mesh, moved(mesh, lost), false, (_, _) -> {});
    assertThat(readAt(mesh, _ -> true, author, 100, false)).containsOnly(entries(1, 5));
  }

  @Test
  void anEndThatItHasShownOutlastsARestartOfAllAndItsNewKey() {
    TestMesh mesh = TestMesh.ready(7, 1);
    forceWithout(mesh, 6, 4);
    mesh.node(6).start();
    mesh.run(3 * FINAL_MILLIS);
    mesh.node(6).kill();

    List<TestNode> others = mesh.running();
    others.forEach(TestNode::cutPower);
    others.forEach(TestNode::start);
    mesh.awaitAll(MINUTE, it -> it.core().unreadyReason() == null);

    assertThat(readAt(mesh, _ -> true, 6, 100, false)).containsOnly(entries(1, 4));
    Roster next = mesh.node(4).roster().roster().rotate("sensor-6", FakeSigner.numbered(11).key());
    change(mesh, next, false, (_, _) -> {});
    assertThat(readAt(mesh, _ -> true, 6, 100, false)).containsOnly(entries(1, 4));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 7, 8, 9, 10})
  void aSeatThatMissedItTakesItFromTheNextClosing(int absent) {
    TestMesh mesh = TestMesh.ready(7, 1);
    forceWithout(mesh, 6, 4);
    mesh.node(absent).kill();
    mesh.node(6).start();
    mesh.run(3 * FINAL_MILLIS);
    mesh.node(6).kill();
    List<TestNode> others = mesh.running();
    others.forEach(TestNode::kill);
    others.forEach(TestNode::start);
    mesh.node(absent).start();
    mesh.awaitAll(MINUTE, it -> it.core().unreadyReason() == null);

    change(mesh, moved(mesh, 4), false, (_, _) -> {});

    assertThat(readAt(mesh, _ -> true, 6, 100, false)).containsOnly(entries(1, 4));
  }

  @Test
  void norAfterRestartsAndNewKeysOnEmptyDisks() {
    TestMesh mesh = TestMesh.ready(7, 1);
    int guest = addGuest(mesh, 5);
    forceWithout(mesh, guest, 5);

    for (int seat : List.of(0, 1, 2, 3, 4, 6)) {
      Roster roster = mesh.node(5).roster().roster();
      String name = "sensor-" + seat;
      int key = roster.rows().size();
      int former =
          roster.seats().stream().filter(it -> it.seat() == seat).findAny().orElseThrow().number();
      mesh.node(former).kill();
      change(mesh, roster.rotate(name, FakeSigner.numbered(key).key()), false, (_, _) -> {});
      mesh.awaitAll(MINUTE, it -> it.core().unreadyReason() == null);
    }
    mesh.node(5).kill();
    mesh.node(5).start();
    mesh.awaitAll(MINUTE, it -> it.core().unreadyReason() == null);

    assertHasNoKnownEnd(mesh, _ -> true, guest, 1);
  }

  @Test
  void ifItIsRetiredMeanwhileToForceAgainTakesInWhatAHolderHas() {
    TestMesh mesh = TestMesh.ready(11, 1);
    forceWithout(mesh, 10, 8);
    change(mesh, mesh.node(8).roster().roster().retire("sensor-10"), false, (_, _) -> {});
    assertHasNoKnownEnd(mesh, _ -> true, 10, 1);

    TestNode holder =
        mesh.nodes().stream().filter(it -> synced(it, 10).size() == 4).findFirst().orElseThrow();
    mesh.node(11 + holder.number()).kill();
    var key = FakeSigner.numbered(19).key();
    Roster next = mesh.node(8).roster().roster().rotate("sensor-" + holder.number(), key);
    change(mesh, next, true, (node, _) -> node.data().restore(holder.data().backup()));
    mesh.run(3 * FINAL_MILLIS);

    assertThat(readAt(mesh, _ -> true, 10, 4, false)).containsOnly(entries(1, 4));
  }

  @Test
  void theLogOfAnAuthorThatTakesPartKeepsItsEnd() {
    TestMesh mesh = TestMesh.ready(7, 1);
    int guest = addGuest(mesh, 5);
    List.of(guest, 6).forEach(log -> write(mesh, log, 1, 2));
    mesh.nodes().subList(0, 5).forEach(TestNode::kill);
    change(mesh, rotating(mesh, 5), true, (_, _) -> {});
    List.of(guest, 6).forEach(log -> mesh.node(log).kill());
    mesh.node(5).kill();
    mesh.node(5).start();
    mesh.run(FINAL_MILLIS);

    for (int log : List.of(guest, 6)) {
      assertThat(readAt(mesh, _ -> true, log, 100, false)).containsOnly(entries(1, 2));
    }
  }

  /** Only the author and the first seats, which are lost, have its entries 2 to 4. */
  private static void forceWithout(TestMesh mesh, int author, int lost) {
    write(mesh, author, 1, 1);
    mesh.run(FINAL_MILLIS);
    List<TestNode> survivors =
        mesh.nodes().stream().skip(lost).filter(it -> it.number() != author).toList();
    survivors.forEach(TestNode::kill);
    mesh.run(FINAL_MILLIS);
    write(mesh, author, 2, 4);
    mesh.running().forEach(TestNode::kill);
    survivors.forEach(TestNode::start);
    change(mesh, rotating(mesh, lost), true, (_, _) -> {});
    mesh.run(FINAL_MILLIS);
  }

  private static void assertHasNoKnownEnd(TestMesh mesh, IntPredicate at, int log, int proved) {
    assertThat(readAt(mesh, at, log, 100, false))
        .allSatisfy(it ->
            assertThat(it)
                .isInstanceOfSatisfying(
                    Reading.Unavailable.class,
                    refusal -> {
                      assertThat(refusal.reason()).contains("a roster was forced");
                      assertThat(refusal.proved()).isEqualTo(entries(1, proved));
                    }));
  }

  private static int addGuest(TestMesh mesh, int sponsor) {
    var key = FakeSigner.numbered(Reporter.FIRST_GUEST);
    var invited = new ArrayList<Invitation>();
    mesh.node(sponsor).core().invite(key.key(), "guest", invited::add);
    mesh.await(5_000, () -> !invited.isEmpty());
    int guest = invited.getFirst().number();
    mesh.awaitAll(5_000, it -> it.core().directory().find(guest) != null);
    mesh.add(guest, key, mesh.founders(), invited.getFirst()).start();
    mesh.awaitAll(20_000, it -> it.core().unreadyReason() == null);
    return guest;
  }

  private static Roster moved(TestMesh mesh, int seat) {
    return mesh.node(seat).roster().roster().move("sensor-" + seat, "there:7300");
  }

  @Test
  void aNewKeyForTheLaggingSurvivorLeavesTheOthersLogWhole() {
    TestMesh mesh = withALaggingSurvivor(7, 5);
    mesh.node(6).kill();
    Roster next =
        rotating(mesh.node(5).roster().roster(), 5)
            .rotate("sensor-6", FakeSigner.numbered(12).key());

    change(
        mesh,
        next,
        true,
        (node, former) -> {
          if (former.number() == 6) {
            node.takeOverMachineOf(former);
          }
        });
    mesh.run(2 * FINAL_MILLIS);

    for (TestNode node : mesh.running()) {
      assertThat(Reads.read(mesh, node.number(), 5, 6, 3, false)).isEqualTo(entries(6, 8));
    }
  }

  /** The last seat is down while the first survivor writes pages, and those are archived. */
  private static TestMesh withALaggingSurvivor(int seats, int lost) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    write(mesh, lost, 1, 1);
    mesh.run(FINAL_MILLIS);
    change(mesh, mesh.founders().roster().move("sensor-1", "here:7300"), false, (_, _) -> {});
    mesh.run(FINAL_MILLIS);
    mesh.node(seats - 1).kill();
    write(mesh, lost, 2, 5);
    mesh.run(FINAL_MILLIS);
    for (TestNode node : mesh.running()) {
      node.data().archive(lost, 4);
      node.data().editSpool(List::clear);
    }
    write(mesh, lost, 6, 8);
    mesh.run(FINAL_MILLIS);
    mesh.nodes().subList(0, lost).forEach(TestNode::kill);
    mesh.running().forEach(TestNode::kill);
    mesh.run(MINUTE);
    mesh.nodes().subList(lost, seats - 1).forEach(TestNode::start);
    mesh.node(seats - 1).start();
    return mesh;
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 11, 20})
  void aForkThatSplitsTheSurvivorsHoldsNoForcedRosterUp(int seats) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    write(mesh, 0, 1, 2);
    mesh.run(FINAL_MILLIS);
    var one = new Thief(mesh, 0, 2);
    var other = new Thief(mesh, 0, 2);
    mesh.connect((a, b) -> a == 0 || b == 0 || a % 2 == b % 2);
    one.send(one.forge(), seat -> seat % 2 == 0);
    other.send(other.forge(), seat -> seat % 2 == 1);
    mesh.run(1_000);
    mesh.node(0).kill();
    mesh.heal();
    mesh.run(5_000);

    change(mesh, mesh.founders().roster().retire("sensor-0"), true, (_, _) -> {});

    assertThat(readAt(mesh, _ -> true, 0, 2, false)).containsOnly(entries(1, 2));
  }

  /** The thief leads the seats that have marked page 3 apart, so they agree on no plain row. */
  @ParameterizedTest
  @ValueSource(ints = {7, 11, 20})
  void aForkedLogIsClosedAfterItsLastAcknowledgedPage(int seats) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    Roster founders = mesh.founders().roster();
    int misled = Quorums.wide(founders) + founders.liarsAtMost();
    write(mesh, 0, 1, 2);
    mesh.run(FINAL_MILLIS);
    var rival = new Thief(mesh, 0, 2);
    mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.CHECKPOINT);
    mesh.connect((a, b) -> (a < misled) == (b < misled));
    write(mesh, 0, 3, 3);
    var one = new Thief(mesh, 0, 3);
    var other = new Thief(mesh, 0, 3);
    mesh.filter((from, _, frame) -> from != 0 && MessageType.of(frame) != MessageType.CHECKPOINT);
    mesh.connect((a, b) -> a == 0 || b == 0 || ((a < misled) == (b < misled) && a % 2 == b % 2));
    rival.send(rival.forge(), seat -> seat >= misled);
    one.send(one.forge(), seat -> seat < misled && seat % 2 == 0);
    other.send(other.forge(), seat -> seat < misled && seat % 2 == 1);
    mesh.run(1_000);
    mesh.node(0).kill();
    mesh.connect((a, b) -> a % 2 == b % 2);
    mesh.run(5_000);
    mesh.heal();
    mesh.run(5_000);

    change(mesh, rotating(mesh, misled - 1), false, TestNode::takeOverMachineOf);
    mesh.filter((_, _, _) -> true);
    mesh.run(3 * FINAL_MILLIS);

    assertThat(readAt(mesh, _ -> true, 0, 3, false)).containsOnly(entries(1, 3));
  }

  /** The author signs more pages, which only so many seats mark. All copies of those are lost. */
  private static void pledgeAndLose(TestMesh mesh, int pledgers, int first, int pages) {
    mesh.connect((a, b) -> (a <= pledgers) == (b <= pledgers));
    for (int seq = first; seq < first + pages; seq++) {
      mesh.node(0).post("key-" + seq, verdict(seq));
      mesh.run(300);
    }
    mesh.run(500);
    mesh.nodes().subList(0, pledgers + 1).forEach(TestNode::kill);
    mesh.connect((_, _) -> true);
    mesh.nodes().subList(1, pledgers + 1).forEach(Reads::wipe);
  }

  private static void showNoPages(TestMesh mesh) {
    var types = EnumSet.of(MessageType.PROOF, MessageType.REFILL, MessageType.CHECKPOINT);
    mesh.filter((_, _, frame) -> !types.contains(MessageType.of(frame)));
  }

  /** Has that entry acknowledged, and returns the last running seat that holds it. */
  private static int lastHolder(TestMesh mesh, int log, int seq) {
    write(mesh, log, seq, seq);
    return mesh.running().reversed().stream()
        .filter(it -> synced(it, log).contains(verdict(seq)))
        .findFirst()
        .orElseThrow()
        .number();
  }

  private static Roster rotating(TestMesh mesh, int firstSeats) {
    return rotating(mesh.founders().roster(), firstSeats);
  }

  private static Roster rotating(Roster before, int firstSeats) {
    Roster roster = before;
    int seats = roster.seatCount();
    for (int seat = 0; seat < firstSeats; seat++) {
      roster = roster.rotate("sensor-" + seat, FakeSigner.numbered(seats + seat).key());
    }
    return roster;
  }

  private static void change(
      TestMesh mesh, Roster roster, boolean isForced, BiConsumer<TestNode, TestNode> inherit) {
    SignedRoster next = isForced ? TestMesh.signForced(roster) : TestMesh.sign(roster);
    TestNode at =
        mesh.running().reversed().stream()
            .filter(it -> roster.isSeated(it.number()))
            .findFirst()
            .orElseThrow();
    at.core().enrol(next, _ -> {});
    if (!isForced) {
      mesh.await(MINUTE, () -> at.core().isRosterHandedOver());
    }
    startNewKeys(mesh, next, inherit);
    mesh.awaitAll(MINUTE, it -> it.core().rosterInForce().version() == next.roster().version());
  }

  private static void startNewKeys(
      TestMesh mesh, SignedRoster next, BiConsumer<TestNode, TestNode> inherit) {
    var rows = next.roster().rows();
    long known = mesh.nodes().stream().filter(it -> !Reporter.isGuest(it.number())).count();
    for (int key = (int) known; key < rows.size(); key++) {
      TestNode former = mesh.node(rows.get(key).seat());
      former.kill();
      TestNode node = mesh.add(key, next, null);
      inherit.accept(node, former);
      node.start();
    }
  }
}
