package repmesh.core.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.replication.read.Reading;
import repmesh.core.roster.Lineage;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class SealTest {
  private static final Entry VERDICT =
      new Entry(Kind.ATTACK, Prefix.v4(0x2d000001, 32), Category.SCAN, 10);

  private final TestMesh mesh = TestMesh.ready(6, 1);
  private final Roster base = mesh.founders().roster();

  @Test
  void aChangeRefusesNoPostAndTurnsNobodyStale() {
    publish(0, base.move("sensor-1", "elsewhere:7300"));

    List<List<Outcome>> answers =
        IntStream.range(0, 30)
            .mapToObj(i -> {
              Attacks.staysFresh(mesh, 100);
              return mesh.node(i % 6).post(null, VERDICT);
            })
            .toList();

    mesh.run(1_000);
    assertThat(mesh.running()).allMatch(node -> node.core().rosterWaitsFor() == null);
    assertThat(answers).allMatch(it -> it.getFirst() instanceof Outcome.Acknowledged);
  }

  @Test
  void aSealOutlastsAPowerCutAndAWipe() {
    sealFor(base.move("sensor-1", "elsewhere:7300"));

    for (TestNode node : mesh.nodes()) {
      node.cutPower();
      node.data().wipe();
      node.start();
    }
    mesh.run(15_000);

    assertThat(mesh.running()).noneMatch(Attacks::isFresh);
    List<Outcome> posted = mesh.node(0).post(null, VERDICT);
    List<Reading> read = mesh.node(2).read(3, 1, 10, false);
    mesh.run(16_000);
    assertThat(posted).singleElement().isInstanceOf(Outcome.NotDurable.class);
    assertThat(read).singleElement().isInstanceOf(Reading.Unavailable.class);
  }

  @Test
  void aSeatThatIsWipedWhileSealedRejoinsAfterTheHandover() {
    Roster moved = base.move("sensor-1", "elsewhere:7300");
    sealFor(moved);
    TestNode wiped = mesh.node(5);
    wiped.cutPower();
    wiped.data().wipe();
    // Its config still has the first roster.
    wiped.enrolled(mesh.founders());
    mesh.filter((_, _, _) -> true);
    mesh.run(5_000);

    wiped.start();

    awaitInForce(sign(moved), 6);
  }

  @Test
  void justEnoughSeatsHandOverThoughAllHaveRebootedSinceTheSeal() {
    Roster moved = base.move("sensor-1", "elsewhere:7300");
    sealFor(moved);

    mesh.nodes().forEach(TestNode::cutPower);
    mesh.filter((_, _, _) -> true);
    mesh.nodes().stream().limit(4).forEach(TestNode::start);
    mesh.run(10_000);

    assertThat(mesh.running())
        .hasSize(4)
        .allMatch(node -> node.core().rosterInForce().version() == moved.version());
  }

  @Test
  void seatsThatHaveSealedForTwoRivalsAllMoveOnToTheLater() {
    loseClosings();
    SignedRoster first = sign(base.retire("sensor-5"));
    SignedRoster later = sign(base.move("sensor-1", "here:7300").retire("sensor-5"));
    mesh.cut(seat -> seat < 3);
    mesh.inject(0, 1, update(seal(first, 0, 1, 2)));
    mesh.inject(3, 4, update(seal(later, 0, 3, 4)));
    mesh.run(15_000);
    assertThat(mesh.running()).noneMatch(Attacks::isFresh);

    mesh.filter((_, _, _) -> true);
    mesh.heal();

    awaitInForce(later, 5);
  }

  /** Liars may hold the growth's proof, and its seats would then be a mesh of their own. */
  @Test
  void aRosterWaitsForTheSeatsOfOneThatItPassesOver() {
    Roster grown = base;
    for (int seat = 6; seat < 16; seat++) {
      grown = grown.add(TestMesh.applicant(seat), mesh.nowMillis());
    }
    loseClosings();
    SignedRoster growth = publish(0, grown);
    IntStream.range(6, 16).forEach(seat -> mesh.add(seat, growth, null).start());
    awaitSealed();
    mesh.cut(seat -> seat < 6);
    Roster shrunk = growth.roster();
    for (int seat = 6; seat < 16; seat++) {
      shrunk = shrunk.retire("sensor-" + seat);
    }
    mesh.node(0).core().enrol(TestMesh.sign(shrunk), _ -> {});
    mesh.run(3_000);
    mesh.filter((_, _, _) -> true);
    mesh.run(15_000);
    assertThat(mesh.running()).allMatch(node -> node.core().rosterInForce().version() == 1);

    mesh.heal();

    awaitInForce(TestMesh.sign(shrunk), 6);
  }

  @Test
  void aRosterThatPutsOffTheSeatsOfASealIsRefused() {
    Roster grown = base.add(TestMesh.applicant(6), mesh.nowMillis());
    sealFor(grown);
    Roster putOff = grown.schedule(grown.rows().subList(6, 7), mesh.nowMillis() + 3_600_000);

    assertThatThrownBy(() -> mesh.node(0).core().enrol(TestMesh.sign(putOff), _ -> {}))
        .hasMessageContaining("retire them instead");
  }

  @Test
  void aSealThatIsShortOfSeatsOrRepeatsOneStopsNothing() {
    SignedRoster next = sign(base.add(TestMesh.applicant(6), mesh.nowMillis()).retire("sensor-0"));
    mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.ASK_MEMBERSHIP);

    mesh.inject(5, 1, update(seal(next, 1, 2, 3)));
    mesh.inject(5, 1, update(seal(next, 1, 2, 3, 3)));
    mesh.inject(5, 1, update(seal(next, 0, 1, 2, 3)));
    mesh.run(1_000);

    List<Outcome> posted = mesh.node(1).post(null, VERDICT);
    mesh.run(1_000);
    assertThat(posted).singleElement().isInstanceOf(Outcome.Acknowledged.class);
  }

  private void sealFor(Roster next) {
    loseClosings();
    publish(0, next);
    awaitSealed();
    mesh.run(1_000);
  }

  private void loseClosings() {
    var lost = EnumSet.of(MessageType.CLOSING, MessageType.ASK_CLOSING);
    mesh.filter((_, _, frame) -> !lost.contains(MessageType.of(frame)));
  }

  private void awaitSealed() {
    mesh.awaitAll(
        15_000, node -> String.valueOf(node.core().rosterWaitsFor()).contains("have signed"));
  }

  private void awaitInForce(SignedRoster roster, int firstSeats) {
    mesh.await(
        30_000,
        () ->
            mesh.nodes().subList(0, firstSeats).stream()
                .allMatch(node ->
                    Attacks.isFresh(node)
                        && node.core().rosterInForce().version() == roster.roster().version()));
  }

  private SignedRoster publish(int node, Roster draft) {
    SignedRoster signed = sign(draft);
    mesh.node(node).core().enrol(signed, _ -> {});
    return signed;
  }

  private SignedRoster sign(Roster draft) {
    return TestMesh.sign(Lineage.begin(draft, base));
  }

  private Seal seal(SignedRoster next, int... signers) {
    int seatsMade = next.roster().seatsMadeBy(Long.MAX_VALUE);
    Hash subject = Seal.subject(next.roster(), seatsMade);
    return new Seal(
        next,
        seatsMade,
        IntStream.of(signers)
            .mapToObj(
                it -> Readiness.sign(mesh.node(it).signatures(), subject, it, mesh.nowMillis()))
            .toList());
  }

  private static MembershipMessage.Update update(Seal seal) {
    return new MembershipMessage.Update(null, null, List.of(), seal, null);
  }
}
