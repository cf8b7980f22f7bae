package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Mesh.addresses;
import static repmesh.cli.Mesh.names;
import static repmesh.cli.Mesh.soonAt;
import static repmesh.cli.Mesh.soonBlockedAt;
import static repmesh.cli.Mesh.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Layout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The operator's commands against six real nodes, of which two are a quorum. Verdicts live 10 s, so
 * that a block soon outlives them. The commands run in this process, which spares a JVM for each.
 */
class DailyCommandsIT {
  @RegisterExtension
  static final Mesh MESH =
      new Mesh(
          Layout.uneven(6, 3)
              .with("verdict_life_seconds", "10")
              .with("allowlist", "['203.0.113.0/25']"));

  @TempDir private Path folder;

  @Test
  void aBlockIsExplainedAndProvedAfterItsEvidenceHasExpiredAndAcrossARestartAndAWipe()
      throws IOException {
    String prefix = "198.51.100.0/24";
    at(1, "report %s --category scan --confidence 0.7", prefix).succeeds();
    at(2, "report %s --category ddos --confidence 0.8", prefix).succeeds();
    at(4, "report %s --category c2 --confidence 0.9", prefix).succeeds();
    soonAt(MESH.nodes(), node -> assertThat(support(node, prefix)).isEqualTo(0.4));
    JsonNode live = json(0, "why 198.51.100.7");
    assertThat(live.get("verdicts").findValuesAsString("category"))
        .containsExactly("scan", "ddos", "c2");

    within(Duration.ofSeconds(30)).until(() -> support(MESH.node(0), prefix) == 0);
    MESH.faults().kill(names(List.of(MESH.node(0), MESH.node(3))));
    MESH.faults().wipe(MESH.node(3).name());
    MESH.restart(MESH.nodes());
    MESH.faults().kill(names(List.of(MESH.node(1))));

    Path proof = folder.resolve("proof.json");
    for (int node : List.of(0, 3)) {
      JsonNode held = json(node, "why 198.51.100.7 --proof %s", proof);
      assertThat(held.get("state").asString()).isEqualTo("block");
      assertThat(held.get("support").asDouble()).isZero();
      assertThat(held.get("verdicts")).isEqualTo(live.get("verdicts"));
      assertThat(verify(proof).succeeds().out()).contains("40.0%", "which is a quorum");
    }
    assertThat(at(0, "why %s", prefix).succeeds().out())
        .contains("3 reporters", "40.0% support against a threshold of 21.0%", "expires")
        .containsPattern("sensor-2 +site-\\d +attack +ddos +0.80 +1.00 +13.3%");

    Path marked = Files.writeString(folder.resolve("marked"), "\uFEFF" + Files.readString(proof));
    Run.repmesh("verify", marked, "--roster", roster()).failsWith(1, "altered");
    Files.writeString(proof, Files.readString(proof).replace("0.7,", "0.9,"));
    Run.repmesh("verify", proof, "--roster", roster()).failsWith(1, "proof.json", "altered");
  }

  @Test
  void whatIsNotBlockedIsExplainedToo() {
    Path proof = folder.resolve("proof.json");
    at(1, "report 192.0.2.9 --confidence 0.96").succeeds();
    soonAt(MESH.nodes(), node -> assertThat(support(node, "192.0.2.9/32")).isPositive());
    assertThat(at(1, "why 192.0.2.9").out()).startsWith("Blocked at this node alone");
    assertThat(at(0, "why 192.0.2.9 --proof %s", proof).out())
        .startsWith("Not blocked: support is 16.0% from 1 site");
    assertThat(verify(proof).succeeds().out()).contains("no quorum");

    List.of(1, 2).forEach(node -> at(node, "report 203.0.113.0/24").succeeds());
    soonBlockedAt(MESH.nodes(), List.of("203.0.113.128/25"));
    assertThat(at(0, "why 203.0.113.7").out()).startsWith("Allowed by this node's allowlist");
    assertThat(at(0, "why 203.0.113.128/25").out()).startsWith("Blocked: 2 reporters");

    List.of(3, 4).forEach(node -> at(node, "report 203.0.113.0/24 --stance clear").succeeds());
    soonAt(MESH.nodes(), node -> assertThat(node.blocks()).doesNotContain("203.0.113.128/25"));
    assertThat(at(0, "why 203.0.113.200").out()).startsWith("Not blocked: a quorum has cleared");
  }

  @Test
  void aLongListIsReportedOnceAndReadBackAndItsBlocksAreListed() throws IOException {
    List<String> attackers = addresses(1, 1_800);
    Path list = Files.write(folder.resolve("list"), attackers);
    String report = "report --file %s --keep-private --category spam --idempotency-key once";
    JsonNode receipt = json(1, report, list);
    assertThat(json(1, report, list)).isEqualTo(receipt);
    assertThat(at(2, report, list).succeeds().err()).contains("1800/1800");
    at(4, report, list).succeeds();
    // A page has at most 1,000 of them, so only more pages make the proof longer.
    at(3, report + " --confidence 0.6", list).succeeds();
    soonBlockedAt(MESH.nodes(), attackers);

    Path proof = folder.resolve("proof.json");
    soonAt(List.of(MESH.node(0)), node -> assertThat(support(node, "10.1.0.5/32")).isEqualTo(0.5));
    at(0, "why 10.1.0.5 --proof %s", proof).succeeds();
    assertThat(Files.size(proof)).as("more than is sent at once").isGreaterThan(32 << 10);
    verify(proof).succeeds();

    JsonNode entries = json(0, "log sensor-1 --all --from %s", receipt.get("first_seq"));
    assertThat(entries.findValuesAsString("prefix")).isEqualTo(attackers);
    assertThat(at(1, "log --limit 1").out().lines())
        .hasSize(2)
        .last()
        .asString()
        .containsPattern("attack +spam +0.80 +" + attackers.getLast());
    assertThat(json(0, "blocks --within 10.1.0.0/16").findValuesAsString("prefix"))
        .containsExactlyInAnyOrderElementsOf(attackers);
    assertThat(at(0, "blocks --within 10.0.0.0/15").out()).contains("newest 50 of 1,800 blocks");
    assertThat(at(0, "blocks --within 10.1.0.5").out()).contains("10.1.0.5/32", "1 block.");
    assertThat(at(0, "why 10.1.0.0/16").out())
        .contains("Not blocked", "blocks; see repmesh blocks --within 10.1.0.0/16");
  }

  @Test
  void aReporterThatLostCredibilityIsListedFirstWithTheReason() throws IOException {
    Path list = Files.write(folder.resolve("list"), addresses(2, 40));
    at(5, "report --file %s --keep-private", list).succeeds();
    List.of(0, 1, 2)
        .forEach(node -> at(node, "confirm --outcome benign --file %s", list).succeeds());
    // A node counts the errors first. The weight follows once the debt is certified.
    within(Mesh.PROMISED)
        .until(
            () -> json(3, "reporters sensor-5"),
            row -> row.get("wrong_recently").asInt() == 40 && row.get("discredited").asBoolean());

    assertThat(at(3, "reporters").out().lines().skip(1).findFirst().orElseThrow())
        .containsPattern("^sensor-5 .* discredited .*wrong verdicts");
    assertThat(at(3, "reporters %s", MESH.node(5).id().substring(0, 8)).out())
        .containsPattern("it accused 10.2.0.\\d+/32, which a quorum confirmed as benign");
    assertThat(json(3, "reporters sensor-0").get("reason").isNull()).isTrue();
  }

  @Test
  void aPublishedListIsSentWithoutItsPrivateNetworks() throws IOException {
    Path list =
        Files.writeString(
            folder.resolve("drop"), "\uFEFF; A list\r\n198.50.0.0/15 ; REF1\r\n127.0.0.1\r\n");
    String report = "report --file %s --confidence 0.1";
    assertThat(at(3, report, list).succeeds().err()).contains("left out", "127.0.0.1/32");
    assertThat(json(3, report, list).get("count").asInt()).isEqualTo(2);
    assertThat(json(3, report + " --keep-private", list).get("count").asInt()).isEqualTo(3);
    assertThat(json(3, report + " --stance clear", list).get("count").asInt()).isEqualTo(3);
  }

  @Test
  void statusSaysHowTheNodeIs() {
    assertThat(json(2, "status").get("id").asString()).isEqualTo(MESH.node(2).id());
    assertThat(run("status --config %s", MESH.cluster().folder().config("sensor-2")).out())
        .containsPattern("node +sensor-2")
        .containsPattern("state +fresh");
  }

  @Test
  void eachMistakeGetsOneLineThatSaysWhatToDo() throws IOException {
    Path bad = Files.writeString(folder.resolve("bad"), "10.3.0.1 # fine\n\n10.3.0.1/8\n");
    var node = MESH.cluster().member("sensor-0");
    String peers = MESH.cluster().peerAddress("sensor-0");

    oneLine(at(0, "why 198.51.100.7/24"), 2, "host bits");
    oneLine(at(0, "why example.org"), 2, "not an IP address");
    oneLine(at(0, "why 10.3.0.1 --proof %s", folder.resolve("no/such")), 1, "cannot write");
    oneLine(at(0, "report 10.3.0.1 --confidence 80"), 2, "0 to 1");
    oneLine(at(0, "report --file %s", bad), 1, "line 3", "nothing was sent");
    oneLine(at(0, "report"), 2, "Give a prefix");
    oneLine(at(0, "confirm 10.3.0.1"), 2, "--outcome");
    oneLine(at(0, "log nobody"), 1, "`repmesh reporters`");
    oneLine(at(0, "blocks --limit 0"), 2, "--limit");
    oneLine(at(9, "status"), 1, "sensor-9");
    oneLine(run("block"), 2, "Did you mean");
    oneLine(run("status --api %s --token wrong", node.api()), 1, "token is wrong");
    oneLine(run("status --api %s --token x", peers), 2, "://HOST:PORT");
    oneLine(run("status --api http://%s --token x", peers), 1, "API's port");
    oneLine(run("status --config %s", bad.resolveSibling("none")), 1, "no such file");
    oneLine(verify(bad), 1, "is no proof");
    oneLine(run("verify %s --roster %s", bad, bad), 1, "bad");
    assertThat(support(MESH.node(0), "10.3.0.1/32")).isZero();

    MESH.faults().kill(List.of("sensor-0"));
    oneLine(at(0, "status"), 1, "is the node running?");
  }

  @Test
  void bashCompletesCommandsAndOptions() throws IOException {
    Path script = Files.writeString(folder.resolve("completion"), run("completion").out());
    String tab =
        """
        source %s
        tab() { COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); COMP_LINE="$*"; _complete_repmesh; echo "${COMPREPLY[@]}"; }
        tab repmesh wh
        tab repmesh why --pr
        tab repmesh report --category br
        """
            .formatted(script);

    Run bash = Run.finish(new ProcessBuilder("bash", "-c", tab).start());

    assertThat(bash.out().lines()).containsExactly("why", "--proof", "bruteforce");
  }

  private static void oneLine(Run run, int status, String... words) {
    run.failsWith(status, words);
    assertThat(run.err().lines()).hasSize(1);
    assertThat(run.out()).isEmpty();
  }

  private static double support(Api node, String prefix) {
    return node.prefix(prefix).required("support").asDouble();
  }

  private static Path roster() {
    return MESH.cluster().folder().roster();
  }

  private static Run verify(Path proof) {
    return run("verify %s --roster %s", proof, roster());
  }

  private static JsonNode json(int node, String line, Object... values) {
    return JsonMapper.shared().readTree(at(node, line + " --json", values).succeeds().out());
  }

  private static Run at(int node, String line, Object... values) {
    return run(line + " --cluster " + MESH.cluster().dir() + " --node sensor-" + node, values);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static Run run(String line, Object... values) {
    return Run.inThisProcess((Object[]) line.formatted(values).split(" ", -1));
  }
}
