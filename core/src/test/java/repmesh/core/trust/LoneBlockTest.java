package repmesh.core.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.log.Kind.ATTACK;
import static repmesh.core.log.Kind.CONFIRM_BENIGN;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.decision.State;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * A guest's blocks spread only if the seats find them too, so it must not weigh a seat higher than
 * they do. Of three seats, one makes a quorum at full weight, and none after 20 errors.
 */
class LoneBlockTest {
  private static final Roster ROSTER = Observer.roster(3);
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");
  private static final int ACCUSER = 1;
  private static final int CONFIRMER = 2;

  private final Observer seat = caughtUp();
  private final Observer guest = new Observer(3);
  private final DecisionEngine pool =
      new DecisionEngine(
          Rules.DEFAULT, ROSTER, Reporter.FIRST_GUEST, new SplittableRandom(1), (_, _, _) -> {});

  @Test
  void aWeightThatRisesAtOneNodeAloneBlocksNothingThoughItOutlastsManyComparisons() {
    catchOut(seat, ACCUSER);
    seat.passMinutes(25);
    startGuest();
    catchOut(guest, 0);
    passSeconds(30);

    assertThat(guest.credibility(ACCUSER)).isOne();
    assertThat(seat.credibility(ACCUSER)).isLessThan(0.5);
    assertThat(pool.states().of(PREFIX)).isEqualTo(State.NONE);

    catchOut(seat, 0);
    passSeconds(12);
    assertThat(pool.states().of(PREFIX)).isEqualTo(State.BLOCK);
  }

  @Test
  void aNodeThatStartsDuringARiseWaitsForItAsItsPeersDo() {
    catchOut(seat, ACCUSER);
    catchOut(seat, 0);
    startGuest();
    passSeconds(4);

    assertThat(guest.credibility(ACCUSER)).isOne();
    assertThat(pool.states().of(PREFIX)).isEqualTo(State.NONE);

    passSeconds(8);
    assertThat(pool.states().of(PREFIX)).isEqualTo(State.BLOCK);
  }

  /** Its peers may have compared sooner, and it must be able to second their calls. */
  @Test
  void aNodeJudgesOthersCallsByItsOwnWeightsThoughNobodyAttestsThem() {
    catchOut(seat, ACCUSER);
    seat.passMinutes(25);
    startGuest();
    catchOut(guest, 0);
    passSeconds(40);

    assertThat(pool.scales().highestSince(guest.nowMillis).of(ACCUSER)).isEqualTo(Weights.FULL);
  }

  @Test
  void liarsCannotHoldAWeightDownHoweverFewOthersAnswer() {
    Observer forger = caughtUp();
    catchOut(forger, ACCUSER);
    for (int honest = 0; honest <= 4; honest++) {
      var snapshots = new ArrayList<>(Collections.nCopies(3, forger.trust.snapshot()));
      snapshots.addAll(Collections.nCopies(honest, seat.trust.snapshot()));
      guest.trust.adopt(snapshots, 3, guest.nowMillis);

      assertThat(guest.trust.weights().attested(ACCUSER)).isEqualTo(Weights.FULL);
    }
  }

  @Test
  void aNewKeyNeedNotWaitForAComparisonToHaveTheWeightThatAForkTook() {
    seat.trust.forked(ACCUSER);
    guest.trust.forked(ACCUSER);
    guest.trust.adopt(snapshots(), 0, guest.nowMillis);
    guest.trust.admit(new Directory(ROSTER.rotate("sensor-1", Observer.applicant(9).key())));

    assertThat(guest.trust.weights().attested(ACCUSER)).isEqualTo(Weights.FULL);
  }

  private static Observer caughtUp() {
    var node = new Observer(3);
    node.trust.adopt(List.of(), 0, node.nowMillis);
    return node;
  }

  /** If a second seat makes as many errors, they are shared, and both are excused. */
  private static void catchOut(Observer node, int wrongSeat) {
    node.tell(wrongSeat, ATTACK, 100 * wrongSeat, 20);
    node.tell(CONFIRMER, CONFIRM_BENIGN, 100 * wrongSeat, 20);
    node.passSeconds(2);
  }

  private void startGuest() {
    guest.nowMillis = seat.nowMillis;
    seat.heard.forEach(guest::hear);
    guest.trust.adopt(snapshots(), 0, guest.nowMillis);
    pool.reweigh(guest.trust.weights(), guest.nowMillis);
    var accusation = new News(List.of(new News.Item(ATTACK, PREFIX, 100)), List.of());
    pool.count(ACCUSER, guest.nowMillis, accusation, guest.nowMillis);
    pool.startTally(true, guest.nowMillis);
    pool.setFresh(true, guest.nowMillis);
  }

  /** The guest compares credibility with the seats every 4 s. */
  private void passSeconds(int seconds) {
    for (int second = 1; second <= seconds; second++) {
      if (second % 4 == 0) {
        guest.trust.align(snapshots(), 0, guest.nowMillis);
      }
      seat.passSeconds(1);
      guest.passSeconds(1);
      ROSTER.seats().forEach(next -> heartbeat(next.number()));
      pool.reweigh(guest.trust.weights(), guest.nowMillis);
      pool.tick(guest.nowMillis);
    }
  }

  private void heartbeat(int from) {
    pool.count(from, guest.nowMillis, News.NONE, guest.nowMillis);
  }

  private List<byte[]> snapshots() {
    return Collections.nCopies(3, seat.trust.snapshot());
  }
}
