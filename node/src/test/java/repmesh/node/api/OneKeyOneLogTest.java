package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.http.Served.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.node.config.KeyFile;
import repmesh.node.config.RosterFile;
import repmesh.node.crypto.Ed25519;
import repmesh.node.http.RawClient.Reply;
import repmesh.testing.Loopback;

/** A guest has one acknowledged entry. No roster hides it, or has its number given out again. */
final class OneKeyOneLogTest {
  private static final int GUEST = 4;
  private static final String FIRST = "198.51.100.0/24";
  private static final String SECOND =
      "[{'prefix':'203.0.113.0/24','stance':'attack','category':'scan','confidence':0.8}]";

  private final Ed25519 key = Ed25519.generate();

  @TempDir Path folder;
  private SmallMesh mesh;

  @BeforeEach
  void aGuestWrites() throws IOException {
    mesh = new SmallMesh(folder, GUEST);
    mesh.startAll();
    KeyFile.write(folder.resolve("key-" + GUEST), key);
    Reply invited =
        mesh.client(0).post("/v1/guests", "{'key':'%s','name':'shop'}".formatted(key.key()));
    mesh.start(GUEST, folder, Files.writeString(folder.resolve("invitation"), invited.body()));
    await("the guest can write", () -> isWritable(GUEST));
    mesh.say("attack", List.of(FIRST), GUEST);
  }

  @AfterEach
  void stop() {
    mesh.close();
  }

  @Test
  void aRosterThatSeatsAGuestsKeyIsRefused() {
    Reply reply = mesh.client(0).post("/v1/roster", RosterFile.format(withASeatForTheGuest()));

    assertThat(reply.status()).isEqualTo(409);
    assertThat(reply.body()).contains("give the seat a new key");
  }

  @Test
  void aRosterThatGetsInByItsFileNeitherHidesTheLogNorBeginsASecond() throws IOException {
    mesh.stop(GUEST);
    mesh.stop(1);
    RosterFile.write(folder.resolve("roster"), withASeatForTheGuest());
    mesh.start(1);
    mesh.start(GUEST, folder, null);
    await("it spreads", () -> mesh.client(0).read("/v1/status").get("roster_version").asInt() == 2);
    mesh.awaitFresh(GUEST);

    assertThat(mesh.client(GUEST).post("/v1/verdicts", SECOND).status()).isEqualTo(503);
    assertThat(isWritable(GUEST)).isFalse();
    assertThat(mesh.client(GUEST).get("/v1/status").body()).contains("has written another log");
    for (int node = 0; node <= GUEST; node++) {
      assertThat(prefixes(node, key.key().toString())).containsExactly(FIRST);
      assertThat(prefixes(node, "" + Reporter.FIRST_GUEST)).containsExactly(FIRST);
    }
    assertThat(prefixes(GUEST, key.key() + "?local=true")).containsExactly(FIRST);
  }

  @Test
  void theWitnessesHoldNoSecondLogOfAKeyThatHasLostItsDisk() throws IOException {
    mesh.stop(GUEST);
    mesh.stop(1);
    RosterFile.write(folder.resolve("roster"), withASeatForTheGuest());
    mesh.start(1);
    Path elsewhere = Files.createDirectory(folder.resolve("elsewhere"));
    KeyFile.write(elsewhere.resolve("key-" + (GUEST + 1)), key);
    mesh.start(GUEST + 1, elsewhere, null);
    mesh.awaitFresh(GUEST + 1);

    assertThat(mesh.client(GUEST + 1).post("/v1/verdicts", SECOND).status()).isEqualTo(503);
    assertThat(prefixes(0, key.key().toString())).containsExactly(FIRST);
  }

  @Test
  void theTailAloneShowsANodeThatItsKeyHasALog() throws IOException {
    mesh.close();
    RosterFile.write(folder.resolve("roster"), withASeatForTheGuest());
    Files.move(folder.resolve("data-" + GUEST), folder.resolve("lost"));
    mesh.start(GUEST, folder, null);

    assertThat(mesh.client(GUEST).get("/v1/status").body()).contains("has written another log");
  }

  @Test
  void aRetiredNodeDoesNotSayThatItTakesVerdicts() {
    await("it can write", () -> isWritable(1));
    SignedRoster next = mesh.sign(mesh.roster().retire("node-1"));

    assertThat(mesh.client(1).post("/v1/roster", RosterFile.format(next)).status()).isEqualTo(200);
    assertThat(isWritable(1)).isFalse();
  }

  private SignedRoster withASeatForTheGuest() {
    var applicant = new Roster.Applicant(key.key(), "shop-seat", "shops", Loopback.host(5) + ":1");
    return mesh.sign(mesh.roster().add(applicant, System.currentTimeMillis() + 3_600_000));
  }

  private boolean isWritable(int node) {
    return mesh.client(node).read("/v1/status").get("writable").asBoolean();
  }

  private List<String> prefixes(int node, String log) {
    return mesh.client(node).read("/v1/logs/" + log).findValuesAsString("prefix");
  }
}
