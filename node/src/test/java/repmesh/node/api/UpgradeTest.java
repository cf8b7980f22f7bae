package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.ByteReader;
import repmesh.core.legacy.LegacyNews;
import repmesh.core.legacy.LegacyPage;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Roster;
import repmesh.node.config.KeyFile;
import repmesh.node.config.RosterFile;
import repmesh.node.config.SideFile;
import repmesh.node.crypto.Ed25519;
import repmesh.node.http.Served;
import repmesh.node.proof.ProofCheck;
import repmesh.node.proof.ProofFile;
import repmesh.node.store.Archive;
import repmesh.node.store.ArchivedLog;
import repmesh.node.store.DataFolder;
import tools.jackson.databind.JsonNode;

/**
 * Opens what the commits 237feffb, 651dea09, 33831a28, 32a8cf83, 44783acd and f155936a wrote, as
 * disk versions 6 to 10. {@code scripts/upgrade} made the folders, and its constants name the
 * prefixes.
 */
class UpgradeTest {
  private static final String BLOCKED = "203.0.10.0/24";
  private static final String LIFTED = "203.0.12.0/24";
  private static final String ALLOWED = "203.0.14.0/24";
  private static final int ALLOWING = 2;
  private static final int WIPED = 3;
  private static final int GONE = 4;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "6, false",
    "7, true",
    "8, false",
    "9-32a8cf83, false",
    "9-44783acd, true",
    "10, false"
  })
  void aMeshGoesOnThoughOneNodeIsWipedOneIsGoneAndSomeCrashMeanwhile(
      String version, boolean mergesHeads) throws IOException {
    JsonNode expected = RecordedMesh.unpack("disk-" + version, folder);
    try (var mesh = new RecordedMesh(folder, expected.get("stopped").asDouble())) {
      mesh.wipe(WIPED);
      if (mergesHeads) {
        mesh.mergeHeads(List.of(0, 1, 2, 5, 6, 7));
      }
      mesh.crashInTheUpgrade(0, true);
      mesh.crashInTheUpgrade(1, false);
      List<Integer> live =
          IntStream.range(0, RecordedMesh.NODES).filter(it -> it != GONE).boxed().toList();
      for (int node : live) {
        mesh.start(node);
      }
      for (int node : live) {
        CheckedClient client = mesh.client(node);
        Served.await(
            "node " + node + " is repaired",
            () -> {
              assertThat(mesh.data(0).resolve("blocklist.txt"))
                  .content()
                  .contains(BLOCKED)
                  .doesNotContain(LIFTED);
              return client.read("/v1/status").get("repaired").asBoolean();
            });
        checkBlocks(client, expected, node == ALLOWING);
        checkWeights(client, expected.get("weights"));
      }
      for (int author = 0; author < RecordedMesh.NODES; author++) {

        boolean writes =
            author != GONE
                && author
                    != (expected.get("forker").isNull() ? -1 : expected.get("forker").asInt());
        if (writes && version.equals("6")) {
          // It had no last seal, so the wiped seat cannot say where a log ends, nor can the absent
          // one.
          mesh.client(author).post("/v1/recovery", "{'disk_is_current':'" + mesh.id(author) + "'}");
        }
        checkLog(mesh, author, expected.get("requests"), writes);
      }
    }
    if (List.of("6", "7", "8").contains(version)) {
      // The verdicts of those count toward no new block.
      return;
    }
    Path keyFile = folder.resolve("nodes/sensor-0/node.key");
    assertThat(DataFolder.readValues(SideFile.historyFolder(keyFile, KeyFile.read(keyFile).key())))
        .containsKey("evidence-shares");
  }

  @ParameterizedTest
  @FieldSource("repmesh.node.api.RecordedMesh#RELEASES")
  void proofsVerify(String version) throws IOException {
    RecordedMesh.unpack("disk-" + version, folder);
    for (String name : List.of("proof.json", "proof-v6.json")) {
      ProofFile proof = ProofFile.parse(Files.readString(folder.resolve(name)));
      assertThat(new ProofCheck(roster(), Ed25519.verifier(), 60_000).check(proof).quorum())
          .isTrue();
      if (version.startsWith("9")) {
        continue;
      }
      // No verdict of these was held back, so the news tells what the entries do.
      Prefix prefix = Prefix.parse(proof.content().get("prefix").asString());
      assertThat(proof.content().get("verdicts").findValues("page"))
          .isNotEmpty()
          .allSatisfy(page ->
              assertThat(
                      LegacyNews.in(
                          ByteReader.decode(page.binaryValue(), LegacyPage::read), prefix))
                  .containsExactly(new LegacyNews(Kind.ATTACK, 100, 0)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8})
  void archivesAreRead(int version) throws IOException {
    JsonNode requests = RecordedMesh.unpack("archive-" + version, folder);
    // The recording has only the start of its volume, which is whole as one that is not full yet.
    try (var files = Files.walk(folder)) {
      Path volume = files.filter(it -> it.endsWith("1.full")).findAny().orElseThrow();
      Files.move(volume, volume.resolveSibling("1.part"));
    }
    var log = new ArrayList<String>();
    readArchive(log);
    assertThat(requests)
        .isNotEmpty()
        .allSatisfy(request -> checkLogged(log, request, request.get("first_seq").asInt()));
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8})
  void oneThatIsCutShortGivesWhatItHasAndThenAnError(int version) throws IOException {
    JsonNode requests = RecordedMesh.unpack("archive-" + version, folder);
    var log = new ArrayList<String>();
    assertThatThrownBy(() -> readArchive(log)).hasMessageContaining("1.full is damaged");
    assertThat(requests)
        .isNotEmpty()
        .allSatisfy(request -> checkLogged(log, request, request.get("first_seq").asInt()));
  }

  private void readArchive(List<String> log) throws IOException {
    new ArchivedLog(
            Archive.open(folder.resolve("archive")), 0, new Directory(roster()), Ed25519.verifier())
        .read(1, Long.MAX_VALUE, (entry, _) -> log.add(entry.prefix().toString()), log::add);
  }

  private Roster roster() {
    return RosterFile.read(folder.resolve("roster.json")).roster();
  }

  private static void checkBlocks(CheckedClient client, JsonNode expected, boolean allows) {
    var ends = new TreeMap<String, Double>();
    client
        .read("/v1/blocks")
        .get("blocks")
        .forEach(it ->
            ends.put(
                it.get("prefix").asString(),
                Instant.parse(it.get("until").asString()).toEpochMilli() / 1e3));
    JsonNode before = expected.get("blocks").get(allows ? ALLOWING : 0);
    assertThat(ends).containsKey(BLOCKED).containsOnlyKeys(before.propertyNames());
    ends.forEach(
        (prefix, end) -> assertThat(end).isCloseTo(before.get(prefix).asDouble(), within(5.0)));
    assertThat(client.read("/v1/prefixes/" + ALLOWED).get("state").asString())
        .isEqualTo(allows ? "allowed" : "block");
  }

  /** The record of a guest that has not forked lasts through no restart. */
  private static void checkWeights(CheckedClient client, JsonNode expected) {
    Served.await(
        "the weights are as they were",
        () ->
            client
                .read("/v1/reporters")
                .get("reporters")
                .valueStream()
                .allMatch(it -> {
                  double before = expected.get(it.get("id").asString()).asDouble();
                  return Math.abs(it.get("credibility").asDouble() - before) < 0.01
                      || (before > 0 && it.get("probation").asBoolean());
                }));
  }

  private static void checkLog(RecordedMesh mesh, int author, JsonNode all, boolean writes) {
    List<JsonNode> requests =
        all.valueStream()
            .filter(it -> it.get("node").asInt() == author && it.has("first_seq"))
            .toList();
    if (writes) {
      CheckedClient client = mesh.client(author);
      Served.await(
          "node " + author + " writes",
          () -> client.read("/v1/status").get("writable").asBoolean());
    }
    List<String> log =
        mesh.client(WIPED).read("/v1/logs/" + mesh.id(author)).findValuesAsString("prefix");
    assertThat(requests)
        .isNotEmpty()
        .allSatisfy(it -> checkLogged(log, it, it.get("first_seq").asInt()));
    if (writes) {
      for (JsonNode request : List.of(requests.getFirst(), requests.getLast())) {
        assertThat(post(mesh.client(author), request, request.get("key").asString()))
            .isEqualTo(request.get("first_seq").asInt());
      }
      assertThat(post(mesh.client(author), requests.getFirst(), "new")).isEqualTo(log.size() + 1);
    }
  }

  private static void checkLogged(List<String> log, JsonNode request, int firstSeq) {
    List<String> prefixes = request.get("prefixes").valueStream().map(JsonNode::asString).toList();
    assertThat(log.stream().skip(firstSeq - 1L).limit(prefixes.size()))
        .containsExactlyElementsOf(prefixes);
  }

  private static int post(CheckedClient client, JsonNode request, String key) {
    String body =
        request
            .get("prefixes")
            .valueStream()
            .map("{'prefix':%s,'stance':'attack','category':'scan','confidence':0.1}"::formatted)
            .toList()
            .toString();
    var reply = client.post("/v1/verdicts", body, "Idempotency-Key: " + key);
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    return reply.json().get("first_seq").asInt();
  }
}
