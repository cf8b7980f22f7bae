package repmesh.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;

class ConfigTest {
  private static final Path EXAMPLE = Path.of("../deploy/repmesh.toml");
  private static final List<String> TOKENS = List.of("0123456789abcdef");

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "retain_days=30, archive_dir is missing",
    "archive_dir=/cold, needs retain_days or max_vault_gib",
    "archive_dir=/cold retain_days=0, retain_days must be a whole number from 1",
    "archive_dir=/var/lib/repmesh/old max_vault_gib=9, outside data_dir"
  })
  void oldPagesNeedALimitAndAnotherPlaceToGo(String settings, String problem) {
    assertThatThrownBy(() -> example().override(List.of(settings.split(" "))).check(folder))
        .hasMessageContaining(problem);
  }

  @ParameterizedTest
  @CsvSource({
    "early.cap=10, early.sites is missing",
    "early.sites=2, early.sites must be a whole number from 3",
    "early.sites=3 early.site_share=50, site_share must be from 0.01 to 1",
    "enforce.bird.mode=enforce enforce.bird.states=limit, can only block",
    "enforce.list.mode=enforce enforce.list.states=limit, can only block",
    "enforce.crowdsec.mode=off enforce.crowdsec.limit_as=ban, limit_as must be",
    "enforce.nftables.mode=enforce enforce.nftables.limit_connections=0, from 1"
  })
  void noSettingMakesALimitABlockOrAnEarlyTierOfTooFew(String settings, String problem) {
    assertThatThrownBy(() -> example().override(List.of(settings.split(" "))).check(folder))
        .hasMessageContaining(problem);
  }

  @Test
  void theExampleShowsEveryKeyWithItsTrueDefault() throws IOException {
    String uncommented = Files.readString(EXAMPLE).replaceAll("(?m)^# (\\w+ = )", "$1");
    Config shown = Settings.parse(uncommented).set("api.tokens", TOKENS).check(folder);

    Settings withoutDefaults =
        example()
            .set("invitation_file", "invitation.json")
            .override(
                List.of("archive_dir=/mnt/cold/repmesh", "retain_days=30", "max_vault_gib=500"))
            .override(List.of("early.sites=3"))
            .override(List.of("enforce.crowdsec.mode=off", "enforce.crowdsec.limit_as=captcha"))
            .set("api.tls_certificate_file", "api.crt")
            .set("api.tls_key_file", "api.key");

    assertThat(withoutDefaults.check(folder))
        .usingRecursiveComparison()
        .ignoringFields("peerListen", "apiTls.listen", "enforcing.isLeaseSet")
        .withEqualsForType(Path::equals, Path.class)
        .isEqualTo(shown);
    assertThat(example().check(folder).peerListen().getAddress().isAnyLocalAddress()).isTrue();
    assertThat(example().check(folder).peerListen().getPort())
        .isEqualTo(shown.peerListen().getPort());
    assertThat(withoutDefaults.check(folder))
        .extracting("apiTls.listen.port")
        .isEqualTo(Objects.requireNonNull(shown.apiTls()).listen().getPort());
    assertThat(example().check(folder).apiTls()).isNull();
    assertThat(example().check(folder).enforcing().early()).isNull();
    assertThat(shown.rules()).isEqualTo(Rules.DEFAULT);
    assertThat(shown.apiListen().getAddress().isLoopbackAddress()).isTrue();
    assertThat(Config.KEYS)
        .allMatch(key -> uncommented.contains(key.replaceAll(".*\\.", "") + " = "));
  }

  @Test
  void aConfigThatAskedForThisCoreMeansTheSameWithout() {
    assertThat(example().override(List.of("core=3")).check(folder))
        .usingRecursiveComparison()
        .isEqualTo(example().check(folder));
  }

  @Test
  void theExampleDoesNotStartUntilItIsGivenAToken() {
    assertThatThrownBy(() -> Config.load(EXAMPLE)).hasMessageContaining("api.tokens needs a token");
  }

  @Test
  void overridesAreWrittenAndReadBack() throws IOException {
    Path file = folder.resolve("node.toml");
    example()
        .override(
            List.of(
                "threshold=0.3",
                "verdict_life_seconds = 5",
                "allowlist=[\"10.0.0.0/8\", \"::/0\"]",
                "data_dir=a \"b\"\\c",
                "peers.listen=[::1]:9"))
        .write(file);

    Config config = Config.load(file);

    assertThat(config.rules()).isEqualTo(new Rules(0.3, 5_000, 3_600_000));
    assertThat(config.allowlist()).map(Prefix::toString).containsExactly("10.0.0.0/8", "::/0");
    assertThat(config.dataDir()).isEqualTo(folder.resolve("a \"b\"\\c"));
    assertThat(config.peerListen().getPort()).isEqualTo(9);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          treshold=0.3                | unknown key treshold; the nearest valid one is threshold
          api.port=1                  | unknown key api.port
          core=2                      | core can only be 3 now
          threshold                   | KEY=VALUE
          enforce.list.cap=5          | enforce.list.mode must be
          enforce.bird.mode=on        | enforce.bird.mode must be
          enforce.crowdsec.mode=shadow | enforce.crowdsec.keys needs a key
          enforce.lease_seconds=1     | enforce.lease_seconds must be a whole number
          threshold=0.2               | threshold must be from 0.21
          threshold=1.5               | threshold must be from 0.21
          threshold=nan               | threshold must be
          threshold=high              | threshold must be a number
          verdict_life_seconds=0      | verdict_life_seconds must be a whole number
          block_hold_seconds=1.5      | block_hold_seconds must be a whole number
          allowlist=["10.0.0.1/8"]    | allowlist[0]: host bits are set
          allowlist=7                 | allowlist must be a list
          peers.listen=7300           | peers.listen must be a string
          api.listen=localhost        | api.listen: an address is written host:port
          api.listen=127.0.0.1:70000  | api.listen: a port is at most
          api.tokens=short            | api.tokens: a token is 16 to 256
          api.listen=0.0.0.0:7400     | api.listen is plain HTTP, so keep it on loopback
          api.tls_key_file=k          | api.tls_certificate_file is missing
          api.read_tokens=0123456789abcdef | api.read_tokens: this token is listed twice
          key_file=""                 | key_file must be a path
          """)
  void aBadSettingIsNamedAndNothingIsWritten(String setting, String message) {
    Path file = folder.resolve("node.toml");
    assertThatThrownBy(() -> example().override(List.of(setting)).write(file))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(message);
    assertThat(file).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [peers]~lisen = "x"          | unknown key peers.lisen; the nearest valid one is peers.listen
          [firewall]                   | unknown key firewall
          key_file = "a"~data_dir = ?  | bad TOML at line 2
          key_file = "a"               | roster_file is missing
          """)
  void aBadFileIsNamedInOneLine(String lines, String message) throws IOException {
    Path file = Files.writeString(folder.resolve("node.toml"), lines.replace('~', '\n'));
    assertThatThrownBy(() -> Config.load(file))
        .hasMessageStartingWith(file.toString())
        .hasMessageContaining(message)
        .hasMessageNotContaining("\n");
  }

  private static Settings example() {
    return TextFile.read("config", EXAMPLE, Settings::parse).set("api.tokens", TOKENS);
  }
}
