package repmesh.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.node.http.Served.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Signatures;
import repmesh.core.log.Page;
import repmesh.core.log.SignedHead;
import repmesh.core.roster.Domain;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Signer;
import repmesh.node.config.KeyFile;
import repmesh.node.config.RosterFile;
import repmesh.node.config.RosterRules;
import repmesh.node.crypto.Ed25519;
import repmesh.node.http.RawClient;
import repmesh.node.proof.ProofCheck;
import repmesh.node.proof.ProofFile;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Six nodes, of which 1 and 2 have blocked a prefix. Node 0 proves it, and then tries to lie. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class WhyTest {
  private static final int SEATS = 6;
  private static final String PREFIX = "198.51.100.0/24";

  private SmallMesh mesh;
  private Signer maker;
  private String proof;

  @BeforeAll
  void block(@TempDir Path folder) throws IOException {
    mesh = new SmallMesh(folder, SEATS);
    for (int seat = 0; seat < SEATS; seat++) {
      mesh.start(seat);
    }
    IntStream.range(0, SEATS).forEach(mesh::awaitFresh);
    String verdict = "[{'prefix':'%s','stance':'attack','category':'%s','confidence':%s}]";
    mesh.client(1).post("/v1/verdicts", verdict.formatted(PREFIX, "scan", 0.7));
    mesh.client(2).post("/v1/verdicts", verdict.formatted(PREFIX, "ddos", 0.8));
    await("a block", () -> !mesh.client(0).read("/v1/blocks").get("blocks").isEmpty());
    maker = KeyFile.read(folder.resolve("key-0"));
    proof = why("198.51.100.7?proof=true").body();
  }

  @AfterAll
  void stopMesh() {
    mesh.close();
  }

  @Test
  void anAddressIsExplainedByWhoAccusedItsPrefix() {
    JsonNode why = why("198.51.100.7").json();

    assertThat(why.get("prefix").asString()).isEqualTo(PREFIX);
    assertThat(why.get("summary").asString()).contains("2 reporters at 2 sites", "25.0%");
    assertThat(why.get("verdicts").findValuesAsString("category")).containsExactly("scan", "ddos");
    assertThat(why.findValues("page")).isEmpty();
    assertThat(why.get("partial").asBoolean()).isFalse();
    assertThat(why("198.51.100.7?exact=true").json().get("state").asString()).isEqualTo("none");
    assertThat(mesh.client(0).get("/v1/why/198.51.100.7/24").status()).isEqualTo(400);
  }

  @Test
  void aBlockIsSaidToBeCertified() {
    JsonNode why = why("198.51.100.7").json();

    assertThat(why.required("certified").asBoolean()).isTrue();
    assertThat(why.get("summary").asString()).endsWith("The block is certified.");
    assertThat(why("192.0.2.1").json().has("certified")).isFalse();
  }

  @Test
  void aProofShowsTheQuorum() {
    assertThat(check(proof))
        .matches(shown -> shown.quorum() && shown.claimsBlock() && shown.accusers() == 2);
    assertThat(check(signedAgain(_ -> {}))).isEqualTo(check(proof));
  }

  @Test
  void noCharacterOfAProofCanBeChangedDroppedOrAdded() {
    for (int i = 0; i < proof.length(); i++) {
      String before = proof.substring(0, i);
      char was = proof.charAt(i);
      String after = proof.substring(i + 1);
      assertRefused(before + (char) (was ^ 1) + after, "");
      assertRefused(before + (char) (was ^ 32) + after, "");
      assertRefused(before + after, "");
      assertRefused(before + " " + was + after, "");
    }
  }

  @Test
  void aLyingMakerCannotPutWordsInAReportersMouth() {
    assertRefused(signedAgain(why -> verdict(why).put("confidence", 1.0)), "does not hold");
    assertRefused(signedAgain(why -> verdict(why).put("stance", "clear")), "does not hold");
    assertRefused(signedAgain(why -> verdict(why).put("category", "c2")), "does not hold");
    assertRefused(signedAgain(why -> verdict(why).put("at", "2020-01-01T00:00:00Z")), "not hold");
    assertRefused(signedAgain(why -> why.put("prefix", "192.0.2.0/24")), "does not hold");
    assertRefused(signedAgain(why -> verdict(why).put("site", "elsewhere")), "name or site");
    assertRefused(signedAgain(why -> why.withArray("verdicts").add(verdict(why))), "twice");
    assertRefused(signedAgain(why -> verdict(why).put("page", "AAAA")), "malformed");
    assertRefused(
        signedAgain(why ->
            verdict(why)
                .put(
                    "page",
                    signedBy(maker, mesh.roster(), verdict(why).get("page").binaryValue()))),
        "forged");
    assertRefused(
        signedAgain(
            why -> verdict(why).put("id", mesh.id(3)).put("name", "node-3").put("site", "site-3")),
        "forged");
  }

  @Test
  void aLyingMakerCannotMakeUpAStateOrWhatWasAsked() {
    assertRefused(signedAgain(why -> why.put("asked", "192.0.2.1/32")), "which is false");
    assertRefused(
        signedAgain(why -> why.put("state", "BLOCK").putNull("until").putArray("verdicts")),
        "never does");
    assertRefused(
        signedAgain(why -> verdict(why).put("category", "\nBlocked").remove("page")), "never does");
  }

  @Test
  void aProofPassesForNoOtherFormat() {
    assertRefused(signedAgain(why -> why.withObject("proof").put("format", 1)), "malformed");
    assertRefused(signedAgain(why -> why.withObject("proof").put("format", 3)), "newer repmesh");
  }

  @Test
  void aProofMustReachTheRostersThreshold() {
    Roster stricter =
        RosterRules.set(mesh.roster(), List.of(RosterRules.NAMES.getFirst() + "=0.6"));

    assertThat(check(proof, stricter, Rules.DEFAULT.lifeMillis()).quorum()).isFalse();
  }

  @Test
  void aLyingMakerCannotMakeAQuorumOfLess() {
    assertThat(check(signedAgain(why -> verdict(why).remove("page"))))
        .matches(shown -> !shown.quorum() && shown.uncounted() == 1);
    assertThat(
            check(
                signedAgain(why ->
                    why.put("threshold", 0.05).put("seats", 2).withArray("verdicts").remove(0))))
        .matches(shown -> !shown.quorum() && shown.claimsBlock());
  }

  @Test
  void verdictsThatWereNeverAliveTogetherOrComeFromARetiredKeyMakeNoQuorum() {
    Roster rotated = mesh.roster().rotate("node-1", Ed25519.generate().key());

    assertThat(check(proof, rotated, Rules.DEFAULT.lifeMillis()).quorum()).isFalse();
    assertThat(check(proof, mesh.roster(), 0).quorum()).isFalse();
  }

  @Test
  void aLyingMakerCannotBringARosterOfItsOwn() {
    Roster fewer = mesh.roster().retire("node-5");
    var check = new ProofCheck(fewer.retire("node-4"), Ed25519.verifier(), 600_000);
    Function<SignedRoster, ProofFile> holding =
        roster ->
            ProofFile.parse(
                signedAgain(why ->
                    why.withObject("proof").put("former_roster", RosterFile.format(roster))));

    assertThat(check.former(holding.apply(mesh.sign(fewer)))).isPresent();
    assertThatThrownBy(() -> check.former(holding.apply(SignedRoster.unsigned(fewer))))
        .hasMessageContaining("not a signed, earlier version");
  }

  @Test
  void aProofWhoseLineEndingWasChangedIsToldSo() {
    assertRefused(proof.strip(), "line ending");
    assertRefused(proof.strip() + "\r\n", "line ending");
  }

  private RawClient.Reply why(String target) {
    RawClient.Reply reply;
    do {
      reply = mesh.client(0).get("/v1/why/" + target);
    } while (!reply.json().requiredAt("/search/done").asBoolean());
    return reply;
  }

  private static ObjectNode verdict(ObjectNode why) {
    return (ObjectNode) why.requiredAt("/verdicts/0");
  }

  private static byte[] signedBy(Signer forger, Roster roster, byte[] genuine) {
    Page page = ByteReader.decode(genuine, Page::read);
    var signatures = new Signatures(roster.meshId(), forger, Ed25519.verifier());
    SignedHead forged =
        SignedHead.sign(
            signatures,
            page.reporter(),
            page.stampMillis(),
            page.head(),
            page.signed().sectionsHash());
    return ByteWriter.encode(new Page(page.header(), page.content(), forged)::write);
  }

  private String signedAgain(Consumer<ObjectNode> lie) {
    var why = (ObjectNode) JsonMapper.shared().readTree(proof);
    why.remove("signature");
    lie.accept(why);
    String signed = why.toString().replaceFirst("}$", "");
    Hash hash = Hash.of(signed.getBytes(UTF_8));
    byte[] signature = maker.sign(Domain.PROOF.message(mesh.roster().meshId(), hash::write));
    return signed + new String(ProofFile.ending(signature), UTF_8);
  }

  private void assertRefused(String text, String words) {
    assertThatThrownBy(() -> check(text), "%s", text)
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(words);
  }

  private ProofCheck.Shown check(String text) {
    return check(text, mesh.roster(), Rules.DEFAULT.lifeMillis());
  }

  private static ProofCheck.Shown check(String text, Roster roster, long lifeMillis) {
    return new ProofCheck(roster, Ed25519.verifier(), lifeMillis).check(ProofFile.parse(text));
  }
}
