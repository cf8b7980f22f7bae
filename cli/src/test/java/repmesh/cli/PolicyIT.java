package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Mesh.names;
import static repmesh.cli.Mesh.nowAt;
import static repmesh.cli.Mesh.soonAt;
import static repmesh.cli.Mesh.soonBlockedAt;
import static repmesh.cli.Mesh.within;
import static repmesh.cli.Run.inThisProcess;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Layout;

/** The steps of docs/policy.md, through the real commands. */
class PolicyIT {
  @RegisterExtension
  static final Mesh MESH = new Mesh(Layout.uneven(6, 3).with("enforce.list.mode", "enforce"));

  @TempDir Path folder;

  @Test
  void oneKeyFreesACustomerAlsoAtNodesThatWereDownOrWiped() {
    String blocked = "198.51.100.0/24";
    String customer = "198.51.100.0/25";
    List<Api> away = MESH.nodes().subList(0, 2);
    MESH.nodes().subList(2, 4).forEach(node -> node.attack(List.of(blocked), 0.7));
    soonBlockedAt(MESH.nodes(), List.of(blocked));
    MESH.faults().kill(names(away));
    MESH.faults().wipe(away.getFirst().name());

    atCluster(
            "policy",
            "allow",
            customer,
            "--for",
            "2h",
            "--note",
            "\"ticket\" <7>",
            "--with",
            key("on-call"))
        .succeeds();
    nowAt(MESH.nodesBut(away), node -> assertThat(node.state(customer)).isEqualTo("allowed"));
    MESH.restart(away);

    nowAt(away, node -> assertThat(node.blocks()).containsExactly("198.51.100.128/25"));
    soonAt(
        MESH.nodes(),
        node ->
            assertThat(listOf(node))
                .content()
                .contains("198.51.100.128/25")
                .doesNotContain(blocked));
    assertThat(atCluster("why", "198.51.100.7").succeeds().out())
        .contains("although the mesh blocks", "The key on-call allowed " + customer);
    assertThat(MESH.node(0).get("/v1/policy").body().findValuesAsString("note"))
        .contains("\"ticket\" <7>");

    atCluster("policy", "remove", customer, "--with", key("on-call")).succeeds();
    soonBlockedAt(MESH.nodes(), List.of(blocked));
  }

  @Test
  void aFileOfOutcomesSinksALiarAndWhatJudgesNothingIsNamed() throws IOException {
    List<String> smeared =
        IntStream.rangeClosed(1, 60).mapToObj(n -> "192.0.2." + n + "/32").toList();
    Api liar = MESH.node(4);
    liar.attack(smeared, 0.5);
    Path file = Files.write(folder.resolve("benign.txt"), smeared);
    assertThat(atCluster("confirm", "192.0.2.99", "--outcome", "attack").succeeds().out())
        .contains("judged nothing");

    atCluster(
            "policy",
            "outcome",
            "--file",
            file,
            "--outcome",
            "benign",
            "--from",
            "32d",
            "--to",
            "1h")
        .failsWith(1, "30 whole days");
    atCluster(
            "policy",
            "outcome",
            "--file",
            file,
            "--outcome",
            "benign",
            "--from",
            "1h",
            "--to",
            Instant.now())
        .succeeds();

    within(Duration.ofMinutes(3))
        .until(() ->
            MESH.nodes().stream()
                .allMatch(node ->
                    node.reporters()
                        .valueStream()
                        .anyMatch(it ->
                            it.path("id").asString().equals(liar.id())
                                && it.path("credibility").asDouble() < 0.1)));
    assertThat(atCluster("policy", "outcomes").succeeds().out())
        .containsPattern("192.0.2.60/32 +benign .* 1 +0 .*operator-");
  }

  @Test
  void twoPeopleSignADenyThatCannotBeEditedOrReplayed() throws IOException {
    String denied = "203.0.113.0/24";
    Path draft = folder.resolve("deny.json");
    atCluster(
            "policy",
            "deny",
            denied,
            "--note",
            "case 9",
            "--with",
            key("operator-2"),
            "--draft",
            draft)
        .succeeds();
    atCluster("policy", "publish", draft).failsWith(1, "has 1 and needs 2");
    Path edited =
        Files.writeString(
            folder.resolve("edited.json"),
            Files.readString(draft).replace("203.0.113", "203.0.114"));
    inThisProcess("policy", "sign", edited, "--with", key("operator-1")).failsWith(1, "edited");
    assertThat(inThisProcess("policy", "sign", draft, "--with", key("operator-1")).succeeds().out())
        .contains("deny", denied, "case 9");

    atCluster("policy", "publish", draft).succeeds();
    soonAt(MESH.nodes(), node -> assertThat(listOf(node)).content().contains(denied));
    nowAt(MESH.nodes(), node -> assertThat(node.state(denied)).isEqualTo("denied"));
    assertThat(MESH.node(0).blocks()).doesNotContain(denied);
    assertThat(atCluster("policy", "list").succeeds().out())
        .contains(denied, "operator-2,operator-1", "case 9");
    assertThat(atCluster("blocks").succeeds().out()).contains("Denied by the policy", denied);
    assertThat(atCluster("why", "203.0.113.5").succeeds().out())
        .contains("Denied by the policy", "case 9");

    atCluster("policy", "remove", denied).succeeds();
    atCluster("policy", "publish", draft).failsWith(1, "has replaced it");
    soonAt(MESH.nodes(), node -> assertThat(listOf(node)).content().doesNotContain(denied));
  }

  @Test
  void aRenewalKeepsAnOnCallAllowAndADenyThatEndsItSaysSo() {
    String customer = "45.1.1.0/24";
    atCluster("policy", "deny", customer).succeeds();
    atCluster("policy", "allow", customer, "--with", key("on-call")).succeeds();

    atCluster("policy", "renew").succeeds();
    assertThat(MESH.node(0).state(customer)).isEqualTo("allowed");

    assertThat(atCluster("policy", "deny", customer).succeeds().out())
        .contains("It has ended the allow of 45.1.1.0/24 by on-call for good.");
    atCluster("policy", "remove", customer).succeeds();
  }

  @Test
  void aDenyCannotCutOffASeat() {
    String address = MESH.node(0).get("/v1/roster").body().findValuesAsString("address").getFirst();
    String network = address.replaceAll("\\d+:\\d+$", "0/24");

    atCluster("policy", "deny", network).failsWith(1, "would cut off the seat");
    assertThat(MESH.node(0).state(network)).isEqualTo("none");
  }

  @Test
  void aSensorSparesThePolicysPartners() throws IOException {
    atCluster("policy", "allow", "12.9.0.0/16").succeeds();
    String guesses = "%d,%s,192.0.2.5,22,completed,14,1900,2400\n";
    long now = System.currentTimeMillis();
    Path log =
        Files.writeString(
            folder.resolve("flows.csv"),
            (guesses.formatted(now, "12.9.1.7") + guesses.formatted(now, "12.8.1.7")).repeat(18));

    Run.repmesh(
            "sense",
            "--cluster",
            MESH.cluster().dir(),
            "--format",
            "flows",
            log,
            "--state",
            folder.resolve("state"),
            "--node",
            "sensor-5")
        .succeeds();

    Api node = MESH.node(5);
    assertThat(Mesh.prefixes(node.log(node.id(), false))).containsExactly("12.8.1.0/24");
  }

  @Test
  void entriesOutlastAChangeOfKeysOnceTheyAreRenewed() {
    Path dave = folder.resolve("dave.key");
    String id = inThisProcess("key", "new", dave).succeeds().out().strip();
    atCluster("roster", "publish", signedRoster("policy", "--key", "dave=" + id)).succeeds();
    atCluster("policy", "deny", "2001:db8::/48", "--with", dave, "--with", key("operator-0"))
        .succeeds();

    Path without = signedRoster("policy", "--remove", "dave");
    atCluster("roster", "publish", without).failsWith(1, "would void", "policy renew");
    atCluster("policy", "renew", "--except-signed-by", "dave").succeeds();
    atCluster("roster", "publish", without).failsWith(1, "would void");
    atCluster("policy", "renew").succeeds();
    atCluster("roster", "publish", without).succeeds();

    atCluster("policy", "allow", "2001:db8::/48", "--with", dave).failsWith(1, "not one of");
    nowAt(MESH.nodes(), node -> assertThat(node.state("2001:db8::/48")).isEqualTo("denied"));
  }

  @Test
  void theThresholdIsTheRostersAndANodeThatDiffersSaysSo() {
    List<Api> odd = List.of(MESH.node(4));
    MESH.cluster().configure("sensor-4", List.of("threshold=0.4"));
    atCluster("roster", "publish", signedRoster("set", "threshold=0.22")).succeeds();
    soonAt(
        MESH.nodes(),
        node ->
            assertThat(node.get("/readyz").body().toString())
                .contains("threshold=0.22", "restart"));

    MESH.faults().kill(names(MESH.nodes()));
    MESH.restart(MESH.nodes());

    nowAt(
        MESH.nodes(),
        node ->
            assertThat(node.get("/v1/status").body().required("threshold").asDouble())
                .isEqualTo(0.22));
    nowAt(
        odd,
        node ->
            assertThat(node.get("/v1/status").body().toString())
                .contains("threshold=0.4, which is ignored")
                .doesNotContain("restart it"));
  }

  @Test
  void aMistakeGetsOneLineThatSaysWhatToDo() {
    Path onCall = key("on-call");
    atCluster("policy", "deny", "10.1.0.0/24", "--with", onCall)
        .failsWith(2, "One key alone", "--draft");
    atCluster("policy", "allow", "10.1.0.0/24", "--for", "2d", "--with", onCall)
        .failsWith(2, "more than a day");
    atCluster("policy", "allow", "10.0.0.0/8", "--with", onCall).failsWith(1, "wider");
    atCluster("policy", "allow", "10.1.0.0/24", "--for", "soon").failsWith(2, "no duration");
    atCluster("policy", "remove", "10.1.0.0/24").failsWith(1, "no entry");
  }

  private Path signedRoster(String verb, Object... options) {
    Path file = folder.resolve("roster.json");
    atCluster("roster", "fetch", file).succeeds();
    inThisProcess(Stream.concat(Stream.of("roster", verb, file), Stream.of(options)).toArray())
        .succeeds();
    for (int i = 0; i < 2; i++) {
      inThisProcess("roster", "sign", file, "--with", MESH.cluster().folder().enrolmentKey(i))
          .succeeds();
    }
    return file;
  }

  private static Run atCluster(Object... words) {
    return inThisProcess(
        Stream.concat(Stream.of(words), Stream.of("--cluster", MESH.cluster().dir())).toArray());
  }

  private static Path key(String name) {
    return MESH.cluster().folder().policyKey(name);
  }

  private static Path listOf(Api node) {
    return MESH.cluster().member(node.name()).data().resolve("blocklist.txt");
  }
}
