package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.body;
import static repmesh.core.replication.read.Reads.read;
import static repmesh.core.replication.read.Reads.readAll;
import static repmesh.core.replication.read.Reads.readAt;
import static repmesh.core.replication.read.Reads.verdict;
import static repmesh.core.replication.read.Reads.write;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import repmesh.core.legacy.LegacyPage;
import repmesh.core.legacy.OldMesh;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.StoredPage;
import repmesh.core.replication.Store;
import repmesh.core.roster.SignedRoster;
import repmesh.core.testing.TestMesh;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** Pages of the old format had no marks, so the merged heads say where they end. */
class OldFormatPagesTest {
  @Test
  void lyingWitnessesPassOffNoPageOfTheirOwnAsAnHonestLogs() {
    var old = new OldMesh(50, 1);
    TestMesh mesh = old.mesh;
    old.store(old.log(0, 3, _ -> true));
    old.mergeHeads(_ -> true);
    List<Integer> liars =
        IntStream.range(1, 50).filter(seat -> old.holdsWhole(seat, 0)).limit(9).boxed().toList();
    StoredPage foreign = stored(old.log(liars.getFirst(), 4, _ -> true).getLast());
    mesh.filter((from, to, frame) -> {
      Message lie =
          liars.contains(to) && !liars.contains(from)
              ? lie(frame, foreign, mesh.node(from).core().term())
              : null;
      if (lie != null) {
        mesh.inject(to, from, lie);
      }
      return lie == null;
    });
    old.start(_ -> true);
    mesh.run(20_000);

    assertThat(IntStream.range(1, 50).filter(seat -> !old.holdsWhole(seat, 0)).limit(8))
        .allSatisfy(
            seat -> assertThat(read(mesh, seat, 0, 4, 1, false)).isEqualTo(OldMesh.entries(4, 3)));
    old.write(0, 4);
    old.awaitFinal(0, 4);
  }

  @Test
  void seatsThatHeldNothingDoNotSayThatAnOldLogIsEmpty() {
    var old = new OldMesh(60, 1);
    old.store(old.log(0, 3, _ -> true));
    old.mergeHeads(_ -> true);
    old.start(seat -> !old.holdsWhole(seat, 0));
    int reader = old.mesh.running().getFirst().number();
    old.mesh.run(2_000);

    assertThat(readAll(old.mesh, reader, 0)).isInstanceOf(Reading.Unavailable.class);

    old.start(seat -> seat != 0 && old.holdsWhole(seat, 0));
    old.awaitFinal(0, 3);
    assertThat(readAll(old.mesh, reader, 0)).isEqualTo(OldMesh.entries(1, 3));
  }

  @Test
  void aThiefRewritesNoArchivedEntryByGivingNewSeatsAnOldPage() {
    var mesh = TestMesh.ready(7, 1);
    write(mesh, 0, 1, 5);
    mesh.run(FINAL_MILLIS);
    mesh.nodes().forEach(node -> node.data().archive(0, 2));
    StoredPage forged = stored(OldMesh.after(mesh, 0, null, 1_000, List.of(verdict(1_001))));
    SignedRoster grown =
        TestMesh.sign(
            mesh.founders()
                .roster()
                .add(TestMesh.applicant(7), mesh.nowMillis())
                .add(TestMesh.applicant(8), mesh.nowMillis()));
    mesh.node(0).core().enrol(grown, _ -> {});
    for (int seat = 7; seat < 9; seat++) {
      mesh.add(seat, grown, null).start();
      mesh.inject(0, seat, new Store(forged, null));
    }
    mesh.awaitAll(60_000, node -> node.core().rosterInForce().seatCount() == 9);
    mesh.awaitAll(60_000, Reads::isRepaired);

    assertThat(readAt(mesh, seat -> seat > 0, 0, 1, false))
        .hasOnlyElementsOfType(Reading.Unavailable.class);
  }

  @Test
  void aThiefWithMostWitnessesGivesNoFirstMarkBeyondTheFinalHead() {
    var old = new OldMesh(55, 1);
    TestMesh mesh = old.mesh;
    old.store(old.log(0, 3, _ -> true));
    old.mergeHeads(_ -> true);
    int late = IntStream.range(1, 55).filter(seat -> !old.holdsWhole(seat, 0)).max().orElseThrow();
    old.start(seat -> seat != late);
    old.awaitFinal(0, 3);
    forgeAnOldEnd(old, mesh.nowMillis() + 20_000);
    old.start(seat -> seat == late);
    old.awaitFinal(0, 3);

    assertThat(readAll(mesh, late, 0)).isEqualTo(OldMesh.entries(1, 3));
  }

  @Test
  void norBeforeTheFirstFinalHead() {
    readForgedOldLog(55, true);
  }

  @Test
  void norIfNoHonestWitnessRuns() {
    readForgedOldLog(55, false);
  }

  @Test
  void norWhereAllWitnessesCanBeLiars() {
    readForgedOldLog(81, false);
  }

  private static void readForgedOldLog(int seats, boolean honestWitnessesRun) {
    var old = new OldMesh(seats, 1);
    old.store(old.log(0, 3, _ -> true));
    old.mergeHeads(_ -> true);
    List<Integer> liars = forgeAnOldEnd(old, 0);
    old.start(seat ->
        seat != 0 && (honestWitnessesRun || !old.holdsWhole(seat, 0) || liars.contains(seat)));
    old.mesh.run(30_000);

    assertThat(readAt(old.mesh, seat -> !old.holdsWhole(seat, 0) && seat % 8 == 0, 0, 1, false))
        .doesNotContain(new Reading.Entries(1, List.of(verdict(1_001))));
  }

  /** Nine of the 16 witnesses say that log 0 ends with a forged page 9. */
  private static List<Integer> forgeAnOldEnd(OldMesh old, long firstCheckpointMillis) {
    TestMesh mesh = old.mesh;
    List<Integer> liars =
        IntStream.range(1, mesh.nodes().size())
            .filter(seat -> old.holdsWhole(seat, 0))
            .limit(9)
            .boxed()
            .toList();
    var forged = new ArrayList<StoredPage>();
    LegacyPage last = null;
    for (int page = 1; page <= 9; page++) {
      last = OldMesh.after(mesh, 0, last, 1_000L * page, List.of(verdict(1_000 + page)));
      forged.add(stored(last));
    }
    mesh.filter((from, to, frame) -> {
      Message lie =
          liars.contains(to) && !liars.contains(from)
              ? lie(frame, forged.getLast(), mesh.node(from).core().term())
              : null;
      if (lie instanceof Proof proof
          && AskProof.read(body(frame)).span().unit() == Span.Unit.ENTRIES) {
        lie = new Proof(proof.id(), List.of(), forged);
      }
      if (lie == null && from != to && MessageType.of(frame) == MessageType.ASK_PROOF) {
        // The honest witnesses are slower to name an end.
        AskProof ask = AskProof.read(body(frame));
        return ask.log() != 0 || !ask.anchor().equals(Head.NONE);
      }
      if (lie != null) {
        mesh.inject(to, from, lie);
      }
      return lie == null
          && (MessageType.of(frame) != MessageType.CHECKPOINT
              || mesh.nowMillis() >= firstCheckpointMillis);
    });
    return liars;
  }

  private static StoredPage stored(LegacyPage page) {
    return new StoredPage(Page.of(page), List.of());
  }

  /** Says that log 0 ends with that page. */
  private static @Nullable Message lie(byte[] frame, StoredPage last, long term) {
    if (MessageType.of(frame) == MessageType.ASK_MARK) {
      AskMark ask = AskMark.read(body(frame));
      return ask.log() == 0
          ? new MarkReport(
              ask.id(), last.page().head(), Head.NONE, last.page().number(), true, true, term, true)
          : null;
    }
    if (MessageType.of(frame) == MessageType.ASK_PROOF) {
      AskProof ask = AskProof.read(body(frame));
      return ask.log() == 0 && List.of(Head.NONE, last.page().head()).contains(ask.anchor())
          ? new Proof(ask.id(), List.of(), List.of(last))
          : null;
    }
    return null;
  }
}
