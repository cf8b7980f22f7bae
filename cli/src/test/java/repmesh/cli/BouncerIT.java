package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import repmesh.lab.cluster.Namespace;

/** Debian's CrowdSec firewall bouncer, unmodified, and real packets. */
@ExtendWith(OwnNetwork.class)
class BouncerIT {
  private static final String ATTACKER = "198.51.100.7";
  private static final String ATTACKER_V6 = "2001:db8::7";
  private static final String CUSTOMER = "100.64.0.200";
  private static final String PARTNER = "203.0.113.9";
  private static final String KEY = "the-key-of-a-bouncer";

  /** The rest of what Debian's config sets. */
  private static final String QUIET =
      """
      pid_dir: .
      daemonize: false
      log_mode: stdout
      log_level: info
      iptables_chains: [INPUT]
      prometheus: {enabled: false}
      """;

  @BeforeAll
  static void theBouncerIsThere() {
    Daemon.assumeUnpacked();
  }

  @Test
  void theBouncerFollowsBlocksAndLiftsAcrossARestartOfTheNode() throws IOException {
    try (var outside = new Outside(ATTACKER, ATTACKER_V6, CUSTOMER, PARTNER);
        var edge =
            new Edge("enforce.crowdsec.mode=enforce", "enforce.crowdsec.range_keys=" + KEY)) {
      edge.smear("203.0.113.0/24");
      edge.block("198.51.100.0/24", "100.64.0.0/24");
      outside.assertNeverDropped(ATTACKER);
      String config =
          Daemon.documented("yaml")
              .replace("http://127.0.0.1:7400", edge.url().toString())
              .replace("KEY", KEY);

      try (var _ = new Daemon("crowdsec-firewall-bouncer -c config", config + QUIET)) {
        outside.awaitDropped(ATTACKER);
        outside.awaitDropped(CUSTOMER);
        edge.block("2001:db8::7/128");
        outside.awaitDropped(ATTACKER_V6);
        long passed = outside.passed(ATTACKER);

        edge.kill();
        edge.lift("2001:db8::7/128");
        edge.startAlone(() -> {
          edge.allow("add", "100.64.0.128/25");
          outside.awaitPassing(CUSTOMER);
        });
        outside.awaitPassing(ATTACKER_V6);
        assertThat(outside.passed(ATTACKER)).isEqualTo(passed);

        edge.lift("198.51.100.0/24");
        outside.awaitPassing(ATTACKER);
        edge.awaitWorking();
      }
      outside.assertNeverDropped(PARTNER);
    }
  }

  @Test
  void inNftablesModeItBlocksAllOfARangeAndWhatItCannotIsReported() throws IOException {
    try (var outside = new Outside(ATTACKER, CUSTOMER);
        var edge =
            new Edge("enforce.crowdsec.mode=enforce", "enforce.crowdsec.address_keys=" + KEY)) {
      try (var _ = inNftablesMode(edge)) {
        edge.block("198.51.100.0/24", "100.64.0.0/24", "2001:db8::/48");
        outside.awaitDropped(ATTACKER);
        outside.awaitDropped(CUSTOMER);
        edge.awaitProblem("lacks 1 of the ranges, such as 2001:db8::/48");

        edge.lift("198.51.100.0/24", "2001:db8::/48");
        outside.awaitPassing(ATTACKER);
        outside.awaitDropped(CUSTOMER);
        edge.awaitWorking();
      }
    }
  }

  @Test
  void inThatModeARenewalProlongsTheBan() throws IOException {
    try (var outside = new Outside(ATTACKER);
        var edge =
            new Edge(
                "enforce.crowdsec.mode=enforce",
                "enforce.crowdsec.address_keys=" + KEY,
                "enforce.lease_seconds=18");
        var _ = inNftablesMode(edge)) {
      edge.block(ATTACKER + "/32");
      outside.awaitDropped(ATTACKER);
      Mesh.within(Duration.ofSeconds(25))
          .during(Duration.ofSeconds(18))
          .until(() ->
              !Namespace.shell("nft list table ip crowdsec").matches("(?s).*expires [123]s.*"));
      outside.awaitDropped(ATTACKER);
    }
  }

  @Test
  void withAKeyThatNamesNoModeItIsRefusedAndTheStatusHasTheLineToAdd() throws IOException {
    String first = "198.51.100.128";
    try (var outside = new Outside(first);
        var edge = new Edge("enforce.crowdsec.mode=enforce", "enforce.crowdsec.keys=" + KEY)) {
      edge.block(first + "/25");
      try (var _ = inNftablesMode(edge)) {
        edge.awaitProblem("address_keys = [\"KEY\"]");
        outside.assertNeverDropped(first);
      }
    }
  }

  private static Daemon inNftablesMode(Edge edge) throws IOException {
    String config =
        Daemon.documented("yaml")
            .replace("http://127.0.0.1:7400", edge.url().toString())
            .replace("KEY", KEY)
            .replace("mode: iptables", "mode: nftables");
    return new Daemon("crowdsec-firewall-bouncer -c config", config + QUIET);
  }
}
