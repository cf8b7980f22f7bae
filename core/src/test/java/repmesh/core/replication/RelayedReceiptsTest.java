package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.Writes.is;
import static repmesh.core.replication.Writes.verdict;
import static repmesh.core.replication.Writes.write;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import repmesh.core.bytes.ByteReader;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.log.Page;
import repmesh.core.replication.read.Reading;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Reporter;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;
import repmesh.core.wire.MessageType;

/** 80 seats in 16 cells of five, so most hear seat 0 only through a relay. */
class RelayedReceiptsTest {
  private static final int SEATS = 80;

  private final TestMesh mesh = TestMesh.ready(SEATS, 1);
  private final Cells cells = mesh.node(0).core().directory().cells();

  @Test
  void writesReadsAndARebootTakeOnlyTheLinksToItsCellAndItsRelays() {
    var reached = new TreeSet<Integer>();
    var routed =
        List.of(
            MessageType.STORE,
            MessageType.ASK_RECEIPT,
            MessageType.RECEIPT,
            MessageType.ASK_END,
            MessageType.LOG_END,
            MessageType.ASK_MARK,
            MessageType.MARK,
            MessageType.FORWARD);
    mesh.filter((from, to, frame) -> {
      if ((from == 0 || to == 0) && routed.contains(MessageType.of(frame))) {
        reached.add(from + to);
      }
      return true;
    });

    write(mesh, 0, 1);
    write(mesh, 5, 1);
    List<Reading> answer = mesh.node(0).read(5, 1, 100, false);
    mesh.run(1_000);
    mesh.node(0).cutPower();
    mesh.node(0).start();
    Writes.awaitWritable(mesh, 0);
    write(mesh, 0, 2);

    assertThat(answer).containsExactly(new Reading.Entries(1, List.of(verdict(1))));
    assertThat(reached)
        .allMatch(seat -> cellOf(seat) == cellOf(0) || isWitness(seat, 0) || isWitness(0, seat));
  }

  @Test
  void aGuestsPlaceIsSettledWithoutALinkToEverySeat() {
    var reached = new TreeSet<Integer>();
    var polled = List.of(MessageType.ASK_PLACES, MessageType.PLACES, MessageType.FORWARD);
    mesh.filter((from, to, frame) -> {
      if ((from == 0 || to == 0) && polled.contains(MessageType.of(frame))) {
        reached.add(from + to);
      }
      return true;
    });

    mesh.node(7).core().invite(FakeSigner.numbered(Reporter.FIRST_GUEST).key(), "shop", _ -> {});
    mesh.run(8_000);
    assertThat(reached)
        .isNotEmpty()
        .allMatch(seat -> cellOf(seat) == cellOf(0) || isWitness(seat, 0) || isWitness(0, seat));

    var asked = new TreeSet<Integer>();
    mesh.filter((from, _, frame) -> !is(MessageType.ASK_PLACES, frame) || asked.add(from));
    mesh.run(10_000);
    assertThat(asked).as("nodes that still ask").isEmpty();
  }

  @Test
  void aStartTakesTheTimeWithoutDiallingItsSample() {
    var probed = new TreeSet<Integer>();
    mesh.node(0).cutPower();
    mesh.filter((from, to, frame) -> {
      if (from == 0 && is(MessageType.PROBE, frame)) {
        probed.add(to);
      }
      return true;
    });

    mesh.node(0).start();
    Writes.awaitWritable(mesh, 0);

    assertThat(probed).hasSizeLessThan(SEATS / 2);
  }

  @ParameterizedTest
  @EnumSource(names = {"FORWARD", "RELAY"})
  void witnessesThatDropReceiptsOrPagesCostOnePostATimeoutAndThenTheirRole(MessageType dropped) {
    Set<Integer> liars = witnessesOfSeatZero(mesh.founders().roster().liarsAtMost());
    mesh.filter((from, _, frame) -> !liars.contains(from) || !is(dropped, frame));

    assertThat(millisToWrite(1)).isLessThan(3_000);
    mesh.run(1_000);
    long resent = count("pages_resent");
    long byFinalHeads = count("acknowledgements_by_final_heads");
    IntStream.rangeClosed(2, 6).forEach(seq -> millisToWrite(seq));

    assertThat(count("pages_resent")).isEqualTo(resent);
    assertThat(count("acknowledgements_by_final_heads")).isEqualTo(byFinalHeads);
  }

  @Test
  void aWitnessThatCostsNoTimeoutLosesItsRoleTooAndItsCellIsNotAskedForEachPage() {
    int liar = seatWhere(it -> isWitness(it, 0) && cellOf(it) != cellOf(0));
    int behind = seatWhere(it -> cellOf(it) == cellOf(liar) && it != liar && !isWitness(0, it));
    var relayedTo = new TreeSet<Integer>();
    mesh.filter((from, _, frame) -> from != liar || !is(MessageType.FORWARD, frame));
    IntStream.rangeClosed(1, 6).forEach(seq -> millisToWrite(seq));
    assertThat(count("relays_replaced")).isEqualTo(1);
    assertThat(count("pages_resent")).isZero();

    var questions = new AtomicInteger();
    mesh.filter((from, to, frame) -> {
      if (from == 0 && cellOf(to) == cellOf(behind)) {
        if (is(MessageType.RELAY, frame)) {
          relayedTo.add(to);
        } else if (is(MessageType.FORWARD, frame)) {
          questions.incrementAndGet();
        }
      }
      return from != liar || !is(MessageType.FORWARD, frame);
    });
    IntStream.rangeClosed(7, 26).forEach(seq -> millisToWrite(seq));
    mesh.run(1_000);

    assertThat(questions).hasValueLessThan(4);
    assertThat(relayedTo).as("who gets its heartbeats").hasSize(1).doesNotContain(liar);
    assertThat(count("relays_replaced")).isEqualTo(1);
  }

  @Test
  void withoutReceiptsPagesLeaveAtTheUsualGapAndOnlyTheOldestIsAskedAbout() {
    var asked = new TreeSet<Long>();
    Writes.filterEndToEnd(
        mesh,
        (from, to, frame) -> {
          if (from == 0 && is(MessageType.ASK_RECEIPT, frame)) {
            var in = new ByteReader(frame);
            in.skip(1);
            asked.add(AskReceipt.read(in).page().number());
          }
          return to != 0 || !is(MessageType.RECEIPT, frame);
        });

    for (int seq = 1; seq <= 8; seq++) {
      mesh.node(0).post(null, verdict(seq));
      mesh.run(Rounds.PATIENCE_MILLIS + 50);
    }

    assertThat(Writes.synced(mesh.node(0), 0, 8)).isNotNull();
    assertThat(asked).containsExactly(1L);
  }

  @Test
  void aStepInLatencyMakesNoAuthorAskEverySeat() {
    write(mesh, 0, 1);
    mesh.delay(300);

    write(mesh, 0, 2);

    assertThat(count("pages_resent")).isZero();
  }

  @Test
  void aRebootedAuthorLearnsItsEndThoughEveryLiarIsItsWitness() {
    write(mesh, 0, 1);
    Set<Integer> liars = witnessesOfSeatZero(mesh.founders().roster().liarsAtMost());
    mesh.filter((from, _, frame) -> !liars.contains(from) || !is(MessageType.FORWARD, frame));

    mesh.node(0).cutPower();
    mesh.node(0).start();

    Writes.awaitWritable(mesh, 0);
    write(mesh, 0, 2);
  }

  @Test
  void aCellmateThatRelaysThePageTooDrawsNoReceiptToItself() {
    int liar = seatWhere(it -> cellOf(it) != cellOf(0) && !isWitness(it, 0));
    var drawn = new TreeSet<Integer>();
    mesh.filter((from, to, frame) -> {
      if (to == liar && is(MessageType.FORWARD, frame)) {
        drawn.add(from);
      }
      return !is(MessageType.RELAY, frame) || from != cells.witness(cellOf(liar), 0);
    });
    write(mesh, 0, 1);
    Page page = Objects.requireNonNull(Writes.synced(mesh.node(0), 0, 1)).page();

    cells
        .members(cellOf(liar))
        .intStream()
        .filter(it -> it != liar)
        .forEach(
            it -> mesh.inject(liar, it, new GossipMessage.Relay(List.of(Item.of(page, null)))));
    mesh.run(1_000);

    assertThat(drawn).isEmpty();
  }

  /** W is 48. The author hears no link drop, since it has none to the seat. */
  @ParameterizedTest
  @EnumSource
  void theReceiptOfASeatThatHasSinceGoneCountsForNothing(Gone how) {
    int gone = seatWhere(it -> cellOf(it) != cellOf(0) && !isWitness(it, 0) && !isWitness(0, it));
    var giving = new TreeSet<>(List.of(0, gone));
    IntStream.range(0, SEATS).takeWhile(_ -> giving.size() < 47).forEach(giving::add);
    mesh.connect((one, other) -> Math.min(one, other) > 0 || Math.max(one, other) != gone);
    Writes.filterEndToEnd(
        mesh, (from, _, frame) -> !is(MessageType.RECEIPT, frame) || giving.contains(from));
    mesh.node(0).post(null, verdict(1));
    mesh.run(3_000);

    giving.remove(gone);
    mesh.node(gone).kill();
    if (how == Gone.STARTED_AGAIN) {
      mesh.node(gone).start();
    }
    mesh.run(how == Gone.STARTED_AGAIN ? 2_000 : 3_000);
    giving.add(seatWhere(it -> it != gone && !giving.contains(it)));
    mesh.run(10_000);
    assertThat(count("pages_sealed")).isZero();

    giving.add(seatWhere(it -> it != gone && !giving.contains(it)));
    mesh.await(10_000, () -> count("pages_sealed") == 1);
  }

  enum Gone {
    STARTED_AGAIN,
    SILENT
  }

  private long millisToWrite(int seq) {
    long fromMillis = mesh.nowMillis();
    write(mesh, 0, seq);
    return mesh.nowMillis() - fromMillis;
  }

  private long count(String name) {
    return mesh.node(0).core().status().counts().getOrDefault(name, 0L);
  }

  private Set<Integer> witnessesOfSeatZero(int most) {
    return Set.copyOf(
        IntStream.range(1, SEATS).filter(it -> isWitness(it, 0)).limit(most).boxed().toList());
  }

  private static int seatWhere(IntPredicate test) {
    return IntStream.range(1, SEATS).filter(test).findFirst().orElseThrow();
  }

  private boolean isWitness(int seat, int log) {
    return cells.witness(cellOf(seat), log) == seat;
  }

  private int cellOf(int seat) {
    return cells.cellOf(mesh.node(0).core().directory().get(seat));
  }
}
