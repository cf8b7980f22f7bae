package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.DirectedMesh.PROMISED_MILLIS;
import static repmesh.lab.sim.world.DirectedMesh.blocking;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.custody.Outcome;
import repmesh.core.custody.Recovery;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.wire.Message.Held;
import repmesh.core.wire.Message.Tail;
import repmesh.lab.sim.world.Network.Way;
import repmesh.testing.KnownBug;

/** Pages that were under way as a cut or a crash came. */
class WaitingDraftsTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");
  private static final Entry VERDICT = new Entry(Kind.ATTACK, PREFIX, Category.SCAN, 100);
  private static final Entry CONFIRMATION = Entry.confirmation(PREFIX, true);
  private static final Outcome FIRST = new Outcome.Acknowledged(1, 1);
  private static final long OVER_A_LIFE_MILLIS = 690_000;

  private final DirectedMesh mesh = DirectedMesh.started(7);
  private final Machine author = mesh.world().machine(0);

  @Test
  void aVerdictThatWasDraftedAsALongCutBeganCountsOnceItIsAcknowledged() {
    Runnable heal = cutWithADraft(2, VERDICT);
    mesh.pass(OVER_A_LIFE_MILLIS);
    heal.run();

    assertThatARetryCounts();
  }

  @Test
  void soDoesOneWhoseAuthorWasDownForThatTime() {
    Runnable heal = cutWithADraft(2, VERDICT);
    mesh.seats(0, 2).forEach(Machine::kill);
    heal.run();
    mesh.pass(OVER_A_LIFE_MILLIS);
    mesh.start(mesh.seats(0, 2));

    assertThatARetryCounts();
  }

  @Test
  void andOneWhoseAuthorWasPausedWithTheReceiptsOnTheirWay() {
    mesh.world().network().setSlower(200);
    awaitASeal();
    author.call(node -> node.post(List.of(VERDICT), "key", _ -> {}));
    mesh.pass(300);
    author.pause();
    mesh.pass(OVER_A_LIFE_MILLIS);
    author.resume();

    assertThatARetryCounts();
  }

  /** An earlier life may have sealed it, if this machine has been put back from a snapshot. */
  @Test
  void aRecoveredDraftThatMostSeatsHoldIsSealedHoweverOld() {
    crashWithADraftAtAll();

    assertThat(mesh.world().machine(6).node().lastSeq(0)).isOne();
  }

  @Test
  void aVerdictInSuchADraftCountsToo() {
    crashWithADraftAtAll();

    assertThatARetryCounts();
  }

  @Test
  void soDoesOneThatWasSealedAsTheCutBegan() {
    awaitASeal();
    long seals = author.seals();
    author.call(node -> node.post(List.of(VERDICT), "key", _ -> {}));
    mesh.world().network().setSlower(200);
    for (int millis = 0; millis < 3_000 && author.seals() == seals; millis++) {
      mesh.pass(1);
    }
    Runnable heal = mesh.world().network().cut(List.of(author), Way.BOTH);
    mesh.pass(OVER_A_LIFE_MILLIS);
    heal.run();

    assertThatARetryCounts();
  }

  @Test
  void andOneWhoseAuthorDiedBeforeItsSealWasOut() {
    awaitASeal();
    long seals = author.seals();
    author.call(node -> node.post(List.of(VERDICT), "key", _ -> {}));
    for (int millis = 0; millis < 3_000 && author.seals() == seals; millis++) {
      mesh.pass(1);
    }
    author.tamper((_, _) -> null);
    mesh.pass(100);
    author.kill();
    author.tamper((_, sent) -> sent);
    mesh.pass(OVER_A_LIFE_MILLIS);
    mesh.start(List.of(author));

    assertThatARetryCounts();
  }

  @Test
  void itCountsThoughItsAuthorRestartsBeforeTheRetry() {
    crashWithADraftAtAll();
    mesh.pass(2_000);
    author.kill();
    mesh.start(List.of(author));

    assertThatARetryCounts();
  }

  @Test
  void butOnlyOnce() {
    crashWithADraftAtAll();
    mesh.pass(PROMISED_MILLIS);
    assertThat(post(author, VERDICT, "key")).isEqualTo(FIRST);

    assertThatARetryAfterALifeDownCountsForNothing();
  }

  @Test
  void aVerdictThatWasAcknowledgedInTimeDoesNotCountAgain() {
    assertThat(post(author, VERDICT, "key")).isEqualTo(FIRST);

    assertThatARetryAfterALifeDownCountsForNothing();
  }

  private void assertThatARetryAfterALifeDownCountsForNothing() {
    mesh.pass(100);
    author.kill();
    mesh.pass(OVER_A_LIFE_MILLIS);
    mesh.start(List.of(author));

    assertThat(post(author, VERDICT, "key")).isEqualTo(FIRST);
    assertThat(post(mesh.world().machine(6), VERDICT, "key")).isEqualTo(FIRST);
    mesh.pass(PROMISED_MILLIS);
    assertThat(blocking(mesh.seats(1, 6), PREFIX)).isEmpty();
  }

  @Test
  void aStaleNodeWhoseDiskIsVouchedForTakesVerdictsThoughItsLastDraftConfirmed() {
    cutWithADraft(3, CONFIRMATION).run();
    mesh.seats(0, 7).forEach(Machine::kill);
    mesh.start(mesh.seats(0, 4));
    mesh.seats(0, 4).forEach(it -> it.node().recovery().orElseThrow().attestDisk());
    mesh.pass(2_000);

    assertThat(author.saysFresh()).as("set-up").isFalse();
    assertThat(post(author, VERDICT, "verdict")).isEqualTo(FIRST);
  }

  @Test
  void oneThatWaitsToSealAConfirmationSaysSoAndCanBeVouchedFor() {
    staleWithAConfirmationThatAllHold();

    assertThat(author.node().status().writable()).isFalse();
    Recovery recovery = author.node().recovery().orElseThrow();
    assertThat(recovery.waitsFor()).contains("confirmation");
    recovery.attestDisk();

    assertThat(post(author, VERDICT, "verdict")).isEqualTo(FIRST);
  }

  @Test
  @KnownBug("N5-held")
  void itNeedsNoOperator() {
    staleWithAConfirmationThatAllHold();

    assertThat(post(author, VERDICT, "verdict")).isInstanceOf(Outcome.Acknowledged.class);
  }

  /** Six answer its recovery, and two of them are gone before it can turn fresh. */
  private void staleWithAConfirmationThatAllHold() {
    draftAtAll(CONFIRMATION);
    mesh.seats(0, 7).forEach(Machine::kill);
    mesh.pass(40_000);
    mesh.seats(0, 6).forEach(Machine::start);
    mesh.seats(4, 6).forEach(it -> it.tamper((_, sent) -> sent instanceof Tail ? sent : null));
    mesh.pass(60_000);
    assertThat(author.saysFresh()).as("set-up").isFalse();
  }

  private void crashWithADraftAtAll() {
    draftAtAll(VERDICT);
    author.kill();
    mesh.pass(OVER_A_LIFE_MILLIS);
    mesh.start(List.of(author));
  }

  private void draftAtAll(Entry entry) {
    awaitASeal();
    mesh.seats(1, 7).forEach(it -> it.tamper((_, sent) -> sent instanceof Held ? null : sent));
    assertThat(post(author, entry, "key")).as("set-up").isInstanceOf(Outcome.NotDurable.class);
    mesh.seats(1, 7).forEach(it -> it.tamper((_, sent) -> sent));
  }

  private Runnable cutWithADraft(int seats, Entry entry) {
    awaitASeal();
    Runnable heal = mesh.world().network().cut(mesh.seats(0, seats), Way.BOTH);
    assertThat(post(author, entry, "key")).as("set-up").isInstanceOf(Outcome.NotDurable.class);
    return heal;
  }

  /** So that the next draft is no heartbeat. */
  private void awaitASeal() {
    long seals = author.seals();
    mesh.world().timeline().runUntil(() -> author.seals() > seals, 5_000);
    mesh.pass(300);
  }

  private void assertThatARetryCounts() {
    mesh.pass(PROMISED_MILLIS);
    assertThat(post(author, VERDICT, "key")).isEqualTo(FIRST);
    assertThat(post(mesh.world().machine(6), VERDICT, "key")).isEqualTo(FIRST);
    mesh.pass(PROMISED_MILLIS);

    assertThat(blocking(mesh.seats(0, 7), PREFIX)).hasSize(7);
  }

  private Outcome post(Machine reporter, Entry entry, String key) {
    var outcomes = new ArrayList<Outcome>();
    reporter.call(node -> node.post(List.of(entry), key, outcomes::add));
    mesh.world().timeline().runUntil(() -> !outcomes.isEmpty(), 6_000);
    return outcomes.getFirst();
  }
}
