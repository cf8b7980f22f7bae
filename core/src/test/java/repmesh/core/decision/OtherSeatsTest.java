package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.decision.TestNode.PREFIX;
import static repmesh.core.evidence.Stance.NEVER;
import static repmesh.core.log.Kind.ATTACK;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.host.MemoryDisk;
import repmesh.core.log.Notice;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Sample;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.wire.Message.AskChanges;
import repmesh.core.wire.Message.Changes;
import repmesh.core.wire.Message.Cursor;

/**
 * Of 102 seats, 81 are honest, and the last two are retired with their keys in the liars' hands.
 */
class OtherSeatsTest {
  private static final int HONEST = 81;
  private static final Roster BEFORE = TestNode.roster(102);
  private static final Roster AFTER = BEFORE.retire("seat-100").retire("seat-101");

  private final TestMesh mesh =
      new TestMesh(Rules.DEFAULT, 102, HONEST, 1, _ -> TestNode.fullWeights(102));

  @ParameterizedTest
  @ValueSource(ints = {1, 19})
  void nodesThatLiarsSteeredUnderOldSeatsBackNothingOfItUnderTheNew(int misled) {
    List<TestNode> late = mesh.nodes.subList(0, misled);
    mesh.nodes.stream().skip(misled).forEach(node -> mesh.admit(node, AFTER));
    mesh.pass(20_000);
    var lie = new Notice(PREFIX, true, mesh.nowMillis);
    for (TestNode node : late) {
      IntStream.range(HONEST, 102).forEach(liar -> node.hear(liar, lie));
      node.tell(ATTACK, HONEST, 102);
    }
    IntStream.range(HONEST, 100).forEach(liar -> mesh.publish(liar, lie));
    mesh.pass(5_000);
    mesh.claim(true, lie.quorumMillis(), node -> node < misled);
    late.forEach(node -> IntStream.range(1, 42).forEach(seat -> node.hear(seat + 60, lie)));
    mesh.pass(5_000);
    assertThat(mesh.blocking()).isEqualTo(misled);

    late.forEach(node -> mesh.admit(node, AFTER));
    IntStream.range(HONEST, 100).forEach(liar -> mesh.publish(liar, lie));
    mesh.pass(10_000);

    assertThat(mesh.blocking()).isZero();
    assertThat(mesh.nodes.subList(misled, HONEST))
        .noneMatch(node -> node.history().contains(State.BLOCK));
  }

  @Test
  void whatWasSavedUnderOtherSeatsIsInheritedAfterAnyNumberOfRestarts() {
    TestNode node = mesh.nodes.getFirst();
    var disk = new MemoryDisk();
    DecisionCheckpoint checkpoint = node.engine.restore(disk, node.nowMillis);
    node.tell(ATTACK, 0, 30);
    checkpoint.save(node.nowMillis);

    for (int start = 0; start < 2; start++) {
      var restarted = new TestNode(Rules.DEFAULT, AFTER, 0, start);
      restarted.engine.restore(disk, node.nowMillis).save(node.nowMillis);

      assertThat(rowsOf(restarted)).singleElement().matches(Quorums::isInherited);
    }
  }

  @Test
  void aBlockThatTheMeshHasMadeIsVouchedForAgainThoughAllLearnLateOfTheChange() {
    mesh.tell(ATTACK, 0, 30);
    mesh.pass(Rules.DEFAULT.memoryMillis() / 10);
    for (TestNode node : mesh.nodes) {
      mesh.admit(node, BEFORE.retire("seat-100"));
      mesh.admit(node, AFTER);
    }
    assertThat(rowsOf(mesh.nodes.getFirst())).singleElement().matches(Quorums::isInherited);
    mesh.pass(5_000);

    assertThat(mesh.nodes).allMatch(node -> node.history().getLast() == State.BLOCK);
    assertThat(mesh.nodes).noneMatch(node -> rowsOf(node).getFirst().isInherited());
  }

  /** The last answers under the old seats are a second old. */
  @Test
  void whatRetiredKeysBringAboutJustBeforeANodeHearsOfItSpreadsNowhere() {
    mesh.pass(5_000);
    TestNode late = mesh.nodes.getFirst();
    mesh.nodes.stream().skip(1).forEach(node -> mesh.admit(node, AFTER));
    var lie = new Notice(PREFIX, true, mesh.nowMillis);
    IntStream.range(60, 102).forEach(seat -> late.hear(seat, lie));
    mesh.pass(200);
    assertThat(mesh.blocking()).isOne();

    mesh.admit(late, AFTER);

    assertThat(rowsOf(late)).singleElement().matches(Quorums::isInherited);
    mesh.pass(10_000);
    assertThat(mesh.blocking()).isZero();
  }

  @Test
  void whatANodeTookWhileItsClockWasSetBackToBeforeAJoinIsInherited() {
    TestNode node = TestNode.open(Rules.DEFAULT, 10);
    Roster grown = TestNode.roster(10);
    for (Reporter added : TestNode.roster(16).rows().subList(10, 16)) {
      var applicant = new Roster.Applicant(added.key(), added.name(), added.site(), "host:1");
      grown = grown.add(applicant, node.nowMillis + 60_000);
    }
    node.engine.noteTheTime(0, node.nowMillis);
    node.tell(ATTACK, 0, 3);

    node.nowMillis += 120_000;
    node.engine.noteTheTime(1_000, node.nowMillis);
    node.engine.admit(grown, node.nowMillis);

    assertThat(rowsOf(node)).singleElement().matches(Quorums::isInherited);
  }

  @Test
  void aRowThatWasSavedBeforeARetirementIsNotInheritedAtTheNextStart() {
    TestNode node = mesh.nodes.getFirst();
    var disk = new MemoryDisk();
    DecisionCheckpoint checkpoint = node.engine.restore(disk, node.nowMillis);
    mesh.tell(ATTACK, 0, 30);
    mesh.pass(20_000);
    checkpoint.save(node.nowMillis);
    mesh.admit(node, AFTER);
    checkpoint.save(node.nowMillis);

    var restarted = new TestNode(Rules.DEFAULT, AFTER, 0, 1);
    restarted.engine.restore(disk, node.nowMillis);

    assertThat(rowsOf(restarted)).singleElement().matches(row -> !row.isInherited());
  }

  /** It was down while a seat was retired. So far one honest member and the liars have answered. */
  @Test
  void liarsCannotEndAnInheritedBlockByVouchingForAnExpiredDate() {
    Roster after = TestNode.roster(17).retire("seat-16");
    TestNode before = TestNode.open(Rules.DEFAULT, 17);
    var disk = new MemoryDisk();
    DecisionCheckpoint checkpoint = before.engine.restore(disk, before.nowMillis);
    before.tell(ATTACK, 3, 16);
    checkpoint.save(before.nowMillis);
    var expired = new Quorums(PREFIX, 1, NEVER, 1);
    var node = new TestNode(Rules.DEFAULT, after, 15, 1);
    node.engine.restore(disk, node.nowMillis);
    DecisionLane lane = node.engine.lane();
    lane.restart(Sample.draw(after, 15, 15, new SplittableRandom(1)));
    node.open();

    for (int tick = 0; tick < 200; tick++) {
      node.pass(TestNode.TICK_MILLIS);
      lane.ask(
          (seat, ask) -> {
            if (seat <= 3) {
              List<Quorums> rows = seat == 3 ? rowsOf(before) : List.of(expired);
              byte[] bytes = Quorums.encode(rows, node.nowMillis);
              var answer = new Changes(((AskChanges) ask).request(), Cursor.START, bytes, 0, 0);
              lane.take(seat, answer, node.uptimeMillis(), node.nowMillis);
            }
          },
          false,
          node.uptimeMillis(),
          node.nowMillis);
    }

    assertThat(node.decide().state()).isEqualTo(State.BLOCK);
  }

  private static List<Quorums> rowsOf(TestNode node) {
    return Quorums.decode(node.answer(new AskChanges(0, Cursor.START, 9, new byte[0])).rows(), 9);
  }
}
