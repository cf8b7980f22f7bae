package repmesh.node.enforce.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.Enforcing;
import repmesh.testing.KnownBug;

final class BouncersTest {
  private static final long CONNECTION = 1;
  private static final long DAY_MILLIS = 86_400_000;
  private static final Prefix A = Prefix.parse("10.0.1.0/24");
  private static final Prefix B = Prefix.parse("2001:db8::7/128");

  private static final Bouncers.Client FIRST = new Bouncers.Client(0, "192.0.2.1", "nginx", true);
  private static final Bouncers.Client SECOND = new Bouncers.Client(0, "192.0.2.2", "nginx", true);
  private static final Bouncers.Client NO_RANGES =
      new Bouncers.Client(0, "192.0.2.3", "traefik", false);

  private final Bouncers bouncers =
      new Bouncers(new Enforcing.ToBouncers(List.of("key"), List.of(), List.of()), 3_600_000);

  @Test
  void aChangeIsRepeatedForAWhileInCaseAnAnswerWasLost() {
    bouncers.poll(FIRST, CONNECTION, true, 0);
    bouncers.change(List.of(A), List.of(), 5_000);
    for (long millis = 10_000; millis <= 300_000; millis += 10_000) {
      assertThat(bouncers.poll(FIRST, CONNECTION, false, millis).added())
          .map(Ban::prefix)
          .containsExactly(A);
    }
    bouncers.poll(FIRST, CONNECTION, false, 310_000);
    assertThat(bouncers.poll(FIRST, CONNECTION, false, 320_000).added()).isEmpty();
    assertThat(bouncers.poll(FIRST, CONNECTION, true, 330_000).added())
        .map(Ban::prefix)
        .containsExactly(A);
  }

  @Test
  void aBouncerThatWasAwayHearsOnlyHowEachPrefixEndedUp() {
    bouncers.poll(SECOND, CONNECTION, true, 0);
    bouncers.change(List.of(A, B), List.of(), 1_000);
    bouncers.change(List.of(), List.of(A, B), 2_000);
    bouncers.change(List.of(B), List.of(), 3_000);
    bouncers.poll(FIRST, CONNECTION, false, 500_000);
    bouncers.tend(600_000);

    Bouncers.Poll poll = bouncers.poll(SECOND, CONNECTION, false, 600_000);
    assertThat(poll.deleted()).map(Ban::value).containsExactly("10.0.1.0/24");
    assertThat(poll.added()).map(Ban::value).containsExactly("2001:db8::7");
  }

  @Test
  void requestsThatWereGivenUpInPausesSkipNothing() {
    bouncers.change(List.of(B), List.of(), 0);
    bouncers.poll(FIRST, CONNECTION, true, 0);
    bouncers.change(List.of(A), List.of(B), 1_000);
    for (long resumedMillis : List.of(41_000L, 600_000L)) {
      for (int i = 0; i < 40; i++) {
        bouncers.poll(FIRST, CONNECTION, false, resumedMillis + i);
      }
    }

    Bouncers.Poll poll = bouncers.poll(FIRST, CONNECTION, false, 610_000);
    assertThat(poll.added()).map(Ban::prefix).containsExactly(A);
    assertThat(poll.deleted()).map(Ban::prefix).containsExactly(B);
  }

  @Test
  void aChangeThatWasHeldUpOnItsWayIsStillTold() {
    for (long millis = 0; millis <= 60_000; millis += 1_000) {
      bouncers.poll(FIRST, CONNECTION, false, millis);
    }
    bouncers.change(List.of(A), List.of(), 1_000);

    assertThat(bouncers.poll(FIRST, CONNECTION, false, 61_000).added())
        .map(Ban::prefix)
        .containsExactly(A);
  }

  @Test
  void norDoesAMinuteOfLostAnswersSkipAnything() {
    bouncers.poll(FIRST, CONNECTION, true, 0);
    bouncers.change(List.of(A), List.of(), 1_000);
    for (long millis = 10_000; millis <= 60_000; millis += 10_000) {
      bouncers.poll(FIRST, CONNECTION, false, millis);
    }

    assertThat(bouncers.poll(FIRST, CONNECTION, false, 70_000).added())
        .map(Ban::prefix)
        .containsExactly(A);
  }

  @ParameterizedTest
  @ValueSource(longs = {40_000, 60_000, 200_000, 600_000, 1_800_000})
  void whatLostAnswersHadComesAgainWithinAsLongAndTwoMinutes(long lostMillis) {
    bouncers.change(List.of(B), List.of(), 0);
    for (long millis = 0; millis <= 300_000; millis += 10_000) {
      bouncers.poll(FIRST, CONNECTION, millis == 0, millis);
    }
    bouncers.change(List.of(A), List.of(B), 301_000);
    bouncers.change(List.of(A), List.of(), 302_000);
    List<Prefix> burst = networks(3_000);
    bouncers.change(burst, List.of(), 303_000);
    var added = new ArrayList<Ban>();
    var deleted = new ArrayList<Ban>();
    for (long millis = 10_000; millis <= 2 * lostMillis + 120_000; millis += 10_000) {
      Bouncers.Poll poll = bouncers.poll(FIRST, CONNECTION, false, 300_000 + millis);
      if (millis > lostMillis) {
        added.addAll(poll.added());
        deleted.addAll(poll.deleted());
      }
    }
    assertThat(added.stream().map(Ban::prefix).collect(Collectors.toSet()))
        .isEqualTo(Stream.concat(Stream.of(A), burst.stream()).collect(Collectors.toSet()));
    assertThat(deleted).map(Ban::prefix).containsOnly(B);
  }

  @Test
  void aRenewalIsNotRepeatedForSoLong() {
    Bouncers bouncers = lone();
    bouncers.change(List.of(A), List.of(), 0);
    var told = new ArrayList<Long>();
    for (long millis = 0; millis <= 6_000_000; millis += 10_000) {
      if (millis == 3_000_000) {
        bouncers.change(List.of(A), List.of(), millis);
        told.clear();
      }
      if (!bouncers.poll(FIRST, CONNECTION, false, millis).added().isEmpty()) {
        told.add(millis / 1_000);
      }
    }
    // It comes once more as the first lease ends.
    assertThat(told).containsExactly(3000L, 3010L, 3020L, 3030L, 3600L, 3610L, 3620L, 3630L);
  }

  @Test
  void itComplainsWhenNoBouncerAsks() {
    bouncers.open(0);
    assertThat(bouncers.complaint(200_000)).contains("no bouncer");
    bouncers.poll(FIRST, CONNECTION, false, 200_000);
    assertThat(bouncers.complaint(201_000)).isNull();
  }

  @Test
  void ofABurstOnlyTheNewestAreRepeatedForLong() {
    Bouncers bouncers = lone();
    List<Prefix> burst = networks(1_000);
    bouncers.change(burst, List.of(), 0);
    for (long millis = 0; millis <= 30_000; millis += 10_000) {
      assertThat(bouncers.poll(FIRST, CONNECTION, false, millis).added()).hasSize(1_000);
    }
    assertThat(bouncers.poll(FIRST, CONNECTION, false, 40_000).added())
        .map(Ban::prefix)
        .isEqualTo(burst.reversed().subList(0, 200));
  }

  @Test
  void anAddressStaysBannedWhileAnyRangeHoldsIt() {
    Prefix half = Prefix.parse("10.0.1.128/25");
    bouncers.change(List.of(A, B), List.of(), 0);
    assertThat(bouncers.poll(NO_RANGES, CONNECTION, true, 0).added())
        .hasSize(257)
        .allMatch(ban -> ban.scope().equals("Ip"));

    bouncers.change(List.of(half), List.of(A, B), 1_000);
    Bouncers.Poll poll = bouncers.poll(NO_RANGES, CONNECTION, false, 2_000);
    assertThat(poll.added()).hasSize(128).allMatch(ban -> half.contains(ban.prefix()));
    assertThat(poll.deleted()).hasSize(129).noneMatch(ban -> half.contains(ban.prefix()));
    assertThat(bouncers.complaint(2_000)).isNull();
  }

  @Test
  void aRangeThatTheLastRunLiftedIsLiftedAsAddressesToo() {
    bouncers.change(List.of(), List.of(A), 0);
    assertThat(bouncers.poll(NO_RANGES, CONNECTION, false, 0).deleted()).hasSize(256);
  }

  @Test
  void whatCannotBeExpandedIsReportedUntilItFitsOrIsLifted() {
    Prefix wide = Prefix.parse("2001:db8::/48");
    List<Prefix> full = networks(RangeExpansion.MOST_ADDRESSES / 256);
    bouncers.change(full, List.of(), 0);
    bouncers.change(List.of(A, B, wide), List.of(), 0);
    assertThat(bouncers.poll(NO_RANGES, CONNECTION, true, 0).added().size())
        .isEqualTo(RangeExpansion.MOST_ADDRESSES + 1);
    assertThat(bouncers.complaint(0)).contains("traefik at 192.0.2.3", "2 of the ranges");

    bouncers.change(List.of(), List.of(wide, full.getFirst()), 1_000);
    bouncers.tend(1_000);
    assertThat(bouncers.poll(NO_RANGES, CONNECTION, false, 1_000).added().getLast().value())
        .isEqualTo("10.0.1.255");
    assertThat(bouncers.complaint(1_000)).isNull();
  }

  @Test
  void aRangeThatDoesNotFitHoldsUpNoneThatDoes() {
    List<Prefix> full = networks(RangeExpansion.MOST_ADDRESSES / 256);
    bouncers.change(full, List.of(), 0);
    bouncers.change(List.of(Prefix.parse("45.1.0.0/16"), A), List.of(), 0);
    bouncers.poll(NO_RANGES, CONNECTION, true, 0);

    bouncers.change(List.of(), List.of(full.getFirst()), 1_000);
    bouncers.tend(1_000);

    assertThat(bouncers.poll(NO_RANGES, CONNECTION, false, 1_000).added().getLast().value())
        .isEqualTo("10.0.1.255");
  }

  @Test
  void aLiftHasTheIdOfItsBanAfterARestart() {
    List<Prefix> all = List.of(A, B, Prefix.parse("10.0.1.0/25"), Prefix.parse("10.0.1.0/32"));
    bouncers.change(all, List.of(), 0);
    List<Long> ids =
        bouncers.poll(FIRST, CONNECTION, true, 0).added().stream().map(Ban::id).toList();

    Bouncers restarted = lone();
    restarted.change(List.of(), all.reversed(), 0);
    assertThat(restarted.poll(FIRST, CONNECTION, false, 0).deleted())
        .map(Ban::id)
        .isEqualTo(ids.reversed())
        .doesNotHaveDuplicates()
        .allMatch(id -> id > 0 && id <= Integer.MAX_VALUE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLiftWaitsForABouncerThatIsAwayForLongerThanALease(boolean takesRanges) {
    Bouncers.Client away = takesRanges ? FIRST : NO_RANGES;
    bouncers.change(List.of(B), List.of(), 0);
    bouncers.poll(away, CONNECTION, true, 0);
    bouncers.change(List.of(), List.of(B), 1_000);
    bouncers.tend(DAY_MILLIS);

    assertThat(bouncers.poll(SECOND, CONNECTION, true, DAY_MILLIS).deleted()).isEmpty();
    assertThat(bouncers.poll(away, CONNECTION, false, DAY_MILLIS).deleted())
        .map(Ban::prefix)
        .containsExactly(B);
    assertThat(bouncers.complaint(DAY_MILLIS)).isNull();
  }

  @Test
  void oneThatHasMissedMoreLiftsThanAreKeptIsNamedUntilItRestarts() {
    bouncers.poll(FIRST, CONNECTION, true, 0);
    bouncers.change(List.of(), networks(100_001), 1_000);
    bouncers.tend(DAY_MILLIS);

    assertThat(bouncers.poll(FIRST, CONNECTION, false, DAY_MILLIS).deleted().size())
        .isEqualTo(100_000);
    bouncers.poll(FIRST, CONNECTION, false, DAY_MILLIS + 1_000);
    assertThat(bouncers.complaint(DAY_MILLIS + 1_000)).contains("nginx at 192.0.2.1", "restart");
    bouncers.poll(FIRST, CONNECTION, true, DAY_MILLIS + 2_000);
    assertThat(bouncers.complaint(DAY_MILLIS + 2_000)).isNull();
  }

  @Test
  void anIpv6RangeThatABouncerSkipsIsNamed() {
    Prefix wide = Prefix.parse("2001:db8::/48");
    bouncers.change(List.of(A, B), List.of(), 0);
    bouncers.poll(
        new Bouncers.Client(0, "192.0.2.4", "nodejs-cs-bouncer", true), CONNECTION, true, 0);
    assertThat(bouncers.complaint(0)).isNull();
    bouncers.change(List.of(wide), List.of(), 1_000);
    assertThat(bouncers.complaint(1_000)).contains("192.0.2.4", wide.toString(), "live mode");
    bouncers.change(List.of(), List.of(wide), 2_000);
    assertThat(bouncers.complaint(2_000)).isNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 10_000, 120_000})
  void aBouncerThatSkipsRenewalsGetsALapsedBanAtItsNextPoll(long gapMillis) {
    for (Bouncers each : List.of(bouncers, lone())) {
      long endMillis = 0;
      for (long millis = 0; millis <= 4 * 3_600_000; millis += gapMillis) {
        if (millis % 1_080_000 == 0) {
          each.change(List.of(A), List.of(), millis);
        }
        each.tend(millis);
        for (Ban ban : each.poll(FIRST, CONNECTION, millis == 0, millis).added()) {
          endMillis = endMillis > millis ? endMillis : ban.changedMillis() + 3_600_000;
        }
        assertThat(endMillis).isGreaterThan(millis);
      }
    }
  }

  @Test
  @KnownBug("nodejs-bouncer-gaps")
  void alsoIfItTookTheBanBeforeTheNodesStart() {
    bouncers.change(List.of(A), List.of(), 0);
    for (long millis = 0; millis < 600_000; millis += 10_000) {
      bouncers.poll(FIRST, CONNECTION, false, millis);
    }
    // The lease of the last run ends now.
    assertThat(bouncers.poll(FIRST, CONNECTION, false, 600_000).added()).isNotEmpty();
  }

  @Test
  @KnownBug("bouncer-keeps-lifted-bans")
  void aLiftAlsoWaitsForABouncerThatLastPolledBeforeTheNodesStart() {
    bouncers.change(List.of(), List.of(B), 1_000);
    bouncers.tend(DAY_MILLIS);

    assertThat(bouncers.poll(FIRST, CONNECTION, false, DAY_MILLIS).deleted()).isNotEmpty();
  }

  private static Bouncers lone() {
    List<String> key = List.of("key");
    return new Bouncers(
        new Enforcing.ToBouncers(key, List.of(), List.of(), List.of(), key), 3_600_000);
  }

  private static List<Prefix> networks(int count) {
    return IntStream.range(0, count).mapToObj(i -> Prefix.v4((11 << 24) + (i << 8), 24)).toList();
  }
}
