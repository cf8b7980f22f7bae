package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.decision.TestNode.START_MILLIS;
import static repmesh.core.evidence.Stance.NEVER;
import static repmesh.core.log.Kind.ATTACK;
import static repmesh.core.log.Kind.CLEAR;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.Kind;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.testing.KnownBug;

/** So many prefixes at 3,000 seats that one review of each takes several ticks' work. */
class ReviewCostTest {
  private static final int FIRST_LIAR = 2_400;
  private static final int LIARS = 599;

  private final TestNode node = TestNode.open(Rules.DEFAULT, 3_000);
  private final List<Prefix> prefixes =
      IntStream.range(0, 2_500).mapToObj(n -> Prefix.v4(n << 8, 24)).toList();

  /** As a lift, as a renewal, and as a block that has outlasted a lift which this node missed. */
  @ParameterizedTest
  @CsvSource({"-1, 400000", "400000, -1", "1, 1"})
  void aLiarsClaimsOnEveryBlockDoNotPutTheTallyBehind(long attackAfter, long clearAfter) {
    accuseAll(0, 30);
    node.pass(1);
    accuseAll(30, 630);
    node.pass(400_000);
    assertThat(node.blocks()).hasSize(prefixes.size());

    long attackMillis = attackAfter < 0 ? NEVER : START_MILLIS + attackAfter;
    long clearMillis = clearAfter < 0 ? NEVER : START_MILLIS + clearAfter;
    prefixes.forEach(it -> node.hearClaim(new Quorums(it, attackMillis, clearMillis, NEVER)));
    assertThatItKeepsUp();
  }

  @Test
  void norDoItsNotices() {
    accuseAll(0, 630);
    node.pass(5_000);
    prefixes.forEach(it -> node.hear(0, new Notice(it, false, node.nowMillis)));
    assertThatItKeepsUp();
  }

  /** 595 seats in any life, but more than the 630 of the threshold in all that is held. */
  @Test
  void aPrefixThatStaysJustUnderTheThresholdIsNotReadForEveryVerdict() {
    accuseAll(0, 595);
    node.pass(Rules.DEFAULT.lifeMillis() + 10_000);
    accuseAll(595, 640);
    node.pass(5_000);
    accuseAll(640, 641);
    assertThatItKeepsUp();
    assertThat(node.blocks()).isEmpty();
  }

  /** Each liar stays within its quota of 333 verdicts a second. */
  @Test
  void liarsWhoRepeatTheirClearsOfBlockedPrefixesDoNotPutTheTallyBehind() {
    accuseAll(0, 630);
    node.pass(5_000);
    prefixes.forEach(it -> node.tell(CLEAR, it, FIRST_LIAR, FIRST_LIAR + LIARS, node.nowMillis));
    node.pass(5_000);

    for (int tick = 0; tick < 5; tick++) {
      repeat(CLEAR);
      node.pass(TestNode.TICK_MILLIS);
    }
    assertThatItKeepsUp();
  }

  /** With one honest clear they are at the floor, and with 30 a vote short of a quorum. */
  @ParameterizedTest
  @CsvSource({"1", "30", "100"})
  void norDoTheirRepeatsBesideHonestClears(int honest) {
    accuseAll(0, 630);
    node.pass(1);
    prefixes.forEach(it -> node.tell(CLEAR, it, 700, 700 + honest, node.nowMillis));
    node.pass(5_000);
    prefixes.forEach(it -> node.tell(CLEAR, it, FIRST_LIAR, FIRST_LIAR + LIARS, node.nowMillis));
    node.pass(10_000);

    assertThatItKeepsUpUnderRepeats(CLEAR);
  }

  @Test
  void norDoTheirRepeatsOnPrefixesThatLackOneAccuserWhichStillBlocksAtOnce() {
    accuseAll(0, 30);
    node.pass(1);
    accuseAll(FIRST_LIAR, FIRST_LIAR + LIARS);
    node.pass(5_000);

    assertThatItKeepsUpUnderRepeats(ATTACK);
    assertThat(node.blocks()).isEmpty();

    node.tell(ATTACK, prefixes.getFirst(), 30, 31, node.nowMillis);
    assertThat(node.blocks()).hasSize(1);
  }

  @Test
  void norDoTheirRepeatsWithAClaimToGoWithEach() {
    accuseAll(FIRST_LIAR, FIRST_LIAR + LIARS);
    node.pass(5_000);

    for (int tick = 0; tick < 40; tick++) {
      repeat(ATTACK);
      prefixes.forEach(it -> node.hearClaim(new Quorums(it, node.nowMillis, NEVER, NEVER)));
      node.pass(TestNode.TICK_MILLIS);
    }
    assertThat(node.engine.reviewLagMillis(node.nowMillis)).isZero();
    assertThatItKeepsUp();
  }

  /** The liars first accused over a life ago, so the date of a repeat could matter. */
  @ParameterizedTest
  @CsvSource({"0", "10000"})
  @KnownBug(value = "D6", cases = "10000")
  void norDoRepeatsThatAreDatedBack(long backMillis) {
    accuseAll(FIRST_LIAR, FIRST_LIAR + 1);
    node.pass(Rules.DEFAULT.lifeMillis());
    accuseAll(0, 30);
    node.pass(1);
    accuseAll(FIRST_LIAR, FIRST_LIAR + LIARS);
    node.pass(5_000);

    for (int tick = 0; tick < 40; tick++) {
      repeat(ATTACK, node.nowMillis - backMillis);
      node.pass(TestNode.TICK_MILLIS);
    }
    assertThatItKeepsUp();
  }

  /** With one honest clear the liars' are at the floor, and contest every block. */
  @Test
  @KnownBug("D6")
  void norDoTheirAccusationsOfBlocksThatClearsContest() {
    accuseAll(0, 630);
    node.pass(1);
    prefixes.forEach(it -> node.tell(CLEAR, it, 700, 701, node.nowMillis));
    prefixes.forEach(it -> node.tell(CLEAR, it, FIRST_LIAR, FIRST_LIAR + LIARS, node.nowMillis));
    node.pass(10_000);

    assertThatItKeepsUpUnderRepeats(ATTACK);
  }

  /** The first repeat on each prefix may cost a review. */
  private void assertThatItKeepsUpUnderRepeats(Kind kind) {
    for (int tick = 0; tick < 40; tick++) {
      repeat(kind);
      node.pass(TestNode.TICK_MILLIS);
    }
    assertThatItKeepsUp();
  }

  private void repeat(Kind kind) {
    repeat(kind, node.nowMillis);
  }

  /** One verdict on each prefix, from the liars in turn. */
  private void repeat(Kind kind, long stampMillis) {
    for (int i = 0; i < prefixes.size(); i++) {
      int liar = FIRST_LIAR + i % LIARS;
      node.tell(kind, prefixes.get(i), liar, liar + 1, stampMillis);
    }
  }

  private void accuseAll(int fromSeat, int toSeat) {
    prefixes.forEach(it -> node.tell(ATTACK, it, fromSeat, toSeat, node.nowMillis));
  }

  private void assertThatItKeepsUp() {
    for (int tick = 0; tick < 5; tick++) {
      node.pass(TestNode.TICK_MILLIS);
      assertThat(node.engine.reviewLagMillis(node.nowMillis)).isZero();
    }
  }
}
