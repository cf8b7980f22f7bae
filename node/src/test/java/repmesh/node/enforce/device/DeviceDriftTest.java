package repmesh.node.enforce.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.Enforcing;

/** Ways in which a bouncer could come to differ from what the node has decided. */
final class DeviceDriftTest {
  private static final long CONNECTION = 1;
  private static final long LEASE_MILLIS = 3_600_000;
  private static final Prefix HOST = Prefix.parse("45.1.2.3/32");
  private static final Prefix RANGE = Prefix.parse("45.1.2.0/23");
  private static final Bouncers.Client RANGES =
      new Bouncers.Client(1, "192.0.2.1", "crowdsec-firewall-bouncer", true);
  private static final Bouncers.Client ADDRESSES =
      new Bouncers.Client(2, "192.0.2.1", "crowdsec-firewall-bouncer", false);

  private final Bouncers bouncers = new Bouncers(keys(), LEASE_MILLIS);

  /** In nftables mode it skips an address that is still in its set. */
  @Test
  void aBouncerThatIgnoresRenewalsKeepsALongBlock() {
    long endsMillis = 0;
    bouncers.change(List.of(HOST), List.of(), 600_000);
    for (long millis = 600_000; millis < 2 * LEASE_MILLIS; millis += 10_000) {
      if (millis % (LEASE_MILLIS / 3) == 0) {
        bouncers.change(List.of(HOST), List.of(), millis);
      }
      assertThat(endsMillis == 0 || endsMillis > millis).as("held until this poll").isTrue();
      Bouncers.Poll poll = bouncers.poll(ADDRESSES, CONNECTION, false, millis);
      endsMillis = poll.deleted().isEmpty() ? endsMillis : 0;
      for (Ban ban : poll.added()) {
        endsMillis = endsMillis > millis ? endsMillis : ban.changedMillis() + LEASE_MILLIS;
      }
      assertThat(endsMillis).isGreaterThan(millis - 10_000);
    }
  }

  @Test
  void aFirewallBouncerWhoseKeyNamesNoModeIsRefusedWithTheLineToAdd() {
    var undeclared = new Bouncers.Client(0, "192.0.2.1", "crowdsec-firewall-bouncer", true);
    assertThat(bouncers.refusal(RANGES, 0)).isNull();
    assertThat(bouncers.refusal(ADDRESSES, 0)).isNull();
    assertThat(bouncers.complaint(0)).isNull();

    assertThat(bouncers.refusal(undeclared, 0))
        .contains("address_keys = [\"KEY\"]", "range_keys = [\"KEY\"]")
        .isEqualTo(bouncers.complaint(0));
  }

  /** In nftables mode its set outlives it. */
  @Test
  void aBouncerThatWasKilledHearsAtItsStartOfWhatWasLiftedMeanwhile() {
    bouncers.change(networks(20), List.of(), 0);
    bouncers.poll(ADDRESSES, CONNECTION, true, 1_000);
    bouncers.change(List.of(), networks(20), 2_000);
    assertThat(bouncers.poll(ADDRESSES, CONNECTION + 1, true, 3_000).deleted()).hasSize(20 * 256);
  }

  @Test
  void oldLiftsDoNotCrowdOutANewOne() {
    bouncers.change(List.of(), networks(300), 0);
    bouncers.change(List.of(), List.of(RANGE), 1_000);
    assertThat(
            bouncers.poll(ADDRESSES, CONNECTION, false, 2_000).deleted().stream()
                .filter(it -> it.prefix().equals(HOST)))
        .hasSize(1);
  }

  @Test
  void eachOfSixReplicasThatPollOnceAMinuteGetsEveryBan() {
    bouncers.change(networks(1_000), List.of(), 0);
    for (int replica = 1; replica <= 6; replica++) {
      assertThat(bouncers.poll(RANGES, replica, false, 10_000L * replica).added().size())
          .isEqualTo(1_000);
    }
  }

  @Test
  void aNewBanDoesNotWaitBehindAWholeBurstThatWasSentTwice() {
    var bouncers = new Bouncers(lone("ranges"), LEASE_MILLIS);
    bouncers.change(networks(10_000), List.of(), 0);
    bouncers.poll(RANGES, CONNECTION, false, 1_000);
    bouncers.poll(RANGES, CONNECTION, false, 21_000);
    bouncers.change(List.of(HOST), List.of(), 40_000);
    assertThat(bouncers.poll(RANGES, CONNECTION, false, 41_000).added().size()).isLessThan(10_000);
  }

  @Test
  void whatSuchABouncerHoldsFromTheLastRunIsRenewedSoonAfterAStart() {
    bouncers.change(List.of(RANGE), List.of(), 0);
    bouncers.poll(ADDRESSES, CONNECTION, false, 0);
    Bouncers.Poll poll = bouncers.poll(ADDRESSES, CONNECTION, false, 30_000);
    assertThat(poll.deleted()).hasSize(512);
    assertThat(poll.added()).containsAll(poll.deleted());
  }

  @Test
  void everyOldLiftIsSentInTheEndAndShowsUntilThen() {
    bouncers.poll(ADDRESSES, CONNECTION, false, 0);
    bouncers.change(List.of(), networks(300), 0);
    var lifted = new TreeSet<Prefix>();
    for (long millis = 1_000; millis < 40_000; millis += 10_000) {
      bouncers
          .poll(ADDRESSES, CONNECTION, false, millis)
          .deleted()
          .forEach(it -> lifted.add(it.prefix()));
      assertThat(bouncers.complaint(millis) == null).isEqualTo(lifted.size() == 300 * 256);
    }
    assertThat(lifted.size()).isEqualTo(300 * 256);
  }

  @ParameterizedTest
  @CsvSource({"2,1000,true", "6,60000,true", "20,300000,true", "6,60000,false", "30,120000,false"})
  void everyReplicaGetsAllOfABurstInItsNextAnswer(int count, long everyMillis, boolean keepsAlive) {
    long connections = 0;
    for (int round = 0; round < 4; round++) {
      if (round == 3) {
        bouncers.change(networks(5_000), List.of(), round * everyMillis);
      }
      for (int replica = 1; replica <= count; replica++) {
        long millis = round * everyMillis + replica * everyMillis / count;
        Bouncers.Poll poll =
            bouncers.poll(RANGES, keepsAlive ? replica : ++connections, round == 0, millis);
        assertThat(poll.added().size()).isEqualTo(round == 3 ? 5_000 : 0);
      }
    }
  }

  @Test
  void aReplicaThatWasTakenForAnotherGetsEverythingAtItsNextPoll() {
    bouncers.change(networks(5_000), List.of(), 0);
    for (long millis = 0; millis < 110_000; millis += 1_000) {
      bouncers.poll(RANGES, millis == 50_000 ? 2 : 1, false, millis);
    }
    assertThat(bouncers.poll(RANGES, 2, false, 110_000).added().size()).isEqualTo(5_000);
  }

  /** Nor a reminder, nor a renewal. A bouncer may drop its connection after a long answer. */
  @Test
  void aLoneSlowBouncerGetsABurstAgainButNeverAtOnce() {
    var bouncers = new Bouncers(lone("ranges"), LEASE_MILLIS);
    bouncers.poll(RANGES, CONNECTION, true, 0);
    bouncers.poll(RANGES, CONNECTION, false, 1_000);
    List<Prefix> burst = networks(10_000);
    bouncers.change(burst, List.of(), 1_500);
    bouncers.poll(RANGES, CONNECTION, false, 2_000);
    var told = new TreeMap<Prefix, Long>();
    for (long millis = 3_000; millis <= LEASE_MILLIS / 2; millis += 1_000) {
      if (millis == LEASE_MILLIS / 3) {
        bouncers.change(burst, List.of(), millis);
      }
      List<Ban> added = bouncers.poll(RANGES, CONNECTION + 1, false, millis).added();
      added.forEach(ban -> told.put(ban.prefix(), ban.changedMillis()));
      assertThat(added.size()).isLessThanOrEqualTo(1_000);
      assertThat(millis < 60_000 || told.size() == burst.size()).isTrue();
    }
    assertThat(told.values()).allMatch(millis -> millis >= LEASE_MILLIS / 3);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void replicasThatStartOnOneConnectionOfAProxyEachGetABurst(boolean nodeRestarts) {
    var file = new AtomicReference<>("");
    Supplier<Bouncers> start =
        () ->
            new Bouncers(
                keys(),
                LEASE_MILLIS,
                false,
                new BouncerStarts(String.valueOf(file.get()), Runnable::run, file::set));
    Bouncers node = start.get();
    for (int poll = 0; poll < 18; poll++) {
      node = nodeRestarts && poll == 7 ? start.get() : node;
      if (poll == 12) {
        node.change(networks(5_000), List.of(), 10_000L * poll);
      }
      assertThat(node.poll(RANGES, CONNECTION, poll < 6, 10_000L * poll).added().size())
          .isEqualTo(poll < 12 ? 0 : 5_000);
    }
  }

  @ParameterizedTest
  @CsvSource({"1,true", "1,false", "3,true"})
  void eachBouncerOfAMachineThatAProxyNamesDeletesOnceForARenewal(int count, boolean starts) {
    var deletions = new int[count];
    for (int poll = 0; poll < 600; poll++) {
      if (poll == 10 || poll == 300) {
        bouncers.change(List.of(HOST), List.of(), 1_000L * poll);
      }
      deletions[poll % count] +=
          bouncers
              .poll(ADDRESSES, Bouncers.FORWARDED, starts && poll < count, 1_000L * poll)
              .deleted()
              .size();
    }

    assertThat(deletions).containsOnly(1);
  }

  @ParameterizedTest
  @CsvSource({"100", "500", "900"})
  void aSlowReplicaBesideAQuickOneGetsItsDeletionToo(long lagMillis) {
    int deletions = 0;
    for (long millis = 0; millis < 600_000; millis += 1_000) {
      if (millis == 10_000 || millis == 305_000) {
        bouncers.change(List.of(HOST), List.of(), millis);
      }
      bouncers.poll(ADDRESSES, Bouncers.FORWARDED, millis == 0, millis);
      if (millis % 20_000 == 0) {
        deletions +=
            bouncers
                .poll(ADDRESSES, Bouncers.FORWARDED, millis == 0, millis + lagMillis)
                .deleted()
                .size();
      }
    }

    assertThat(deletions).isPositive();
  }

  @Test
  void aBouncerThatHasOftenRestartedIsNoCrowd() {
    int deletions = 0;
    for (int poll = 0; poll < 600; poll++) {
      if (poll == 50 || poll == 300) {
        bouncers.change(List.of(HOST), List.of(), 1_000L * poll);
      }
      deletions +=
          bouncers.poll(ADDRESSES, Bouncers.FORWARDED, poll < 40, 1_000L * poll).deleted().size();
    }

    assertThat(deletions).isBetween(1, 8);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void replicasOfASharedKeyEachGetABurstThoughNoneWasSeenToStart(boolean isDeclared) {
    var bouncers = new Bouncers(isDeclared ? keys("ranges") : keys(), LEASE_MILLIS);
    for (int poll = 0; poll < 18; poll++) {
      if (poll == 12) {
        bouncers.change(networks(5_000), List.of(), 10_000L * poll);
      }
      assertThat(bouncers.poll(RANGES, CONNECTION, false, 10_000L * poll).added().size())
          .isEqualTo(poll < 12 ? 0 : 5_000);
    }
  }

  @Test
  void andEachGetsTheDeletionOfARenewal() {
    var bouncers = new Bouncers(keys("addresses"), LEASE_MILLIS);
    var deletions = new int[6];
    for (int poll = 0; poll < 600; poll++) {
      if (poll == 10 || poll == 300) {
        bouncers.change(List.of(HOST), List.of(), 1_000L * poll);
      }
      deletions[poll % 6] +=
          bouncers.poll(ADDRESSES, Bouncers.FORWARDED, false, 1_000L * poll).deleted().size();
    }

    assertThat(deletions).doesNotContain(0);
  }

  /** Nothing shows them, so only one hears a renewal's deletion. */
  @Test
  void unseenReplicasThatIgnoreRenewalsGetALapsedBanAtTheirNextPoll() {
    var endsMillis = new long[6];
    bouncers.poll(ADDRESSES, CONNECTION, false, 0);
    bouncers.change(List.of(HOST), List.of(), 5_000);
    for (long millis = 10_000; millis < 3 * LEASE_MILLIS; millis += 10_000) {
      if (millis % (LEASE_MILLIS / 3) == 600_000) {
        bouncers.change(List.of(HOST), List.of(), millis);
        bouncers.tend(millis);
      }
      int replica = (int) (millis / 10_000 % 6);
      Bouncers.Poll poll = bouncers.poll(ADDRESSES, CONNECTION, false, millis);
      if (!poll.deleted().isEmpty() || endsMillis[replica] <= millis) {
        assertThat(poll.added()).as("at %d ms", millis).hasSize(1);
        endsMillis[replica] = poll.added().getFirst().changedMillis() + LEASE_MILLIS;
      }
    }
  }

  @Test
  void anyOtherSlowBouncerGetsItAtOnceOnlyUntilEveryReplicaHasPolled() {
    bouncers.poll(RANGES, CONNECTION, true, 0);
    bouncers.change(networks(10_000), List.of(), 500);
    for (long millis = 10_000; millis <= 600_000; millis += 10_000) {
      int told = bouncers.poll(RANGES, CONNECTION, false, millis).added().size();
      assertThat(told)
          .isBetween(millis <= 130_000 ? 10_000 : 0, millis <= 140_000 ? 10_000 : 1_200);
    }
  }

  private static Enforcing.ToBouncers lone(String key) {
    return new Enforcing.ToBouncers(
        List.of("key"), List.of("ranges"), List.of("addresses"), List.of(), List.of(key));
  }

  private static Enforcing.ToBouncers keys(String... shared) {
    return new Enforcing.ToBouncers(
        List.of("key"), List.of("ranges"), List.of("addresses"), List.of(shared), List.of());
  }

  private static List<Prefix> networks(int count) {
    return IntStream.range(0, count).mapToObj(i -> Prefix.v4((11 << 24) + (i << 8), 24)).toList();
  }
}
