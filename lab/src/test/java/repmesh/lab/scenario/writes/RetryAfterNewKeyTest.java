package repmesh.lab.scenario.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.NEVER_SAID;
import static repmesh.lab.scenario.ScriptedMesh.PROMISED_MILLIS;
import static repmesh.lab.scenario.ScriptedMesh.SAID;
import static repmesh.lab.scenario.ScriptedMesh.pagesAt;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.log.KeyRetention;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Entry;
import repmesh.core.replication.Outcome;
import repmesh.core.replication.read.Reading;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.StolenLog;
import repmesh.lab.sim.world.SimulatedMachine;

/** Idempotency keys belong to the seat, and not to its key. */
class RetryAfterNewKeyTest {
  private final ScriptedMesh mesh = ScriptedMesh.started(7);
  private final SimulatedMachine old = mesh.seat(0);

  @Test
  void aRetryGetsItsFirstNumbersAndDoesNotCountAgain() {
    // So many that the first are in the index's file, and the last in the tail.
    for (int seq = 1; seq <= 70; seq++) {
      assertThat(mesh.post(old, SAID, "key-" + seq)).isEqualTo(entry(seq));
    }
    SimulatedMachine next = rotate(old);

    assertInLogOf(old, 1, mesh.post(next, SAID, "key-1"));
    assertInLogOf(old, 70, mesh.post(next, SAID, "key-70"));
    assertThat(mesh.post(next, NEVER_SAID, "key-2")).isEqualTo(new Outcome.KeyReused());
    assertThat(pagesAt(next, next)).isEmpty();
  }

  @Test
  void soItDoesTwoKeysLater() {
    mesh.post(old, SAID, "first");
    SimulatedMachine second = rotate(old);
    assertThat(mesh.post(second, SAID, "second")).isEqualTo(entry(1));
    SimulatedMachine third = rotate(second);

    assertInLogOf(old, 1, mesh.post(third, SAID, "first"));
    assertInLogOf(second, 1, mesh.post(third, SAID, "second"));
    assertThat(pagesAt(third, third)).isEmpty();
  }

  @Test
  void aRequestWhosePageNeverLeftTheMachineIsLoggedByTheNewKey() {
    mesh.cut(List.of(old));
    assertThat(mesh.post(old, SAID, "key")).isInstanceOf(Outcome.NotDurable.class);

    assertThatTheRetryIsLoggedOnce(rotate(old));
  }

  @Test
  void itsOutcomeIsUnknownWhileTheOldLogCannotBeRead() {
    mesh.cut(List.of(old));
    mesh.post(old, SAID, "key");
    SimulatedMachine next = moveToANewMachine();
    Runnable heal = mesh.cut(List.of(next));
    mesh.pass(PROMISED_MILLIS);

    assertThat(mesh.post(next, SAID, "key")).isInstanceOf(Outcome.NotDurable.class);
    assertThat(pagesAt(next, next)).isEmpty();
    heal.run();
    mesh.pass(2 * PROMISED_MILLIS);
    assertThatTheRetryIsLoggedOnce(next);
  }

  @Test
  void oneWhosePageReachedAMinorityIsLoggedOnce() {
    Runnable heal = mesh.cut(mesh.seats(0, 3));
    assertThat(mesh.post(old, SAID, "key")).isInstanceOf(Outcome.NotDurable.class);
    old.losePower();
    heal.run();

    assertThatTheRetryIsLoggedOnce(rotate(old));
  }

  @Test
  void oneThatWasStoredButNeverAnsweredGetsItsNumbers() {
    mesh.post(old, SAID, "answered");
    mesh.pass(1_000);
    mesh.world().network().setSlower(200);
    old.ask(node -> node.post(List.of(SAID), "key", _ -> {}));
    mesh.pass(300);
    old.pause();
    mesh.world().network().setSlower(0);
    mesh.pass(PROMISED_MILLIS);
    SimulatedMachine next = rotate(old);

    assertInLogOf(old, 2, mesh.post(next, SAID, "key"));
    mesh.pass(1_000);
    ScriptedMesh.restart(next);
    mesh.pass(PROMISED_MILLIS);
    assertInLogOf(old, 2, mesh.post(next, SAID, "key"));
    assertThat(pagesAt(next, next)).isEmpty();
  }

  @Test
  void aRetryIsLoggedOnceThoughTheNewKeyIsOnANewMachine() {
    // Over two stretches of the search.
    for (int seq = 1; seq <= 600; seq++) {
      assertThat(mesh.post(old, SAID, "key-" + seq)).isEqualTo(entry(seq));
    }
    SimulatedMachine next = moveToANewMachine();
    mesh.pass(2 * PROMISED_MILLIS);

    for (int seq = 1; seq <= 600; seq++) {
      assertInLogOf(old, seq, mesh.post(next, SAID, "key-" + seq));
    }
    assertThat(mesh.post(next, SAID, "new")).isEqualTo(entry(1));
  }

  @Test
  void soIsOneThatComesAsThatMachineStarts() {
    mesh.post(old, SAID, "key");
    SimulatedMachine next = moveToANewMachine();

    Outcome outcome = mesh.post(next, SAID, "key");
    for (int tries = 0; tries < 5 && outcome instanceof Outcome.NotDurable; tries++) {
      outcome = mesh.post(next, SAID, "key");
    }

    assertInLogOf(old, 1, outcome);
    assertThat(pagesAt(next, next)).isEmpty();
  }

  @Test
  void whileAPageIsLostOnlyWhatCannotBeARetryOfItIsLogged() {
    for (int seq = 1; seq <= 3; seq++) {
      mesh.post(old, SAID, "key-" + seq);
    }
    mesh.pass(PROMISED_MILLIS);
    for (SimulatedMachine seat : mesh.members()) {
      seat.kill();
      seat.disk().lose(old.number(), 2);
    }
    mesh.start(mesh.members());
    mesh.pass(PROMISED_MILLIS);
    SimulatedMachine next = moveToANewMachine();
    mesh.pass(6 * PROMISED_MILLIS);

    assertThat(mesh.post(next, SAID, "key-2")).isInstanceOf(Outcome.NotDurable.class);
    assertInLogOf(old, 3, mesh.post(next, SAID, "key-3"));
    assertThat(mesh.post(next, SAID, null)).isEqualTo(entry(1));
    assertThat(mesh.post(next, SAID, idOf(next) + "-new")).isEqualTo(entry(2));

    mesh.pass(KeyRetention.MILLIS - 12 * PROMISED_MILLIS);
    assertThat(mesh.post(next, SAID, "new")).isInstanceOf(Outcome.NotDurable.class);
    mesh.pass(12 * PROMISED_MILLIS);
    assertThat(mesh.post(next, SAID, "new")).isEqualTo(entry(3));
  }

  @Test
  void aRetryFromBeyondAForkIsRefusedAndANewRequestIsNot() {
    SimulatedMachine next = moveAfterAFork();

    assertThat(mesh.post(next, NEVER_SAID, "key")).isInstanceOf(Outcome.NotDurable.class);
    assertInLogOf(old, 1, mesh.post(next, SAID, "shared"));
    assertThat(mesh.post(next, SAID, "new")).isEqualTo(entry(1));
  }

  @Test
  void aSearchThatIsRepeatedInACutTakesNothingBack() {
    SimulatedMachine next = moveAfterAFork();

    // So many cuts that a search falls into one.
    for (int seq = 1; seq <= 8; seq++) {
      Runnable heal = mesh.cut(List.of(next));
      mesh.pass(3 * PROMISED_MILLIS);
      heal.run();
      mesh.pass(PROMISED_MILLIS / 2);

      assertThat(mesh.post(next, SAID, "new-" + seq)).isEqualTo(entry(seq));
      assertThat(mesh.post(next, NEVER_SAID, "key")).isInstanceOf(Outcome.NotDurable.class);
    }
  }

  /** Leaves the request "shared" before the fork, and "key" beyond it. */
  private SimulatedMachine moveAfterAFork() {
    mesh.post(old, SAID, "shared");
    mesh.pass(PROMISED_MILLIS);
    Page rival = StolenLog.atItsEnd(mesh, old).sign(Entry.confirmation(SAID.prefix(), true));
    Runnable heal = mesh.cut(mesh.seats(0, 4));
    assertThat(mesh.post(old, NEVER_SAID, "key")).isInstanceOf(Outcome.NotDurable.class);
    mesh.seats(4, 7).forEach(seat -> StolenLog.give(old, seat, rival));
    mesh.pass(1_000);
    old.kill();
    heal.run();
    SimulatedMachine next = moveToANewMachine();
    mesh.pass(6 * PROMISED_MILLIS);
    return next;
  }

  private static String idOf(SimulatedMachine seat) {
    return seat.core().directory().get(seat.number()).key().toString();
  }

  private SimulatedMachine moveToANewMachine() {
    SimulatedMachine next = mesh.world().rotateKey(old);
    mesh.publishRosterAt(mesh.seat(6));
    old.kill();
    next.start();
    return next;
  }

  private SimulatedMachine rotate(SimulatedMachine seat) {
    SimulatedMachine next = mesh.world().rotateKey(seat);
    mesh.publishRosterAt(mesh.seat(6));
    mesh.pass(2_000);
    seat.kill();
    next.disk().takeFrom(seat.disk());
    next.keyFolder().takeHistoryFrom(seat.keyFolder());
    next.start();
    mesh.pass(2 * PROMISED_MILLIS);
    return next;
  }

  private void assertThatTheRetryIsLoggedOnce(SimulatedMachine next) {
    Outcome outcome = mesh.post(next, SAID, "key");
    assertThat(outcome).isInstanceOfAny(Outcome.Acknowledged.class, Outcome.InFormerLog.class);
    mesh.pass(PROMISED_MILLIS);
    assertThat(mesh.post(next, SAID, "key")).isEqualTo(outcome);
    boolean isOld = outcome instanceof Outcome.InFormerLog;
    assertThat(mesh.read(mesh.seat(6), isOld ? old : next, 1, 9, false))
        .isEqualTo(ScriptedMesh.TRUTH);
    assertThat(mesh.read(mesh.seat(6), isOld ? next : old, 1, 9, false))
        .isEqualTo(new Reading.Entries(1, List.of()));
  }

  private static void assertInLogOf(SimulatedMachine author, long seq, Outcome outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.InFormerLog.class,
            it -> {
              assertThat(it.author().number()).isEqualTo(author.number());
              assertThat(it.numbers()).isEqualTo(new Outcome.Acknowledged(seq, seq, true));
            });
  }

  private static Outcome entry(long seq) {
    return new Outcome.Acknowledged(seq, seq);
  }
}
