package repmesh.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.node.crypto.Ed25519;

class RosterRulesTest {
  private final Roster silent =
      Roster.found(
          new Charter("test", List.of(Ed25519.generate().key()), 1),
          IntStream.range(0, 3)
              .mapToObj(i ->
                  new Roster.Applicant(
                      Ed25519.generate().key(), "node-" + i, "site", "host:730" + i))
              .toList());

  @Test
  void aHeapWithLessRoomThanTheRosterStatesIsRefusedWithBothWaysOut() {
    Roster roster = RosterRules.set(silent, List.of("evidence_mib=3000", "threshold=0.3"));

    assertThatThrownBy(() -> RosterRules.checkHeap(roster, 1L << 30))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("needs 3000 MiB", "room for 768", "-Xmx4200m", "evidence_mib=768");
    assertThat(RosterRules.lackOfMemory(roster, 4_000L << 20)).isNull();
    assertThat(RosterRules.lackOfMemory(silent, 64 << 20)).isNull();
  }

  @Test
  void aLifeWithMorePagesThanTheEvidenceCanNumberIsRefused() {
    Roster large =
        Roster.found(
            silent.charter(),
            IntStream.range(0, 3_000)
                .mapToObj(i ->
                    new Roster.Applicant(
                        new Key(ByteBuffer.allocate(Key.BYTES).putInt(i).array()),
                        "node-" + i,
                        "site",
                        "host:1"))
                .toList());

    assertThat(RosterRules.lackOfMemory(large, 26L << 30)).isNull();
    assertThatThrownBy(() -> RosterRules.set(large, List.of("verdict_life_seconds=3600")))
        .hasMessageContaining("shorten it");
    Roster unchecked = large.set(Map.of("verdict_life_seconds", List.of("3600")));
    assertThatThrownBy(() -> RosterRules.checkHeap(unchecked, Long.MAX_VALUE))
        .hasMessageContaining("shorten it");
  }

  @Test
  void theMemoryIsAWholeNumberOfMib() {
    for (String value : List.of("0", "2g", "", "-1", "9999999")) {
      assertThatThrownBy(() -> RosterRules.set(silent, List.of("evidence_mib=" + value)))
          .hasMessageContaining("evidence_mib must be one whole number");
    }
  }

  @Test
  void aConfigThatDiffersFromASilentRosterIsRefusedWithTheStepThatMendsIt() {
    Config config = config("threshold=0.4", "block_hold_seconds=60");
    assertThatThrownBy(() -> config.under(silent))
        .hasMessageContaining("roster set ROSTER threshold=0.4 block_hold_seconds=60");

    Roster stated = RosterRules.set(silent, List.of("threshold=0.4", "block_hold_seconds=60"));
    assertThat(config.under(stated)).isEqualTo(config);
    assertThat(RosterRules.ignored(config.rules(), stated)).isEmpty();
  }

  @Test
  void onlyALeaseThatIsNotSetFollowsTheRostersHold() {
    Roster roster = RosterRules.set(silent, List.of("block_hold_seconds=60"));
    assertThat(config().under(roster).enforcing().leaseMillis()).isEqualTo(60_000);
    assertThat(config("enforce.lease_seconds=3600").under(roster).enforcing().leaseMillis())
        .isEqualTo(3_600_000);
  }

  @Test
  void aRosterThatStatesOneValueDoesNotPutTheOthersBackToTheirDefaults() {
    Roster roster = RosterRules.set(silent, List.of("threshold=0.3"));

    assertThatThrownBy(() -> config("threshold=0.3", "block_hold_seconds=86400").under(roster))
        .hasMessageContaining("roster set ROSTER block_hold_seconds=86400");
  }

  @Test
  void noRosterLowersTheThreshold() {
    assertThatThrownBy(() -> RosterRules.set(silent, List.of("threshold=0.1")))
        .hasMessageContaining("from 0.21");
    String edited =
        RosterFile.format(SignedRoster.unsigned(silent.set(Map.of("threshold", List.of("0.1")))));
    assertThatThrownBy(() -> RosterFile.parse(edited)).hasMessageContaining("from 0.21");
  }

  private static Config config(String... assignments) {
    return new Settings()
        .override(
            List.of(
                "key_file=key",
                "roster_file=roster",
                "data_dir=data",
                "api.tokens=a-token-that-is-long-enough"))
        .override(List.of(assignments))
        .check(Path.of("/etc/repmesh"));
  }
}
