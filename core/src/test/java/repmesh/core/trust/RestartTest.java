package repmesh.core.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.log.Kind.ATTACK;
import static repmesh.core.log.Kind.CONFIRM_ATTACK;
import static repmesh.core.log.Kind.CONFIRM_BENIGN;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.roster.Directory;

class RestartTest {
  private static final int LIARS = 3;

  private final Observer peer = caughtUp();

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 10, 11, 12, 90})
  void aRestartNeitherForgetsNorCountsTwice(int minutesDown) {
    catchOut(peer, 0, 20);
    byte[] checkpoint = peer.trust.checkpoint();
    peer.passMinutes(minutesDown);
    Observer node = start();
    node.trust.restore(checkpoint);
    replay(node);
    assertThat(node.credibility(0)).isLessThan(0.7);
    assertThat(node.trust.weights()).isEqualTo(peer.trust.weights());
  }

  @Test
  void aRestartKeepsForksAndWhatSparseConfirmationsTaught() {
    peer.trust.forked(1);
    peer.tell(0, ATTACK, 0, 100);
    for (int prefix = 0; prefix < 100; prefix++) {
      peer.tell(10 + prefix % 10, CONFIRM_BENIGN, prefix, 1);
    }
    peer.passSeconds(2);
    Observer node = start();
    node.trust.restore(peer.trust.checkpoint());
    assertThat(node.credibility(0)).isLessThan(0.1);
    assertThat(node.credibility(1)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 10, 11, 30})
  void aWipedNodeAgreesWithItsPeersThoughSomeLieAndSomeAreBlank(int minutesLater) {
    catchOut(peer, 0, 20);
    peer.passMinutes(minutesLater);
    Observer forger = caughtUp();
    catchOut(forger, 5, 100);
    forger.passMinutes(12);
    var snapshots = new ArrayList<byte[]>();
    snapshots.addAll(Collections.nCopies(LIARS, forger.trust.snapshot()));
    snapshots.addAll(Collections.nCopies(10, start().trust.snapshot()));
    snapshots.addAll(Collections.nCopies(LIARS + 1, peer.trust.snapshot()));
    Observer node = start();
    replay(node);
    node.trust.adopt(snapshots, LIARS, node.nowMillis);
    assertThat(node.trust.weights()).isEqualTo(peer.trust.weights());
  }

  /** Four confirmers are a quorum only while all of them are in full credit. */
  @Test
  void whatPeersScoredUnderAnEarlierSayIsNotScoredAgainWhenThatSayReturns() {
    peer.tell(0, ATTACK, 0, 20);
    peer.tellAll(12, 16, CONFIRM_BENIGN, 0, 20);
    peer.passSeconds(2);
    peer.tell(12, ATTACK, 100, 6);
    peer.tellAll(16, 20, CONFIRM_BENIGN, 100, 6);
    peer.passSeconds(2);
    Observer node = start();
    node.trust.restore(peer.trust.checkpoint());
    replay(node);
    node.trust.adopt(Collections.nCopies(9, peer.trust.snapshot()), LIARS, node.nowMillis);
    for (Observer each : List.of(peer, node)) {
      each.passSeconds(1);
      each.tell(12, ATTACK, 200, 100);
      each.tellAll(16, 20, CONFIRM_ATTACK, 200, 100);
      each.passSeconds(5);
    }
    assertThat(node.credibility(12)).isOne();
    assertThat(node.credibility(0)).isEqualTo(peer.credibility(0)).isLessThan(0.7);
  }

  @Test
  void aReplayReadsNoEvidenceUntilItIsOverAndThenLearnsAsMuch() {
    catchOut(peer, 0, 20);
    peer.tell(1, ATTACK, 100, 100);
    for (int prefix = 100; prefix < 200; prefix++) {
      peer.tell(10 + prefix % 10, CONFIRM_BENIGN, prefix, 1);
    }
    peer.passSeconds(40);
    Observer node = start();
    peer.heard.reversed().forEach(node::hear);
    for (int second = 0; second < 40; second++) {
      node.nowMillis += 1_000;
      node.trust.adjourn(node.nowMillis);
    }
    assertThat(node.evidenceReads).isZero();

    node.trust.adopt(List.of(), LIARS, node.nowMillis);
    node.passSeconds(1);
    peer.passSeconds(41);
    assertThat(node.credibility(0)).isEqualTo(peer.credibility(0)).isLessThan(0.7);
    assertThat(node.credibility(1)).isLessThan(0.1);
  }

  @Test
  void aSnapshotFromTheMinuteBeforeStillFits() {
    catchOut(peer, 0, 20);
    peer.passMinutes(10);
    List<byte[]> snapshots = Collections.nCopies(9, peer.trust.snapshot());
    peer.passMinutes(1);
    Observer node = start();
    replay(node);
    node.trust.adopt(snapshots, LIARS, node.nowMillis);
    assertThat(node.trust.weights()).isEqualTo(peer.trust.weights());
  }

  @Test
  void liarsAloneCanNeitherWashNorStainARecordWithSnapshots() {
    catchOut(peer, 0, 100);
    peer.passMinutes(12);
    Observer forger = caughtUp();
    catchOut(forger, 5, 100);
    forger.passMinutes(12);
    Weights before = peer.trust.weights();
    peer.trust.adopt(Collections.nCopies(LIARS, forger.trust.snapshot()), LIARS, peer.nowMillis);
    assertThat(peer.trust.weights()).isEqualTo(before);
  }

  @Test
  void aFreshNodeTakesItsPeersClosedMinutesAndKeepsWhatItHasJustLearned() {
    Observer node = caughtUp();
    catchOut(peer, 0, 20);
    catchOut(node, 0, 30);
    peer.passMinutes(12);
    node.passMinutes(12);
    node.tell(1, ATTACK, 100, 100);
    node.tellAll(12, 20, CONFIRM_BENIGN, 100, 100);
    node.passSeconds(2);
    node.trust.align(Collections.nCopies(9, peer.trust.snapshot()), LIARS, node.nowMillis);
    node.passSeconds(1);
    assertThat(node.credibility(0)).isEqualTo(peer.credibility(0)).isLessThan(0.7);
    assertThat(node.credibility(1)).isLessThan(0.1);
  }

  /** After a power loss everywhere, peers answer from their checkpoints while they replay. */
  @Test
  void aNodeThatAdoptedCountsFromBeforeAnOutcomeComesBackInLine() {
    List<byte[]> early = Collections.nCopies(9, peer.trust.snapshot());
    catchOut(peer, 0, 20);
    peer.passMinutes(1);
    Observer node = start();
    replay(node);
    node.trust.adopt(early, LIARS, node.nowMillis);
    alignTwice(node, Collections.nCopies(9, peer.trust.snapshot()));
    assertThat(node.credibility(0)).isEqualTo(peer.credibility(0)).isLessThan(0.5);
  }

  /** No prefix has a quorum of confirmers, so only opinions count. */
  @Test
  void aNodeWhoseOpinionsStayHarsherThanItsPeersComesBackInLine() {
    Observer node = caughtUp();
    node.tell(0, ATTACK, 0, 160);
    for (int confirmer = 12; confirmer < 20; confirmer++) {
      node.tell(confirmer, CONFIRM_BENIGN, 20 * (confirmer - 12), 20);
    }
    node.passSeconds(4);
    List<byte[]> milder = Collections.nCopies(9, peer.trust.snapshot());
    node.trust.align(milder, LIARS, node.nowMillis);
    node.passSeconds(4);
    assertThat(node.credibility(0)).isLessThan(0.9);
    alignTwice(node, milder);
    assertThat(node.credibility(0)).isEqualTo(1);
  }

  @Test
  void aReplayThatComesOutHarsherAddsNothingToWhatThePeersCharge() {
    List<byte[]> milder = Collections.nCopies(9, peer.trust.snapshot());
    Observer node = caughtUp();
    node.tell(0, ATTACK, 0, 160);
    for (int confirmer = 12; confirmer < 20; confirmer++) {
      node.tell(confirmer, CONFIRM_BENIGN, 20 * (confirmer - 12), 20);
    }
    node.trust.adopt(milder, LIARS, node.nowMillis);
    node.passSeconds(4);
    assertThat(node.credibility(0)).isEqualTo(1);
  }

  @Test
  void aLateOutcomeIsNotUndoneByPeersWhoHaveYetToHearIt() {
    Observer node = caughtUp();
    List<byte[]> unaware = Collections.nCopies(9, peer.trust.snapshot());
    node.tell(0, ATTACK, 0, 20);
    node.passMinutes(1);
    alignTwice(node, unaware);
    node.tellAll(12, 20, CONFIRM_BENIGN, 0, 20);
    node.passSeconds(2);
    node.trust.align(unaware, LIARS, node.nowMillis);
    node.passSeconds(1);
    node.trust.align(unaware, LIARS, node.nowMillis);
    assertThat(node.trust.conduct(0).errors()).isGreaterThan(19);
  }

  @Test
  void liarsCanNeitherWashNorStainOpenMinutesHoweverLongTheyInsist() {
    Observer forger = caughtUp();
    catchOut(peer, 0, 20);
    catchOut(forger, 5, 100);
    peer.passMinutes(1);
    forger.passMinutes(1);
    Weights before = peer.trust.weights();
    var snapshots = new ArrayList<>(Collections.nCopies(LIARS, forger.trust.snapshot()));
    alignTwice(peer, snapshots);
    snapshots.add(peer.trust.snapshot());
    alignTwice(peer, snapshots);
    assertThat(peer.trust.weights()).isEqualTo(before);
  }

  @Test
  void aPeerWhoseMinuteHasTurnedFirstDoesNotMakeItCountTwice() {
    Observer node = caughtUp();
    catchOut(peer, 0, 20);
    catchOut(node, 0, 20);
    peer.passMinutes(11);
    node.passMinutes(10);
    node.passSeconds(57);
    Weights before = node.trust.weights();
    node.trust.align(Collections.nCopies(9, peer.trust.snapshot()), LIARS, node.nowMillis);
    node.pass(1, 500);
    assertThat(node.trust.weights()).isEqualTo(before);
  }

  @Test
  void damagedSnapshotsAreHarmless() {
    var random = new Random(1);
    byte[] good = peer.trust.snapshot();
    for (int i = 0; i < 2000; i++) {
      byte[] bad = good.clone();
      for (int hits = 0; hits < 4; hits++) {
        bad[random.nextInt(bad.length)] = (byte) random.nextInt();
      }
      peer.trust.adopt(List.of(bad, good, good), 1, peer.nowMillis);
    }
    assertThat(peer.trust.weights().total()).isEqualTo(20L * Weights.FULL);
  }

  @Test
  void aClockThatWasFarAheadDoesNotStopLearning() {
    peer.nowMillis += 600 * Minutes.MILLIS;
    peer.passSeconds(1);
    peer.nowMillis = Observer.START_MILLIS;
    catchOut(peer, 0, 100);
    assertThat(peer.credibility(0)).isLessThan(0.1);
  }

  private static Observer caughtUp() {
    var node = new Observer(20);
    node.trust.adopt(List.of(), LIARS, node.nowMillis);
    return node;
  }

  private static void catchOut(Observer node, int liar, int lies) {
    node.tell(liar, ATTACK, 0, lies);
    node.tellAll(12, 20, CONFIRM_BENIGN, 0, lies);
    node.passSeconds(2);
  }

  private static void alignTwice(Observer node, List<byte[]> snapshots) {
    for (int i = 0; i < 2; i++) {
      node.trust.align(snapshots, LIARS, node.nowMillis);
      node.passSeconds(4);
    }
  }

  private Observer start() {
    return new Observer(new Directory(Observer.roster(20)), peer.nowMillis);
  }

  private void replay(Observer node) {
    peer.heard.stream()
        .filter(told -> told.stampMillis() >= node.nowMillis - Minutes.OPEN * Minutes.MILLIS)
        .forEach(node::hear);
    node.passSeconds(31);
    peer.passSeconds(31);
  }
}
