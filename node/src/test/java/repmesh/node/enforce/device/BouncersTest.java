package repmesh.node.enforce.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.Prefix;
import repmesh.node.enforce.device.Bouncers.Ban;
import repmesh.testing.KnownBug;

final class BouncersTest {
  private static final Prefix A = Prefix.parse("10.0.1.0/24");
  private static final Prefix B = Prefix.parse("2001:db8::7/128");

  private final Bouncers bouncers = new Bouncers(List.of("first", "second"), 3_600_000);

  @Test
  void aChangeIsRepeatedForAWhileInCaseAnAnswerWasLost() {
    bouncers.poll(0, true, 0);
    bouncers.change(List.of(A), List.of(), 5_000);
    for (long millis = 10_000; millis <= 30_000; millis += 10_000) {
      assertThat(bouncers.poll(0, false, millis).added()).map(Ban::prefix).containsExactly(A);
    }
    bouncers.poll(0, false, 40_000);
    assertThat(bouncers.poll(0, false, 50_000).added()).isEmpty();
    assertThat(bouncers.poll(0, true, 60_000).added()).map(Ban::prefix).containsExactly(A);
  }

  @Test
  void aBouncerThatWasAwayHearsOnlyHowEachPrefixEndedUp() {
    bouncers.poll(1, true, 0);
    bouncers.change(List.of(A, B), List.of(), 1_000);
    bouncers.change(List.of(), List.of(A, B), 2_000);
    bouncers.change(List.of(B), List.of(), 3_000);
    bouncers.poll(0, false, 500_000);
    bouncers.tend(600_000);

    Bouncers.Poll poll = bouncers.poll(1, false, 600_000);
    assertThat(poll.deleted()).map(Ban::value).containsExactly("10.0.1.0/24");
    assertThat(poll.added()).map(Ban::value).containsExactly("2001:db8::7");
  }

  @Test
  void requestsThatWereGivenUpInPausesSkipNothing() {
    bouncers.change(List.of(B), List.of(), 0);
    bouncers.poll(0, true, 0);
    bouncers.change(List.of(A), List.of(B), 1_000);
    for (long resumedMillis : List.of(41_000L, 600_000L)) {
      for (int i = 0; i < 40; i++) {
        bouncers.poll(0, false, resumedMillis + i);
      }
    }

    Bouncers.Poll poll = bouncers.poll(0, false, 610_000);
    assertThat(poll.added()).map(Ban::prefix).containsExactly(A);
    assertThat(poll.deleted()).map(Ban::prefix).containsExactly(B);
  }

  @Test
  void aChangeThatWasHeldUpOnItsWayIsStillTold() {
    for (long millis = 0; millis <= 60_000; millis += 1_000) {
      bouncers.poll(0, false, millis);
    }
    bouncers.change(List.of(A), List.of(), 1_000);

    assertThat(bouncers.poll(0, false, 61_000).added()).map(Ban::prefix).containsExactly(A);
  }

  @Test
  @KnownBug("Q1-lost")
  void norDoesAMinuteOfLostAnswersSkipAnything() {
    bouncers.poll(0, true, 0);
    bouncers.change(List.of(A), List.of(), 1_000);
    for (long millis = 10_000; millis <= 60_000; millis += 10_000) {
      bouncers.poll(0, false, millis);
    }

    assertThat(bouncers.poll(0, false, 70_000).added()).map(Ban::prefix).containsExactly(A);
  }

  @ParameterizedTest
  @ValueSource(longs = {40_000, 60_000, 200_000, 600_000, 1_800_000})
  void whatLostAnswersHadComesAgainWithinAsLongAndTwoMinutes(long lostMillis) {
    bouncers.change(List.of(B), List.of(), 0);
    for (long millis = 0; millis <= 300_000; millis += 10_000) {
      bouncers.poll(0, millis == 0, millis);
    }
    bouncers.change(List.of(A), List.of(B), 301_000);
    bouncers.change(List.of(A), List.of(), 302_000);
    var added = new ArrayList<Ban>();
    var deleted = new ArrayList<Ban>();
    for (long millis = 10_000; millis <= 2 * lostMillis + 120_000; millis += 10_000) {
      Bouncers.Poll poll = bouncers.poll(0, false, 300_000 + millis);
      if (millis > lostMillis) {
        added.addAll(poll.added());
        deleted.addAll(poll.deleted());
      }
    }
    assertThat(added).map(Ban::prefix).containsOnly(A);
    assertThat(deleted).map(Ban::prefix).containsOnly(B);
  }

  @Test
  void aRenewalIsNotRepeatedForSoLong() {
    bouncers.change(List.of(A), List.of(), 0);
    long told = 0;
    for (long millis = 0; millis <= 6_000_000; millis += 10_000) {
      if (millis == 3_000_000) {
        bouncers.change(List.of(A), List.of(), millis);
        told = 0;
      }
      told += bouncers.poll(0, false, millis).added().size();
    }
    assertThat(told).isEqualTo(4);
  }

  @Test
  void itComplainsWhenNoBouncerAsks() {
    bouncers.open(0);
    assertThat(bouncers.complaint(200_000)).contains("no bouncer");
    bouncers.poll(0, false, 200_000);
    assertThat(bouncers.complaint(201_000)).isNull();
  }
}
