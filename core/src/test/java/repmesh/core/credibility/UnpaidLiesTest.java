package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.log.entry.Kind.ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_BENIGN;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.roster.Rules;

/** Of 20 seats, 4 are a quorum. The last 3 lie. */
class UnpaidLiesTest {
  private final Observer node = new Observer(20);

  /** Up to a life old, the liars' votes make a quorum with those of two fooled seats. */
  @ParameterizedTest
  @ValueSource(longs = {0, 595_000})
  void aVoteThatTipsAPrefixIsScoredWhateverItsDate(long ageMillis) {
    assertThat(ageMillis).isLessThan(Rules.DEFAULT.lifeMillis());
    node.tellAll(0, 2, ATTACK, 0, 100);
    for (int liar = 17; liar < 20; liar++) {
      node.hear(new Observer.Told(liar, node.nowMillis - ageMillis, ATTACK, 0, 100));
    }
    node.tip(100);
    node.passMinutes(2);

    node.tellAll(4, 12, CONFIRM_BENIGN, 0, 100);
    node.passSeconds(2);

    assertThat(node.conduct(19).wrongLately()).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aLieThatIsHeardMinutesAfterItsOutcomeIsScoredWithinSeconds(int confirmersOfEach) {
    long stampMillis = node.nowMillis;
    for (int i = 0; i < 100 * confirmersOfEach; i++) {
      node.tell(i % 16, CONFIRM_BENIGN, i / confirmersOfEach, 1);
    }
    node.passSeconds(90);

    node.hear(new Observer.Told(19, stampMillis, ATTACK, 0, 100));
    node.passSeconds(8);

    assertThat(node.credibilityOf(19)).isLessThan(0.1);
  }

  @Test
  void alsoAfterARestartOfAll() {
    node.tellAll(0, 2, ATTACK, 0, 100);
    node.hear(new Observer.Told(19, node.nowMillis - 595_000, ATTACK, 0, 100));
    node.tip(100);
    node.passMinutes(2);
    node.restartAfterMinutes(0);

    node.tellAll(4, 12, CONFIRM_BENIGN, 0, 100);
    node.passSeconds(2);

    assertThat(node.conduct(19).wrongLately()).isEqualTo(100);
  }

  @Test
  void norDoHalfAMillionNewerOldVotesPushItOut() {
    node.tellAll(0, 2, ATTACK, 0, 100);
    node.hear(new Observer.Told(19, node.nowMillis - 595_000, ATTACK, 0, 100));
    for (int seat = 2; seat < 17; seat++) {
      node.hear(new Observer.Told(seat, node.nowMillis - 595_000, ATTACK, 100, 36_000));
    }
    node.tip(36_100);
    node.passMinutes(2);
    node.restartAfterMinutes(0);

    node.tellAll(4, 12, CONFIRM_BENIGN, 0, 100);
    node.passSeconds(2);

    assertThat(node.conduct(19).wrongLately()).isEqualTo(100);
  }

  @Test
  void anOldVoteThatIsScoredInItsOwnMinuteIsNotScoredAgain() {
    node.hear(new Observer.Told(19, node.nowMillis - 400_000, ATTACK, 0, 1));
    node.tip(1);
    node.tellAll(4, 12, CONFIRM_BENIGN, 0, 1);
    node.passMinutes(3);
    assertThat(node.conduct(19).wrongLately()).isOne();
    double errors = node.conduct(19).errors();

    node.passMinutes(4);

    assertThat(node.conduct(19).errors()).isLessThanOrEqualTo(errors);
  }

  /** The tip may come just after the first quorum has been forgotten, too. */
  @ParameterizedTest
  @ValueSource(ints = {480, 655})
  void anOldVoteThatWasFoundWrongIsNotScoredAgainByALaterQuorum(int tipSeconds) {
    node.passSeconds(30);
    node.tell(0, ATTACK, 0, 10);
    node.tellAll(4, 12, CONFIRM_BENIGN, 0, 10);
    node.passSeconds(2);
    assertThat(node.conduct(0).wrongLately()).isEqualTo(10);
    node.passSeconds(tipSeconds);
    node.tip(10);
    node.passSeconds(780 - tipSeconds);
    assertThat(node.conduct(0).wrongLately()).isZero();

    node.tellAll(16, 20, CONFIRM_BENIGN, 0, 10);
    node.passSeconds(5);

    assertThat(node.conduct(0).wrongLately()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norAfterARestartThatForgetsTheFirstQuorum(boolean wasRight) {
    node.tell(0, ATTACK, 0, 10);
    node.tellAll(4, 12, wasRight ? CONFIRM_ATTACK : CONFIRM_BENIGN, 0, 10);
    node.passMinutes(8);
    node.tip(10);
    node.passMinutes(5);
    node.restartAfterMinutes(0);

    node.tellAll(16, 20, CONFIRM_BENIGN, 0, 10);
    node.passSeconds(5);

    assertThat(node.conduct(0).wrongLately()).isZero();
  }

  /** One honest seat finds that the attack is over, and the liars make that a quorum. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldVoteThatAQuorumBoreOutIsNotWrongOnceThatQuorumIsForgotten(boolean endsAfterTheTip) {
    node.tellAll(0, 3, ATTACK, 0, 100);
    node.passSeconds(1);
    node.tellAll(4, endsAfterTheTip ? 7 : 12, CONFIRM_ATTACK, 0, 100);
    node.passMinutes(9);
    node.tip(100);
    node.passSeconds(1);
    if (endsAfterTheTip) {
      node.tellAll(7, 9, CONFIRM_ATTACK, 0, 100);
    }
    node.passSeconds(240);

    node.tellAll(16, 20, CONFIRM_BENIGN, 0, 100);
    node.passSeconds(5);

    assertThat(node.conduct(0).wrongLately()).isZero();
  }

  @Test
  void aSharedMistakeRepaysNoOlderLies() {
    catchTheLiars();

    node.tellAll(0, 10, ATTACK, 200, 130);
    node.tellAll(10, 17, CONFIRM_BENIGN, 200, 130);
    node.passSeconds(2);

    assertThat(node.credibilityOf(0)).isEqualTo(1);
    assertThat(node.credibilityOf(19)).isLessThan(0.1);
  }

  /** By the end, single confirmers' opinions have lapsed, and only the debt is left. */
  private void catchTheLiars() {
    node.tellAll(17, 20, ATTACK, 0, 100);
    node.tellAll(4, 12, CONFIRM_BENIGN, 0, 100);
    node.passMinutes(100);
    assertThat(node.credibilityOf(19)).isLessThan(0.1);
  }
}
