package repmesh.cli;

import static java.nio.file.attribute.PosixFilePermissions.fromString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumingThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.policy.PolicyKeys;
import repmesh.node.Node;
import repmesh.node.config.Config;
import repmesh.node.config.RosterFile;
import repmesh.node.config.Settings;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The steps of {@code docs/operating.md}, with commands and nodes in this process. */
class OperatorTest {
  private static final List<String> SEATS = List.of("a", "b", "c");
  private static final String TOKEN = "0123456789abcdef";
  private static final String READ_TOKEN = "fedcba9876543210";

  private final List<Node> nodes = new ArrayList<>();
  private final List<ServerSocket> reserved = new ArrayList<>();

  @TempDir Path folder;

  @BeforeEach
  void foundAMesh() throws IOException {
    var seats = new StringBuilder("\uFEFFname,site,address,key\n");
    for (String name : SEATS) {
      seats.append("%s, \"a, site\",%s,%s%n".formatted(name, prepare(name), id(name)));
    }
    Files.writeString(folder.resolve("seats.csv"), seats);
    var create =
        new StringBuilder("roster create ./roster --mesh m --seats ./seats.csv --needed 2");
    for (String name : List.of("e1", "e2", "e3")) {
      create
          .append(" --enrolment-key ")
          .append(run("key new ./" + name + ".key").succeeds().out().strip());
    }
    run(create.toString()).succeeds();
  }

  @AfterEach
  void stop() throws IOException {
    nodes.forEach(Node::close);
    for (ServerSocket port : reserved) {
      port.close();
    }
  }

  @Test
  void signingAFirstRosterShowsAllOfIt() {
    assertThat(run("roster sign ./roster --with ./e1.key").out())
        .contains("seat a,", id("a"), "enrolment key " + id("e3"), "enrolment keys needed: 2");
  }

  @Test
  void aNewKeyNamesTheFileThatMustMoveWithIt() {
    Run made = run("key new ./moved.key").succeeds();

    assertThat(made.err()).contains("last-seal/" + made.out().strip(), "together");
  }

  @Test
  void aRosterIsSignedOneKeyAtATimeAndAChangeVoidsTheSignatures() {
    assertThat(run("roster sign ./roster --with ./e1.key").out()).contains("has 1 and needs 2");
    run("roster sign ./roster --with ./a.key").failsWith(1, "unknown key " + id("a"));
    assertThat(run("roster sign ./roster --with ./e3.key").out()).contains("ready to publish");

    run("key new ./d.key").succeeds();
    run("key new ./b2.key").succeeds();
    run("roster add ./roster --name d --site far --address 192.0.2.4:1 --key " + id("d"))
        .succeeds();
    run("roster rotate ./roster --name b --key " + id("b2")).succeeds();
    run("roster move ./roster --name d --address 192.0.2.4:2").succeeds();
    run("roster retire ./roster --name a").succeeds();

    JsonNode shown = new JsonMapper().readTree(run("roster show ./roster --json").out());
    assertThat(shown.required("version").asInt()).isEqualTo(5);
    assertThat(shown.required("signed").asBoolean()).isFalse();
    assertThat(shown.findValuesAsString("id")).containsExactly(id("c"), id("d"), id("b2"));
    assertThat(run("roster show ./roster").out())
        .contains("192.0.2.4:2", "a, site", id("a") + "  retired");
  }

  @Test
  void aHostsNameIsSignedAsItsAddress() throws IOException {
    assertThat(run("roster move ./roster --name a --address localhost:1").succeeds().err())
        .contains("localhost:1 is listed as 127.0.0.1:1");
    run("roster resolve ./roster").failsWith(1, "already");

    Path file = folder.resolve("roster");
    Files.writeString(file, Files.readString(file).replace("127.0.0.1:1\"", "localhost:2\""));
    run("roster resolve ./roster").succeeds();
    assertThat(run("roster sign ./roster --with ./e1.key").succeeds().out())
        .contains("at 127.0.0.1:2,")
        .doesNotContain("localhost");
  }

  @Test
  void aForcedRosterWarnsEachSignerAndAFurtherChangeUndoesIt() {
    run("key new ./a2.key").succeeds();
    run("roster rotate ./roster --name a --key " + id("a2")).succeeds();
    run("roster force ./roster").succeeds();

    run("roster force ./roster").failsWith(1, "forced already");
    assertThat(run("roster sign ./roster --with ./e1.key").succeeds().out())
        .contains("FORCED", "3 of its own 3 seats", "lost for good");

    run("roster move ./roster --name b --address 192.0.2.2:2").succeeds();
    assertThat(run("roster sign ./roster --with ./e1.key").succeeds().out())
        .doesNotContain("FORCED");
  }

  @Test
  void aForcedRosterThatIsFullySignedCanBeForcedAgain() {
    run("roster force ./roster").succeeds();
    run("roster sign ./roster --with ./e1.key").succeeds();
    run("roster sign ./roster --with ./e2.key").succeeds();

    run("roster force ./roster").succeeds();

    assertThat(run("roster sign ./roster --with ./e1.key").succeeds().out()).contains("FORCED");
  }

  @Test
  void aRenewalAfterATheftLeavesOutTheThiefsOutcomes() throws IOException {
    var keys = new StringBuilder("roster policy ./roster --outcomes");
    for (String name : List.of("alice", "bob", "stolen")) {
      run("key new ./%s.key".formatted(name)).succeeds();
      keys.append(" --key %s=%s".formatted(name, id(name)));
    }
    run(keys.toString()).succeeds();
    startAll();
    String byAlice = " --config ./a.toml --with ./alice.key";
    String outcome = "policy outcome --outcome benign --from 2d --to 1d" + byAlice;
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> run("status --config ./a.toml --json").out().contains("\"fresh\""));
    run(outcome + " --with ./bob.key 198.51.100.0/24").succeeds();
    run(outcome + " --with ./stolen.key 203.0.113.0/24").succeeds();

    run("roster fetch ./next --config ./a.toml").succeeds();
    run("roster policy ./next --remove stolen").succeeds();
    sign("next");
    // The mesh's time can trail this machine's clock, which has dated the removal.
    long floorMillis =
        PolicyKeys.of(RosterFile.read(folder.resolve("next")).roster()).floorMillis();
    await().atMost(Duration.ofSeconds(30)).until(() -> meshMillis() >= floorMillis);
    run("policy renew --except-signed-by stolen --with ./bob.key" + byAlice).succeeds();
    run("roster publish ./next --drop-policy --config ./a.toml").succeeds();

    await()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(() ->
            assertThat(run("policy outcomes --json --config ./a.toml").out())
                .contains("198.51.100.0/24", "\"counts\":true")
                .doesNotContain("203.0.113"));
  }

  @Test
  void aWholeSiteIsRetiredAtOnce() {
    for (String name : List.of("d", "e")) {
      run("key new ./%s.key".formatted(name)).succeeds();
      run("roster add ./roster --site far --name %s --address 192.0.2.%d:1 --key "
                  .formatted(name, (int) name.charAt(0))
              + id(name))
          .succeeds();
    }

    run("roster retire ./roster --site near").failsWith(1, "no seat is at a site named near");
    run("roster retire ./roster").failsWith(2, "--name", "--site");
    assertThat(run("roster retire ./roster --site far").succeeds().out())
        .contains("3 seats, so any one of them can block anything");
  }

  @Test
  void aSignerWithNothingToCompareWithIsShownTheWholeRoster() throws IOException {
    sign("roster");
    run("roster set ./roster threshold=0.3").succeeds();
    Files.copy(folder.resolve("roster"), folder.resolve("mailed"));

    assertThat(run("roster sign ./mailed --with ./e1.key").succeeds().out())
        .contains("seat a,", "seat b,", "threshold=0.3");
  }

  @Test
  void aDraftNamesTheRosterThatItWasMadeFrom() throws IOException {
    sign("roster");
    Files.copy(folder.resolve("roster"), folder.resolve("other"));
    run("roster set ./other threshold=0.3").succeeds();
    sign("other");
    run("roster move ./roster --name a --address 192.0.2.8:7300").succeeds();
    run("roster move ./roster --name b --address 192.0.2.9:7300").succeeds();

    run("roster diff ./roster --against ./other").failsWith(1, "not made from version 2");
  }

  @Test
  void aSignerWithNoEarlierRosterIsShownAllThatItSigns() throws IOException {
    sign("roster");
    run("roster move ./roster --name a --address 192.0.2.9:7300").succeeds();
    Files.delete(folder.resolve("roster.before"));

    assertThat(run("roster sign ./roster --with ./e1.key").succeeds().out())
        .contains("This is all of it", "at 192.0.2.9:7300", "seat b,", "enrolment key");
  }

  @Test
  void signingShowsWhatChangesAgainstASignedRosterOnly() throws IOException {
    sign("roster");
    run("roster move ./roster --name a --address 192.0.2.9:7300").succeeds();
    Files.copy(folder.resolve("roster"), folder.resolve("unsigned"));
    run("roster set ./roster threshold=0.3").succeeds();

    assertThat(run("roster sign ./roster --with ./e1.key").succeeds().out())
        .contains("Since version 1:", "- seat a,", "at 192.0.2.9:7300", "+ threshold")
        .doesNotContain("seat b,");
    run("roster diff ./roster --against ./unsigned").failsWith(1, "short of signatures");
    Files.writeString(
        folder.resolve("roster.before"), Files.readString(folder.resolve("unsigned")));
    run("roster sign ./roster --with ./e2.key").failsWith(1, "cannot be compared");
  }

  @Test
  void enrolmentKeysHandOverAndTheReplacedOnesThenSignInVain() throws IOException {
    sign("roster");
    start("a");
    Files.copy(folder.resolve("roster"), folder.resolve("next"));
    Files.copy(folder.resolve("roster"), folder.resolve("stolen"));
    run("key new ./e4.key").succeeds();
    run("roster handover ./next --needed 2 --enrolment-key %s --enrolment-key %s"
            .formatted(id("e3"), id("e4")))
        .succeeds();

    run("roster sign ./next --with ./e4.key").failsWith(1, "former ones must sign it first");
    run("roster sign ./next --with ./e1.key").succeeds();
    run("roster sign ./next --with ./e1.key").succeeds();
    run("roster publish ./next --config ./a.toml").failsWith(1, "handover", "has 1 and needs 2");
    run("roster sign ./next --with ./e3.key").succeeds();
    assertThat(run("roster sign ./next --with ./e4.key").succeeds().out())
        .contains("- enrolment key " + id("e1"), "+ enrolment key " + id("e4"), "ready to publish");
    Files.writeString(
        folder.resolve("edited"),
        Files.readString(folder.resolve("next")).replace("_needed=2", "_needed=1"));
    run("roster publish ./edited --config ./a.toml").failsWith(1, "handover", "was changed");
    run("roster publish ./next --config ./a.toml").succeeds();

    run("roster set ./stolen threshold=0.3").succeeds();
    run("roster set ./stolen threshold=0.4").succeeds();
    run("roster sign ./stolen --with ./e1.key").succeeds();
    run("roster sign ./stolen --with ./e2.key").succeeds();
    run("roster publish ./stolen --config ./a.toml").failsWith(1, "keys that have been replaced");
    run("roster sign ./next --with ./e1.key").failsWith(1, "unknown key");
  }

  @Test
  void aMistakeIsNamedAndChangesNoFile() throws IOException {
    String roster = Files.readString(folder.resolve("roster"));
    String create = " --mesh m --seats ./seats.csv --needed 1 --enrolment-key " + id("e1");

    run("key new ./a.key").failsWith(1, "exists already");
    run("roster create ./roster" + create).failsWith(1, "exists already");
    run("roster retire ./roster --name z").failsWith(1, "no seat named z");
    run("roster retire ./roster --name a").failsWith(1, "at least 3 seats");
    run("roster move ./roster --name a --address nowhere").failsWith(1, "host:port");
    run("roster move ./roster --name a --address 0.0.0.0:1").failsWith(1, "cannot be dialled");
    run("roster move ./roster --name a --address 127.0.0.1:" + reserved.get(2).getLocalPort())
        .failsWith(1, "a and b are both at");
    run("roster rotate ./roster --name a --key " + id("b")).failsWith(1, "listed twice");
    run("roster rotate ./roster --name a --key " + "0".repeat(64)).failsWith(2, "no Ed25519 key");
    // Where the package is installed, this would call that machine's own node.
    assumingThat(
        Files.notExists(Path.of("/etc/repmesh/repmesh.toml")),
        () -> run("roster fetch ./roster").failsWith(2, "--config"));
    Files.writeString(folder.resolve("seats.csv"), "name,site,address,key\na,s,a:1,beef\n");
    run("roster create ./other" + create).failsWith(1, "seats.csv: row 2 (a)", "64 hex");

    assertThat(folder.resolve("roster")).hasContent(roster);
  }

  @Test
  void aNodeRefusesToStartWithoutASignedRosterAndAPlaceInIt() throws IOException {
    assertThatThrownBy(() -> start("a")).hasMessageContaining("roster: the roster is short of");
    sign("roster");
    prepare("stranger");
    assertThatThrownBy(() -> start("stranger")).hasMessageContaining("unknown key");

    // The same refusal again shows that the first let go of the port and the folder.
    assertThatThrownBy(() -> start("stranger")).hasMessageContaining("unknown key");

    change("a", "key_file=b.key");
    assertThatThrownBy(() -> start("a")).hasMessageContaining("holds the key of b");
  }

  @Test
  void aPublishedRosterSpreadsAndOutlivesARestartAndAnOldOneIsRefused() throws IOException {
    startAll();
    run("roster fetch ./next --config ./a.toml").succeeds();
    run("roster add ./next --name d --site far --address %s --key %s"
            .formatted(prepare("d"), id("d")))
        .succeeds();
    run("roster publish ./next --config ./a.toml").failsWith(1, "short of signatures");
    sign("next");
    String api = " --api http://127.0.0.1:" + nodes.getFirst().apiAddress().getPort();
    run("roster publish ./next --token wrong" + api).failsWith(1, "refused", "token");

    run("roster publish ./next --token " + TOKEN + api).succeeds();

    await().atMost(Duration.ofSeconds(30)).until(() -> versionAt("c") == 2);
    run("roster publish ./roster --config ./c.toml").failsWith(1, "the roster is old");
    nodes.forEach(Node::close);
    run("roster fetch ./seen --config ./c.toml").failsWith(1, "is the node running?");
    start("c");
    assertThat(versionAt("c")).isEqualTo(2);
  }

  @Test
  void aNodeThatLosesItsDataStartsFromTheNewestRosterThatItHasLearned() throws IOException {
    startAll();
    run("roster fetch ./next --config ./a.toml").succeeds();
    run("key new ./a2.key").succeeds();
    run("roster rotate ./next --name a --key " + id("a2")).succeeds();
    sign("next");
    run("roster publish ./next --config ./b.toml").succeeds();
    await().atMost(Duration.ofSeconds(30)).until(() -> versionAt("c") == 2);
    nodes.forEach(Node::close);

    change("c", "data_dir=empty");
    start("c");
    assertThat(versionAt("c")).isEqualTo(2);

    nodes.forEach(Node::close);
    Path copy = folder.resolve("newest-roster/c.key.json");
    Files.writeString(copy, Files.readString(copy).replace("\"version\": 2", "\"version\": 3"));
    assertThatThrownBy(() -> start("c")).hasMessageContainingAll("c.key.json", "does not match");
  }

  @Test
  void aDraftThatLostToAnotherRosterSetsNoRulesAtAStart() throws IOException {
    startAll();
    for (String draft : List.of("winner", "loser")) {
      run("roster fetch ./" + draft + " --config ./a.toml").succeeds();
      run("roster set ./" + draft + " threshold=" + (draft.equals("winner") ? 0.3 : 0.7))
          .succeeds();
      sign(draft);
    }
    run("roster publish ./winner --config ./c.toml").succeeds();
    await().atMost(Duration.ofSeconds(30)).until(() -> !statusAt("c").has("roster_waits"));
    nodes.forEach(Node::close);

    change("c", "roster_file=loser");
    start("c");

    assertThat(statusAt("c").required("threshold").asDouble()).isEqualTo(0.3);
  }

  @Test
  void aSeatKeepsItsAllowlistThoughItsDataIsLostAndItsNewKeyHasAnotherFile() throws IOException {
    startAll();
    run("allow add 198.51.100.0/24 --config ./a.toml").succeeds();
    nodes.forEach(Node::close);
    run("key new ./a2.key").succeeds();
    run("roster rotate ./roster --name a --key " + id("a2")).succeeds();
    sign("roster");

    change("a", "key_file=a2.key", "data_dir=empty");
    start("a");

    assertThat(run("allow list --config ./a.toml").succeeds().out()).contains("198.51.100.0/24");
  }

  @Test
  void aGuestStartsWithItsOwnInvitationOnly() throws IOException {
    startAll();
    prepare("guest", "invitation_file=invitation");
    prepare("thief", "invitation_file=invitation");
    String invite = "guest invite ./invitation --config ./a.toml --name guest --key ";

    // A sponsor invites nobody until it is fresh.
    await().atMost(Duration.ofSeconds(30)).until(() -> run(invite + id("guest")).status() == 0);

    run(invite + id("b")).failsWith(1, "already in the mesh");
    assertThatThrownBy(() -> start("thief")).hasMessageContaining("invites the key " + id("guest"));
    start("guest");
    assertThat(versionAt("guest")).isOne();
  }

  @Test
  void theLogOfAGuestIsShownAfterItsSponsorHasANewKey() throws IOException {
    startAll();
    prepare("guest", "invitation_file=invitation");
    String invite = "guest invite ./invitation --config ./a.toml --name guest --key " + id("guest");
    await().atMost(Duration.ofSeconds(30)).until(() -> run(invite).status() == 0);
    start("guest");
    String report = "report 198.51.100.0/24 --category scan --confidence 0.8 --config ./guest.toml";
    await().atMost(Duration.ofSeconds(30)).until(() -> run(report).status() == 0);
    run("roster fetch ./next --config ./b.toml").succeeds();
    run("key new ./a2.key").succeeds();
    run("roster rotate ./next --name a --key " + id("a2")).succeeds();
    sign("next");
    run("roster publish ./next --config ./b.toml").succeeds();

    assertThat(run("log %s --limit 1 --config ./b.toml".formatted(id("guest"))).succeeds().out())
        .contains("198.51.100.0/24");
    run("log %s --config ./b.toml".formatted(id("e1"))).failsWith(1, "No reporter");
  }

  @Test
  void aClientOnAnotherMachineChecksTheCertificateAndItsTokenLimitsIt() throws IOException {
    String address = freeAddress();
    reserved.getLast().close();
    certify("api", "ec -pkeyopt ec_paramgen_curve:P-256");
    certify("other", "rsa:2048");
    sign("roster");
    change(
        "a",
        "api.tls_listen=" + address,
        "api.read_tokens=" + READ_TOKEN,
        "api.tls_certificate_file=api.crt",
        "api.tls_key_file=api.key");
    start("a");
    String node = " --token %s --api https://%s".formatted(READ_TOKEN, address);
    String fetch = "roster fetch ./seen" + node;

    run(fetch + " --ca ./api.crt").succeeds();

    run("roster publish ./roster --ca ./api.crt" + node).failsWith(1, "needs one of api.tokens");
    run(fetch).failsWith(1, "not trusted", "--ca");
    run(fetch + " --ca ./other.crt").failsWith(1, "not trusted");
    run(fetch + " --ca ./roster").failsWith(1, "not a certificate");
    run(fetch.replace("127.0.0.1", "localhost") + " --ca ./api.crt").failsWith(1, "for that name");
    run(fetch.replace("https", "http")).failsWith(1, "https");
    run(fetch.replace("https://127.0.0.1", "http://192.0.2.1")).failsWith(2, "in the clear");
  }

  @Test
  void strangersFromOneAddressHoldFewConnectionsAndShutNobodyOut() throws IOException {
    String address = freeAddress();
    var api = (InetSocketAddress) reserved.getLast().getLocalSocketAddress();
    reserved.getLast().close();
    certify("api", "ec -pkeyopt ec_paramgen_curve:P-256");
    sign("roster");
    change(
        "a",
        "api.tls_listen=" + address,
        "api.tls_certificate_file=api.crt",
        "api.tls_key_file=api.key");
    start("a");
    var strangers = new ArrayList<SocketChannel>();
    try {
      for (int i = 0; i < 300; i++) {
        strangers.add(SocketChannel.open().bind(new InetSocketAddress("127.0.0.2", 0)));
        strangers.getLast().connect(api);
        strangers.getLast().configureBlocking(false);
      }

      // Connections are accepted in order, so by its answer the strangers' have been.
      run("roster fetch ./seen --ca ./api.crt --token %s --api https://%s"
              .formatted(TOKEN, address))
          .succeeds();

      int open = 0;
      for (SocketChannel stranger : strangers) {
        open += stranger.read(ByteBuffer.allocate(1)) == 0 ? 1 : 0;
      }
      assertThat(open).isLessThanOrEqualTo(32);
    } finally {
      for (SocketChannel stranger : strangers) {
        stranger.close();
      }
    }
  }

  @Test
  void aMistypedPrefixIsExplained() {
    run("report 192.0.2.0/24 198.51.100.7/24 --config ./a.toml").failsWith(2, "host bits");
  }

  @Test
  void withJsonAFailureIsOneObjectToo() {
    Run failed = run("verify ./missing --roster ./missing --json");

    failed.failsWith(1, "no such file");
    assertThat(JsonMapper.shared().readTree(failed.out()).required("error").asString())
        .contains("no such file");
  }

  @ParameterizedTest
  @ValueSource(strings = {"rsa:2048", "ec -pkeyopt ec_paramgen_curve:P-256", "ed25519"})
  void aNodeTakesOnlyTheKeyOfItsCertificateAndOnlyIfItIsPrivate(String kind) throws IOException {
    certify("api", kind);
    certify("other", kind);
    sign("roster");
    change(
        "a",
        "api.tls_listen=127.0.0.1:0",
        "api.tls_certificate_file=api.crt",
        "api.tls_key_file=other.key");

    assertThatThrownBy(() -> start("a")).hasMessageContaining("other.key: not the key of");
    Files.setPosixFilePermissions(folder.resolve("other.key"), fromString("rw-r-----"));
    assertThatThrownBy(() -> start("a")).hasMessageContaining("chmod 600");
    change("a", "api.tls_key_file=api.key");
    start("a");
  }

  private void certify(String name, String kind) throws IOException {
    String command =
        "openssl req -x509 -nodes -newkey %s -keyout %s.key -out %<s.crt -subj /CN=%<s"
                .formatted(kind, name)
            + " -addext subjectAltName=IP:127.0.0.1";
    Run.finish(new ProcessBuilder(command.split(" ", -1)).directory(folder.toFile()).start())
        .succeeds();
  }

  private void change(String name, String... settings) throws IOException {
    Path file = folder.resolve(name + ".toml");
    Settings.parse(Files.readString(file)).override(List.of(settings)).write(file);
  }

  /** Writes a key and a config, and returns the address for the roster. */
  private String prepare(String name, String... settings) throws IOException {
    run("key new ./" + name + ".key").succeeds();
    String address = freeAddress();
    new Settings()
        .set("key_file", name + ".key")
        .set("roster_file", "roster")
        .set("data_dir", name)
        .set("peers.listen", address)
        .set("api.listen", freeAddress())
        .set("api.tokens", TOKEN)
        .override(List.of(settings))
        .write(folder.resolve(name + ".toml"));
    return address;
  }

  private String freeAddress() throws IOException {
    reserved.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
    return "127.0.0.1:" + reserved.getLast().getLocalPort();
  }

  private void startAll() throws IOException {
    sign("roster");
    for (String name : SEATS) {
      start(name);
    }
  }

  /** A node's ports stay reserved until now, so that no other node dials from them. */
  private void start(String name) throws IOException {
    Config config = Config.load(folder.resolve(name + ".toml"));
    for (ServerSocket port : reserved) {
      if (List.of(config.peerListen().getPort(), config.apiListen().getPort())
          .contains(port.getLocalPort())) {
        port.close();
      }
    }
    nodes.add(Node.start(config));
  }

  private void sign(String roster) {
    run("roster sign ./" + roster + " --with ./e1.key").succeeds();
    run("roster sign ./" + roster + " --with ./e2.key").succeeds();
  }

  private String id(String name) {
    return run("key show ./" + name + ".key").succeeds().out().strip();
  }

  private long meshMillis() {
    return Instant.parse(statusAt("a").required("mesh_time").asString()).toEpochMilli();
  }

  private JsonNode statusAt(String name) {
    return new JsonMapper().readTree(run("status --config ./" + name + ".toml --json").out());
  }

  private long versionAt(String name) {
    run("roster fetch ./seen --config ./" + name + ".toml").succeeds();
    return RosterFile.read(folder.resolve("seen")).roster().version();
  }

  private Run run(String line) {
    String[] arguments = line.split(" ", -1);
    for (int i = 0; i < arguments.length; i++) {
      if (arguments[i].startsWith("./")) {
        arguments[i] = folder.resolve(arguments[i]).toString();
      }
    }
    return Run.inThisProcess((Object[]) arguments);
  }
}
