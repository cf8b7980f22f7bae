package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.Writes.awaitWritable;
import static repmesh.core.replication.Writes.entriesAt;
import static repmesh.core.replication.Writes.is;
import static repmesh.core.replication.Writes.isNeededToWrite;
import static repmesh.core.replication.Writes.numbers;
import static repmesh.core.replication.Writes.post;
import static repmesh.core.replication.Writes.verdict;
import static repmesh.core.replication.Writes.verdicts;
import static repmesh.core.replication.Writes.write;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Shelf;
import repmesh.core.log.Allowance;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.Sections;
import repmesh.core.log.SignedHead;
import repmesh.core.log.SkipLink;
import repmesh.core.log.StoredPage;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class HoldersTest {
  @ParameterizedTest
  @CsvSource({"3,3", "5,3", "7,5", "11,7", "16,10"})
  void whereEverySeatIsAWitnessItTakesAnHonestSeatOfAnyFreshSideAndThreeMoreThanTheLiars(
      int seats, int needed) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    takeReceiptsOf(mesh, seat -> seat < needed - 1);
    assertThat(post(mesh, 0, "key-1", verdict(1))).isInstanceOf(Outcome.NotDurable.class);

    takeReceiptsOf(mesh, seat -> seat < needed);
    write(mesh, 0, 1);
  }

  @Test
  void witnessesThatCouldAllBeLiarsProveNothingAndSilentOnesStopNothing() {
    var mesh = new TestMesh(81, 2, Rules.DEFAULT);
    takeReceiptsOf(mesh, _ -> true);
    awaitWritable(mesh, 0);
    Cells cells = mesh.node(0).core().directory().cells();
    List<Integer> witnesses =
        IntStream.range(0, cells.count()).mapToObj(cell -> cells.witness(cell, 0)).toList();
    assertThat(witnesses).hasSizeLessThanOrEqualTo(Roster.liarsAmong(81));
    takeReceiptsOf(mesh, witnesses::contains);
    assertThat(post(mesh, 0, "key-1", verdict(1))).isInstanceOf(Outcome.NotDurable.class);

    takeReceiptsOf(mesh, seat -> !witnesses.contains(seat));
    write(mesh, 0, 1);
    write(mesh, 0, 2);

    var sentTo = new TreeSet<Integer>();
    Writes.filterEndToEnd(
        mesh,
        (from, _, frame) -> {
          if (is(MessageType.RECEIPT, frame) && Writes.receiptIn(frame).synced().hasCopy()) {
            sentTo.add(from);
          }
          return true;
        });
    for (int seq = 3; seq <= 6; seq++) {
      sentTo.clear();
      write(mesh, 0, seq);
      mesh.run(1_000);
    }
    assertThat(sentTo).as("holders once all answer again").hasSizeBetween(18, 20);
  }

  @Test
  void withTwoFifthsCutAwayAPageIsStoredWithinThreeSeconds() {
    var mesh = new TestMesh(40, 3, Rules.DEFAULT);
    takeReceiptsOf(mesh, _ -> true);
    mesh.awaitAll(20_000, node -> node.core().status().writable());
    mesh.cut(seat -> seat % 5 < 2);
    List<List<Outcome>> outcomes =
        mesh.nodes().stream()
            .filter(node -> node.number() % 5 >= 2)
            .map(node -> node.post(null, verdict(1)))
            .toList();
    mesh.run(3_000);

    assertThat(outcomes).containsOnly(List.of(numbers(1, 1)));
  }

  @Test
  void slowDisksCauseNoLastingResends() {
    TestMesh mesh = TestMesh.ready(7, 4);
    mesh.nodes().forEach(node -> node.takeForEachSync(700));
    IntStream.rangeClosed(1, 3).forEach(seq -> write(mesh, 0, seq));
    Long resent = mesh.node(0).core().status().counts().get("pages_resent");

    IntStream.rangeClosed(4, 10).forEach(seq -> write(mesh, 0, seq));
    assertThat(mesh.node(0).core().status().counts().get("pages_resent")).isEqualTo(resent);
  }

  @Test
  void aThiefsRivalGetsNoReceiptAndReplacesNothing() {
    TestMesh mesh = TestMesh.ready(7, 5);
    write(mesh, 0, 1);
    mesh.run(100);
    List<Integer> receipts = countReceipts(mesh);

    IntStream.range(1, 7)
        .forEach(seat -> mesh.inject(0, seat, forge(mesh, PageHeader.origin(0), 1, 2)));
    mesh.run(20_000);

    assertThat(receipts).isEmpty();
    for (TestNode node : mesh.nodes()) {
      assertThat(entriesAt(node, 0)).containsExactly(verdict(1));
      assertThat(node.core().status().forked()).containsExactly(0);
    }
  }

  @Test
  void oldStampsBuyAFlooderNoRoom() {
    assertThat(pagesTaken(100, 1, PageHeader.MAX_ENTRIES)).isBetween(15, 55);
  }

  @Test
  void pagesFarApartBeginFewVolumes() {
    assertThat(pagesTaken(50, 2 * Shelf.VOLUME_PAGES, 1)).isBetween(1, 4);
  }

  /** Seat 0 is captured, and dates its pages so that each is within its allowance. */
  private static int pagesTaken(int count, int step, int entries) {
    TestMesh mesh = TestMesh.ready(3, 6);
    List<Integer> receipts = countReceipts(mesh);
    PageHeader last = PageHeader.origin(0);
    for (int i = 0; i < count; i++) {
      Store store = forge(mesh, last, step, entries);
      mesh.inject(0, 1, store);
      last = store.stored().page().header();
      mesh.run(50);
    }
    assertThat(mesh.node(1).data().backup().pages()).hasSameSizeAs(receipts);
    return receipts.size();
  }

  private static Store forge(TestMesh mesh, PageHeader last, int step, int entries) {
    long stampMillis = last.stampMillis() + 3_600_000;
    byte[] content = Page.encode(List.of(verdicts(50, entries)));
    var header =
        new PageHeader(
            0,
            last.number() + step,
            step == 1 ? last.stampMillis() : stampMillis - 1,
            stampMillis,
            Allowance.toWrite(mesh.founders().roster(), 0)
                .after(last.usage(), stampMillis, entries),
            last.nextSeq() + step - 1,
            entries,
            last.head().hash(),
            SkipLink.NONE,
            Hash.of(content),
            StoredPage.hashOf(List.of()),
            new byte[0]);
    var signed =
        SignedHead.sign(
            mesh.node(0).signatures(), 0, stampMillis, header.head(), Sections.NONE.hash());
    return new Store(new StoredPage(new Page(header, content, signed), List.of()), null);
  }

  private static List<Integer> countReceipts(TestMesh mesh) {
    var senders = new ArrayList<Integer>();
    mesh.filter((from, _, frame) -> !is(MessageType.RECEIPT, frame) || senders.add(from));
    return senders;
  }

  private static void takeReceiptsOf(TestMesh mesh, IntPredicate seats) {
    Writes.filterEndToEnd(
        mesh,
        (from, _, frame) ->
            is(MessageType.RECEIPT, frame) ? seats.test(from) : isNeededToWrite(frame));
  }
}
