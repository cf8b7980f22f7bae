package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.isRepaired;
import static repmesh.core.replication.read.Reads.read;
import static repmesh.core.replication.read.Reads.readAll;
import static repmesh.core.replication.read.Reads.readAt;
import static repmesh.core.replication.read.Reads.readLocal;
import static repmesh.core.replication.read.Reads.synced;
import static repmesh.core.replication.read.Reads.verdict;
import static repmesh.core.replication.read.Reads.verdicts;
import static repmesh.core.replication.read.Reads.wipe;
import static repmesh.core.replication.read.Reads.witnesses;
import static repmesh.core.replication.read.Reads.write;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.host.Timing;
import repmesh.core.log.StoredPage;
import repmesh.core.membership.Quorums;
import repmesh.core.replication.AskReceipt;
import repmesh.core.roster.Roster;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** Seat 0 is captured. It and its helpers are as many as there may be liars. */
class StolenKeyTest {
  @ParameterizedTest
  @ValueSource(ints = {7, 16, 40, 100})
  void aThiefWithLyingHoldersRewritesNothingThatIsFinal(int seats) {
    TestMesh mesh = withFinalPast(seats);
    List<Integer> witnesses = witnesses(mesh, 0);
    List<Integer> liars = witnesses.subList(0, Math.min(helpers(seats), witnesses.size() - 2));
    IntPredicate honest = node -> node != 0 && !liars.contains(node);
    var thief = new Thief(mesh, 0, 1);
    List<StoredPage> forged = Stream.generate(thief::forge).limit(4).toList();
    thief.lieWith(liars);
    TestNode wiped = mesh.node(witnesses.getLast());
    wipe(wiped);
    forged.forEach(page -> thief.send(page, honest));

    assertThat(readAt(mesh, honest, 0, 100, false)).containsOnly(entries(1, 5));
    mesh.await(20_000, () -> isRepaired(wiped));
    assertThat(synced(wiped, 0)).isEqualTo(verdicts(1, 5));
    assertThat(readAt(mesh, honest, 0, 100, true)).isSubsetOf(entries(1, 5), entries(1, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 100})
  void withEveryHonestHolderSilencedAReadFailsAndGivesNoForgery(int seats) {
    TestMesh mesh = withFinalPast(seats);
    List<Integer> liars = witnesses(mesh, 0).stream().limit(helpers(seats)).toList();
    IntPredicate honest = node -> node != 0 && !liars.contains(node);
    var thief = new Thief(mesh, 0, 0);
    IntStream.range(0, 7).forEach(_ -> thief.forge());
    thief.lieWith(liars);
    List<TestNode> holders =
        mesh.nodes().stream()
            .filter(it -> honest.test(it.number()) && synced(it, 0).size() == 5)
            .toList();
    mesh.nodes().stream()
        .filter(it -> honest.test(it.number()) && !synced(it, 0).isEmpty())
        .forEach(TestNode::kill);
    IntPredicate readers = honest.and(node -> node % 4 == 1);
    assertThat(readAt(mesh, readers, 0, 5, false)).hasOnlyElementsOfType(Reading.Unavailable.class);

    holders.getFirst().start();
    mesh.run(Timing.SPREAD_MILLIS);
    assertThat(readAt(mesh, readers, 0, 5, false)).containsOnly(entries(1, 5));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 16})
  void liarsThatVouchForAForgedPastAreNotBelieved(int seats) {
    TestMesh mesh = withFinalPast(seats);
    var thief = new Thief(mesh, 0, 0);
    StoredPage forged = thief.forge();
    int reader = seats - 1;
    mesh.filter((from, to, frame) -> {
      if (MessageType.of(frame) != MessageType.ASK_PROOF) {
        return true;
      }
      AskProof ask = AskProof.read(Reads.body(frame));
      if (to <= Math.max(1, Roster.liarsAmong(seats))) {
        List<StoredPage> pages = ask.anchor().equals(thief.head()) ? List.of(forged) : List.of();
        mesh.inject(to, from, new Proof(ask.id(), List.of(), pages, List.of(thief.head()), 0, 0));
      }
      return false;
    });
    wipe(mesh.node(reader));
    assertThat(read(mesh, reader, 0, 1, 1, false)).isInstanceOf(Reading.Unavailable.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPageWithTheRightParentThatLinksIntoAForgedPastMovesNoMark(boolean afterARestart) {
    TestMesh mesh = withFinalPast(21);
    var past = new Thief(mesh, 0, 0);
    IntStream.range(0, 5).forEach(_ -> past.forge());
    var thief = new Thief(mesh, 0, 5);
    StoredPage crooked = thief.forge(past.nextLink());
    StoredPage next = thief.forge();
    thief.lieWith(witnesses(mesh, 0).subList(0, helpers(21)));
    if (afterARestart) {
      mesh.nodes().forEach(TestNode::cutPower);
      mesh.nodes().forEach(TestNode::start);
      mesh.run(1_000);
    }
    thief.send(next, _ -> true);
    mesh.run(FINAL_MILLIS);
    thief.send(crooked, _ -> true);
    mesh.run(FINAL_MILLIS);
    assertThat(mesh.nodes().subList(1, 21)).allMatch(it -> it.core().finalHead(0).number() == 5);
    assertThat(readAt(mesh, node -> node > 0, 0, 5, false)).containsOnly(entries(1, 5));
  }

  @Test
  void aHeadThatAllHeardAndOnlyALiarWasGivenLeavesThePastReadable() {
    TestMesh mesh = withFinalPast(16);
    var thief = new Thief(mesh, 0, 5);
    thief.send(thief.forge(), node -> node == 1);
    mesh.filter(
        (from, _, frame) -> from > 1 || (from == 1 && MessageType.of(frame) != MessageType.PROOF));
    mesh.await(FINAL_MILLIS, () -> mesh.node(2).core().finalHead(0).number() == 6);
    assertThat(read(mesh, 2, 0, 1, 5, false)).isEqualTo(entries(1, 5));
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 16, 40, 64})
  void aPageWhosePlaceOnTheDisksIsTakenLeavesThePastReadable(int seats) {
    TestMesh mesh = withFinalPast(seats);
    var squatter = new Thief(mesh, 0, 5);
    squatter.forge();
    // Gossip ignores a page from the future, so this proves no fork.
    squatter.send(
        squatter.forge(squatter.nextLink(), mesh.nowMillis() + 86_400_000),
        witnesses(mesh, 0)::contains);
    var thief = new Thief(mesh, 0, 5);
    IntStream.range(0, 2).forEach(_ -> thief.gossip(thief.forge(), _ -> true));
    mesh.node(0).kill();
    mesh.run(FINAL_MILLIS);

    assertThat(readAt(mesh, _ -> true, 0, 5, false)).containsOnly(entries(1, 5));
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 40})
  void pagesBeyondAGapDoNotHideWhereALogEnds(int seats) {
    TestMesh mesh = withFinalPast(seats);
    var thief = new Thief(mesh, 0, 5);
    for (int gaps = 0; gaps < 6; gaps++) {
      thief.forge();
      thief.send(thief.forge(), _ -> true);
    }
    mesh.run(1_000);
    mesh.node(0).kill();

    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 5));
  }

  @Test
  void norDoesOneWhoseGapIsThenFilledFromAnotherLine() {
    TestMesh mesh = withFinalPast(7);
    var squatter = new Thief(mesh, 0, 5);
    squatter.forge();
    squatter.send(squatter.forge(squatter.nextLink(), mesh.nowMillis() + 86_400_000), _ -> true);
    var thief = new Thief(mesh, 0, 5);
    thief.gossip(thief.forge(), _ -> true);
    mesh.node(0).kill();
    mesh.run(FINAL_MILLIS);

    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(thief.reading());
  }

  @Test
  void aHeardPageThatAPowerCutTakesFromEveryDiskLeavesThePastReadable() {
    TestMesh mesh = withFinalPast(7);
    var thief = new Thief(mesh, 0, 5);
    var checkpoints = new ArrayList<byte[]>();
    mesh.filter((from, _, frame) ->
        from != 0 && (MessageType.of(frame) != MessageType.CHECKPOINT || checkpoints.add(frame)));
    for (int page = 0; page < 100 && (page < 10 || checkpoints.isEmpty()); page++) {
      checkpoints.clear();
      thief.gossip(thief.forge(), _ -> true);
      mesh.run(200);
    }
    // The marks are synced for the checkpoint, and the last page is not.
    mesh.run(100);
    assertThat(checkpoints).isNotEmpty();
    mesh.running().forEach(TestNode::cutPower);
    mesh.nodes().stream().skip(1).forEach(TestNode::start);
    mesh.run(3 * FINAL_MILLIS);

    assertThat(mesh.node(1).core().finalHead(0).number())
        .isLessThanOrEqualTo(synced(mesh.node(1), 0).size());

    assertThat(readAt(mesh, _ -> true, 0, 5, false)).containsOnly(entries(1, 5));
  }

  @Test
  void aWitnessThatSawTheForgeryFirstNeverGivesItAndEndsWithTheFinalLine() {
    TestMesh mesh = withFinalPast(7);
    mesh.cut(node -> node == 6);
    write(mesh, 0, 6, 7);
    var thief = new Thief(mesh, 0, 5);
    mesh.cut(node -> node == 0 || node == 6);
    IntStream.range(0, 2).forEach(_ -> thief.send(thief.forge(), node -> node == 6));
    thief.lieWith(List.of());
    assertThat(readLocal(mesh, 6, 0)).isInstanceOf(Reading.Unavailable.class);
    assertThat(synced(mesh.node(6), 0)).contains(verdict(1_006));

    mesh.heal();
    mesh.await(30_000, () -> synced(mesh.node(6), 0).equals(verdicts(1, 7)));
    assertThat(readLocal(mesh, 6, 0)).isEqualTo(entries(1, 7));
  }

  @ParameterizedTest
  @ValueSource(ints = {11, 16})
  void ifNoLiarDeniesItsMarkThePageTurnsFinalThoughAllOthersTookTheForgery(int seats) {
    TestMesh mesh = withFinalPast(seats);
    IntPredicate missed = node -> node >= Quorums.wide(seats);
    mesh.cut(missed);
    write(mesh, 0, 6, 6);
    var thief = new Thief(mesh, 0, 5);
    mesh.cut(missed.or(node -> node == 0));
    thief.send(thief.forge(), missed);
    mesh.run(500);
    mesh.node(0).kill();
    assertThat(synced(mesh.node(seats - 1), 0)).contains(verdict(1_006));
    mesh.heal();

    mesh.awaitAll(60_000, node -> node.core().finalHead(0).number() == 6);
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 6));
  }

  @ParameterizedTest
  @CsvSource({"11, 1", "11, 2", "11, 3", "11, 5", "11, 7", "30, 14"})
  void aForkThatSomeHaveStoredAndTheRestOnlyHeardSplitsNothing(int seats, int storing) {
    TestMesh mesh = withFinalPast(seats);
    write(mesh, 0, 6, 8);
    var heard = new Thief(mesh, 0, 8);
    var stored = new Thief(mesh, 0, 8);
    StoredPage first = heard.forge();
    StoredPage second = stored.forge();
    heard.gossip(first, node -> node > storing);
    mesh.run(1);
    stored.send(second, _ -> true);
    mesh.run(100);
    mesh.node(0).kill();
    mesh.run(2 * FINAL_MILLIS);

    assertThat(readAt(mesh, _ -> true, 0, 100, false))
        .containsOnly(storing > Roster.liarsAmong(seats) ? stored.reading() : entries(1, 8));
  }

  @Test
  void aPageThatAReadHasGivenOutlastsAFork() {
    TestMesh mesh = withFinalPast(7);
    var thief = new Thief(mesh, 0, 5);
    var other = new Thief(mesh, 0, 5);
    thief.gossip(thief.forge(), _ -> true);
    mesh.run(1_500);
    assertThat(readAll(mesh, 1, 0)).isEqualTo(thief.reading());

    other.send(other.forge(), _ -> true);
    mesh.run(500);

    assertThat(readAt(mesh, node -> node > 0, 0, 100, false)).containsOnly(thief.reading());
  }

  @ParameterizedTest
  @ValueSource(ints = {11, 16, 30})
  void seatsThatKnewTheyWereCutOffGiveUpAForgedLineAndTheTrueOneTurnsFinal(int seats) {
    TestMesh mesh = withFinalPast(seats);
    IntPredicate missed = node -> node >= Quorums.wide(seats);
    mesh.cut(missed);
    mesh.run(FINAL_MILLIS);
    write(mesh, 0, 6, 9);
    var thief = new Thief(mesh, 0, 5);
    mesh.cut(missed.or(node -> node == 0));
    IntStream.range(0, 12).forEach(_ -> thief.send(thief.forge(), missed));
    mesh.run(100);
    mesh.node(0).kill();
    mesh.run(FINAL_MILLIS);
    assertThat(mesh.running()).anyMatch(node -> node.data().highest(0) == 17);

    mesh.heal();

    mesh.awaitAll(60_000, node -> node.core().finalHead(0).number() == 9);
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).containsOnly(entries(1, 9));
  }

  @Test
  void liarsThatDenyTheirReceiptsEndNoLogEarly() {
    TestMesh mesh = withAPageOnFewHonestDisks();
    assertThat(readAt(mesh, _ -> true, 0, 100, false)).doesNotContain(entries(1, 5));
  }

  @Test
  void aThiefDisplacesNoPageThatAMinorityHasStored() {
    TestMesh mesh = withAPageOnFewHonestDisks();
    var thief = new Thief(mesh, 0, 5);
    List<Integer> honest = Reads.likeliestHolders(mesh, 0, 23).subList(helpers(40), 23);
    mesh.cut(honest::contains);
    thief.send(thief.forge(), node -> !honest.contains(node));
    mesh.run(FINAL_MILLIS);
    assertThat(readAt(mesh, _ -> true, 0, 6, false)).doesNotContain(thief.reading());
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,true"})
  void seatsThatHaveLostTheirMarksMakeNoRivalOfAFinalPageFinal(
      boolean keepOtherFiles, boolean keepSeals) {
    TestMesh mesh = withFinalPast(7);
    mesh.cut(node -> node > 4);
    write(mesh, 0, 6, 6);
    mesh.await(FINAL_MILLIS, () -> mesh.node(1).core().finalHead(0).number() == 6);
    if (keepOtherFiles) {
      // The list of receipts drops its copy of a final mark when it is written anew, as after a
      // start.
      mesh.run(2_000);
      mesh.nodes().subList(3, 5).forEach(TestNode::kill);
      mesh.nodes().subList(3, 5).forEach(TestNode::start);
      mesh.run(2_000);
      write(mesh, 1, 1, 1);
    }
    var thief = new Thief(mesh, 0, 5);
    mesh.filter((_, _, _) -> true);
    mesh.cut(node -> node == 1 || node == 2);
    for (TestNode node : List.of(mesh.node(0), mesh.node(3), mesh.node(4))) {
      node.cutPower();
      node.data().wipe();
      MemoryFolder.Content files = node.besideKey().backup();
      files.values().remove("marks");
      MemoryFolder.Content seals = MemoryFolder.Content.empty();
      if (keepSeals) {
        seals.values().put("seals", files.values().get("seals"));
      }
      node.besideKey().restore(keepOtherFiles && node.number() > 0 ? files : seals);
      node.start();
    }
    mesh.run(FINAL_MILLIS);

    thief.send(thief.forge(), node -> node > 2);
    mesh.run(3 * FINAL_MILLIS);

    // A seat that has lost its seals too stores nothing in such a cut.
    assertThat(mesh.nodes().subList(keepSeals ? 3 : 5, 7))
        .allMatch(it -> synced(it, 0).contains(verdict(1_006)));
    assertThat(mesh.nodes()).noneMatch(node -> node.core().finalHead(0).equals(thief.head()));
    mesh.heal();
    mesh.run(2 * FINAL_MILLIS);
    assertThat(readAt(mesh, node -> node > 0, 0, 6, false)).doesNotContain(thief.reading());
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 30})
  void thePagesBeforeASplitTurnFinalAndAreRead(int seats) {
    TestMesh mesh = withFinalPast(seats);
    write(mesh, 0, 6, 8);
    var one = new Thief(mesh, 0, 8);
    var other = new Thief(mesh, 0, 8);
    StoredPage first = one.forge();
    other.send(other.forge(), node -> node % 2 == 0);
    one.send(first, node -> node % 2 == 1);
    mesh.run(100);
    mesh.node(0).kill();

    mesh.awaitAll(900_000, node -> node.core().finalHead(0).number() == 8);

    assertThat(readAt(mesh, _ -> true, 0, 8, false)).containsOnly(entries(1, 8));
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 30})
  void soDoThoseBeforeAPageThatAllHaveMarkedAndAPowerCutHasTaken(int seats) {
    TestMesh mesh = withFinalPast(seats);
    write(mesh, 0, 6, 8);
    var thief = new Thief(mesh, 0, 8);
    // Holders would keep a page that their cell relays.
    mesh.filter((from, _, frame) -> from != 0 && MessageType.of(frame) != MessageType.RELAY);
    thief.gossip(thief.forge(), _ -> true);
    IntStream.range(1, seats)
        .forEach(seat -> mesh.inject(0, seat, new AskReceipt(thief.head(), false)));
    mesh.run(100);
    mesh.filter((from, _, _) -> from != 0);
    mesh.nodes().forEach(TestNode::cutPower);
    mesh.nodes().forEach(node -> node.data().editSpool(List::clear));
    mesh.nodes().stream().skip(1).forEach(TestNode::start);

    mesh.awaitAll(900_000, node -> node.core().finalHead(0).number() == 8);

    assertThat(readAt(mesh, _ -> true, 0, 8, false)).containsOnly(entries(1, 8));
    assertThat(readAll(mesh, 1, 0)).isInstanceOf(Reading.Unavailable.class);
  }

  @Test
  void ifTheNodesHaveSavedItThatPageTurnsFinalToo() {
    TestMesh mesh = withFinalPast(7);
    write(mesh, 0, 6, 8);
    var thief = new Thief(mesh, 0, 8);
    thief.gossip(thief.forge(), _ -> true);
    IntStream.range(1, 7)
        .forEach(seat -> mesh.inject(0, seat, new AskReceipt(thief.head(), false)));
    mesh.run(100);
    mesh.nodes().forEach(TestNode::kill);
    mesh.nodes().stream().skip(1).forEach(TestNode::start);

    mesh.awaitAll(900_000, node -> node.core().finalHead(0).number() == 9);

    assertThat(readAt(mesh, _ -> true, 0, 8, false)).containsOnly(entries(1, 8));
  }

  @Test
  void seatsThatMissedAFinalHeadAndTookARivalReadItThoughItCannotTurnFinalAgain() {
    TestMesh mesh = withFinalPast(11);
    mesh.cut(node -> node > 7);
    write(mesh, 0, 6, 6);
    mesh.run(FINAL_MILLIS);
    mesh.node(1).kill();
    var thief = new Thief(mesh, 0, 5);
    mesh.cut(node -> node == 0 || node > 7);
    thief.send(thief.forge(), node -> node > 7);
    mesh.run(FINAL_MILLIS);
    mesh.heal();

    assertThat(readAt(mesh, node -> node > 0, 0, 6, false)).containsOnly(entries(1, 6));
    mesh.awaitAll(30_000, node -> synced(node, 0).equals(verdicts(1, 6)));
  }

  @Test
  void anAuthorThatIsPutBackDoesNotHelpLiarsToEndItsLogEarly() {
    TestMesh mesh = withFinalPast(11);
    mesh.run(FINAL_MILLIS);
    List<Runnable> putBack = snapshots(mesh.nodes().subList(0, 3));
    mesh.cut(node -> node < 7);
    write(mesh, 0, 6, 6);
    mesh.cut(node -> node >= 3 && node < 7);
    putBack.forEach(Runnable::run);
    mesh.run(FINAL_MILLIS);

    assertThat(readAt(mesh, _ -> true, 0, 100, false)).doesNotContain(entries(1, 5));
  }

  /** The fewest that can, of 40 seats, store page 6. The liars forget it; the rest are cut off. */
  private static TestMesh withAPageOnFewHonestDisks() {
    TestMesh mesh = withFinalPast(40);
    mesh.run(FINAL_MILLIS);
    List<Integer> holders = Reads.likeliestHolders(mesh, 0, 23);
    List<Integer> liars = holders.subList(0, helpers(40));
    List<Runnable> putBack = snapshots(liars.stream().map(mesh::node).toList());
    IntPredicate island = node -> node == 0 || holders.contains(node);
    Reads.writeOnTheSmallestIsland(mesh, holders, 6);
    mesh.cut(island.and(node -> !liars.contains(node)));
    putBack.forEach(Runnable::run);
    mesh.run(FINAL_MILLIS);
    return mesh;
  }

  static List<Runnable> snapshots(List<TestNode> nodes) {
    var putBack = new ArrayList<Runnable>();
    for (TestNode node : nodes) {
      MemoryFolder.Content data = node.data().backup();
      MemoryFolder.Content besideKey = node.besideKey().backup();
      putBack.add(() -> {
        node.cutPower();
        node.data().restore(data);
        node.besideKey().restore(besideKey);
        node.start();
      });
    }
    return putBack;
  }

  static int helpers(int seats) {
    return Roster.liarsAmong(seats) - 1;
  }

  static TestMesh withFinalPast(int seats) {
    TestMesh mesh = TestMesh.ready(seats, seats);
    write(mesh, 0, 1, 5);
    mesh.awaitAll(FINAL_MILLIS, node -> node.core().finalHead(0).number() == 5);
    return mesh;
  }
}
