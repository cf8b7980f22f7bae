package repmesh.node.enforce.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.Enforcing;
import repmesh.testing.KnownBug;

/** Ways in which a bouncer or a router comes to differ from what the node has decided. */
final class DeviceDriftTest {
  private static final long LEASE_MILLIS = 3_600_000;
  private static final Prefix HOST = Prefix.parse("45.1.2.3/32");
  private static final Prefix RANGE = Prefix.parse("45.1.2.0/23");
  private static final Prefix WIDE = Prefix.parse("45.1.0.0/16");
  private static final Bouncers.Client RANGES =
      new Bouncers.Client(0, "192.0.2.1", "crowdsec-firewall-bouncer", true);
  private static final Bouncers.Client ADDRESSES =
      new Bouncers.Client(1, "192.0.2.1", "crowdsec-firewall-bouncer", false);

  private final Bouncers bouncers =
      new Bouncers(new Enforcing.ToBouncers(List.of("key"), List.of("other")), LEASE_MILLIS);

  /** In nftables mode it skips an address that is still in its set. */
  @Test
  @KnownBug("bouncer-ignores-renewals")
  void aBouncerThatIgnoresRenewalsKeepsALongBlock() {
    long endsMillis = 0;
    bouncers.change(List.of(HOST), List.of(), 600_000);
    for (long millis = 600_000; millis < 2 * LEASE_MILLIS; millis += 10_000) {
      if (millis % (LEASE_MILLIS / 3) == 0) {
        bouncers.change(List.of(HOST), List.of(), millis);
      }
      for (Ban ban : bouncers.poll(ADDRESSES, false, millis).added()) {
        endsMillis = endsMillis > millis ? endsMillis : ban.changedMillis() + LEASE_MILLIS;
      }
      assertThat(endsMillis).isGreaterThan(millis - 10_000);
    }
  }

  @Test
  @KnownBug("bouncer-first-address")
  void aBouncerThatMayBlockOnlyTheFirstAddressGetsNoRangeOrShowsInTheStatus() {
    bouncers.change(List.of(RANGE), List.of(), 0);
    boolean getsRange = bouncers.poll(RANGES, true, 0).added().getFirst().prefix().equals(RANGE);
    assertThat(getsRange && bouncers.complaint(0) == null).as("a range, in silence").isFalse();
  }

  @Test
  @KnownBug("expanded-lift-never-sent")
  void oldLiftsDoNotCrowdOutANewOne() {
    bouncers.change(List.of(), networks(300), 0);
    bouncers.change(List.of(), List.of(RANGE), 1_000);
    assertThat(
            bouncers.poll(ADDRESSES, false, 2_000).deleted().stream()
                .filter(it -> it.prefix().equals(HOST)))
        .hasSize(1);
  }

  @Test
  @KnownBug("bouncer-replicas-miss-bans")
  void eachOfSixReplicasThatPollOnceAMinuteGetsEveryBan() {
    bouncers.change(networks(1_000), List.of(), 0);
    for (int replica = 1; replica <= 6; replica++) {
      assertThat(bouncers.poll(RANGES, false, 10_000L * replica).added().size()).isEqualTo(1_000);
    }
  }

  @Test
  @KnownBug("bouncer-repeats-delay-blocks")
  void aNewBanDoesNotWaitBehindAWholeBurstThatWasSentTwice() {
    bouncers.change(networks(10_000), List.of(), 0);
    bouncers.poll(RANGES, false, 1_000);
    bouncers.poll(RANGES, false, 21_000);
    bouncers.change(List.of(HOST), List.of(), 40_000);
    assertThat(bouncers.poll(RANGES, false, 41_000).added().size()).isLessThan(10_000);
  }

  @Test
  @KnownBug("bird-forgets-longer-routes")
  void theBlackholeOfALongerRouteOutlastsASession() {
    List<Prefix> before = sessionThatSeesTheRoute().announced();
    var next = new Blackholes();
    next.block(WIDE, 0);
    assertThat(next.takeUpdate().announced()).hasSameElementsAs(before);
  }

  @Test
  @KnownBug("bird-exceeds-cap")
  void aBlockThatTheCapCountsOnceIsOneRoute() {
    assertThat(sessionThatSeesTheRoute().announced()).hasSize(1);
  }

  private static Blackholes.Update sessionThatSeesTheRoute() {
    var session = new Blackholes();
    session.routeAnnounced(RANGE, 0);
    session.block(WIDE, 0);
    return session.takeUpdate();
  }

  private static List<Prefix> networks(int count) {
    return IntStream.range(0, count).mapToObj(i -> Prefix.v4((11 << 24) + (i << 8), 24)).toList();
  }
}
