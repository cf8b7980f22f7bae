package repmesh.lab.scenario.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.blocking;
import static repmesh.lab.scenario.ScriptedMesh.listing;
import static repmesh.lab.scenario.Tampering.behave;
import static repmesh.lab.scenario.Tampering.sendOnly;
import static repmesh.lab.scenario.Tampering.tamper;
import static repmesh.lab.scenario.Tampering.withhold;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork.Way;

/** Pages that were under way as a cut or a crash came. */
class WaitingPagesTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");
  private static final Entry VERDICT = new Entry(Kind.ATTACK, PREFIX, Category.SCAN, 100);
  private static final Entry CONFIRMATION = Entry.confirmation(PREFIX, true);
  private static final Outcome FIRST = new Outcome.Acknowledged(1, 1);
  private static final Outcome EXPIRED = new Outcome.Acknowledged(1, 1, true);
  private static final long OVER_A_LIFE_MILLIS = 690_000;

  private final ScriptedMesh mesh = ScriptedMesh.started(7);
  private final SimulatedMachine author = mesh.seat(0);

  @Test
  void aVerdictThatWasSignedAsALongCutBeganIsAcknowledgedAsExpired() {
    Runnable heal = cutWithASignedPage(2, VERDICT);
    mesh.pass(OVER_A_LIFE_MILLIS);
    heal.run();

    assertThatOnlyANewRequestCounts();
  }

  @Test
  void soIsOneWhoseAuthorWasDownForThatTime() {
    Runnable heal = cutWithASignedPage(2, VERDICT);
    mesh.seats(0, 2).forEach(SimulatedMachine::kill);
    heal.run();
    mesh.pass(OVER_A_LIFE_MILLIS);
    mesh.start(mesh.seats(0, 2));

    assertThatOnlyANewRequestCounts();
  }

  @Test
  void andOneWhoseAuthorWasPausedWithTheReceiptsOnTheirWay() {
    mesh.world().network().setSlower(200);
    author.ask(node -> node.post(List.of(VERDICT), "key", _ -> {}));
    mesh.pass(300);
    author.pause();
    mesh.pass(OVER_A_LIFE_MILLIS);
    author.resume();

    assertThatOnlyANewRequestCounts();
  }

  @Test
  void aPageThatMostSeatsHoldIsLoggedHoweverOld() {
    crashWithAPageAtAll();

    assertThat(mesh.seat(6).core().lastSeq(0)).isOne();
  }

  @Test
  void aVerdictInSuchAPageHasExpiredToo() {
    crashWithAPageAtAll();

    assertThatOnlyANewRequestCounts();
  }

  @Test
  void soHasOneThatWasOnItsWayAsTheCutBegan() {
    long seals = author.seals();
    author.ask(node -> node.post(List.of(VERDICT), "key", _ -> {}));
    mesh.world().network().setSlower(200);
    for (int millis = 0; millis < 3_000 && author.seals() == seals; millis++) {
      mesh.pass(1);
    }
    Runnable heal = mesh.cut(List.of(author));
    mesh.pass(OVER_A_LIFE_MILLIS);
    heal.run();

    assertThatOnlyANewRequestCounts();
  }

  @Test
  void andOneWhoseAuthorDiedBeforeItWasOut() {
    long seals = author.seals();
    author.ask(node -> node.post(List.of(VERDICT), "key", _ -> {}));
    for (int millis = 0; millis < 3_000 && author.seals() == seals; millis++) {
      mesh.pass(1);
    }
    tamper(author, (_, _) -> null);
    mesh.pass(100);
    author.kill();
    behave(author);
    mesh.pass(OVER_A_LIFE_MILLIS);
    mesh.start(List.of(author));

    assertThatOnlyANewRequestCounts();
  }

  @Test
  void andOneWhoseAuthorRestartsBeforeTheRetry() {
    crashWithAPageAtAll();
    mesh.pass(2_000);
    author.kill();
    mesh.start(List.of(author));

    assertThatOnlyANewRequestCounts();
  }

  @Test
  void andOneWhoseAuthorHasLostItsDataFolder() {
    Runnable heal = cutWithASignedPage(2, VERDICT);
    author.kill();
    author.disk().damage(1);
    heal.run();
    mesh.pass(OVER_A_LIFE_MILLIS);
    mesh.start(List.of(author));

    assertThatOnlyANewRequestCounts();
  }

  @Test
  void aSecondRetryDoesNotCount() {
    crashWithAPageAtAll();
    mesh.pass(PROMISED_MILLIS);
    assertThat(mesh.post(author, VERDICT, "key")).isEqualTo(EXPIRED);

    assertThatARetryAfterALifeDownCountsForNothing();
  }

  @Test
  void aVerdictThatWasAcknowledgedInTimeDoesNotCountAgain() {
    assertThat(mesh.post(author, VERDICT, "key")).isEqualTo(FIRST);

    assertThatARetryAfterALifeDownCountsForNothing();
  }

  private void assertThatARetryAfterALifeDownCountsForNothing() {
    mesh.pass(100);
    author.kill();
    mesh.pass(OVER_A_LIFE_MILLIS);
    mesh.start(List.of(author));

    assertThat(mesh.post(author, VERDICT, "key")).isEqualTo(EXPIRED);
    assertThat(mesh.post(mesh.seat(6), VERDICT, "key")).isEqualTo(FIRST);
    mesh.pass(PROMISED_MILLIS);
    assertThat(listing(mesh.seats(1, 6), PREFIX)).isEmpty();
  }

  @Test
  void aStaleNodeTakesVerdictsThoughItsLastPageConfirmed() {
    Runnable heal = mesh.cut(mesh.seats(0, 3), Way.OUT);
    assertThat(mesh.post(author, CONFIRMATION, "key")).isInstanceOf(Outcome.NotDurable.class);
    heal.run();
    mesh.seats(0, 7).forEach(SimulatedMachine::kill);
    mesh.start(mesh.seats(0, 4));
    mesh.seats(4, 6).forEach(SimulatedMachine::start);
    mesh.seats(4, 6).forEach(WaitingPagesTest::onlyServeAuthors);
    mesh.pass(14_000);

    assertThat(author.saysFresh()).as("set-up").isFalse();
    assertThat(mesh.post(author, VERDICT, "verdict")).isEqualTo(new Outcome.Acknowledged(2, 2));
  }

  @Test
  void itNeedsNoOperatorIfAllHoldThatPage() {
    staleWithAConfirmationThatAllHold();

    assertThat(mesh.post(author, VERDICT, "verdict")).isInstanceOf(Outcome.Acknowledged.class);
  }

  /** Six answer its recovery, and two of them send no heartbeats, so it stays stale. */
  private void staleWithAConfirmationThatAllHold() {
    storeAtAllWithoutReceipts(CONFIRMATION);
    mesh.seats(0, 7).forEach(SimulatedMachine::kill);
    mesh.pass(40_000);
    mesh.seats(0, 6).forEach(SimulatedMachine::start);
    mesh.seats(4, 6).forEach(WaitingPagesTest::onlyServeAuthors);
    mesh.pass(60_000);
    assertThat(author.saysFresh()).as("set-up").isFalse();
  }

  private static void onlyServeAuthors(SimulatedMachine seat) {
    sendOnly(seat, MessageType.PROBE, MessageType.LOG_END, MessageType.RECEIPT);
  }

  private void crashWithAPageAtAll() {
    storeAtAllWithoutReceipts(VERDICT);
    author.kill();
    mesh.pass(OVER_A_LIFE_MILLIS);
    mesh.start(List.of(author));
  }

  private void storeAtAllWithoutReceipts(Entry entry) {
    mesh.seats(1, 7).forEach(it -> withhold(it, MessageType.RECEIPT));
    assertThat(mesh.post(author, entry, "key")).as("set-up").isInstanceOf(Outcome.NotDurable.class);
    mesh.seats(1, 7).forEach(Tampering::behave);
  }

  private Runnable cutWithASignedPage(int seats, Entry entry) {
    Runnable heal = mesh.cut(mesh.seats(0, seats));
    assertThat(mesh.post(author, entry, "key")).as("set-up").isInstanceOf(Outcome.NotDurable.class);
    return heal;
  }

  private void assertThatOnlyANewRequestCounts() {
    mesh.pass(PROMISED_MILLIS);
    assertThat(mesh.post(author, VERDICT, "key")).isEqualTo(EXPIRED);
    assertThat(mesh.post(mesh.seat(6), VERDICT, "key")).isEqualTo(FIRST);
    mesh.pass(PROMISED_MILLIS);
    assertThat(listing(mesh.seats(1, 6), PREFIX)).isEmpty();

    assertThat(mesh.post(author, VERDICT, "new")).isEqualTo(new Outcome.Acknowledged(2, 2));
    mesh.pass(PROMISED_MILLIS);
    assertThat(blocking(mesh.seats(0, 7), PREFIX)).hasSize(7);
  }
}
