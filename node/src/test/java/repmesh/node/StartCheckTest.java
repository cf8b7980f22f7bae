package repmesh.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.node.config.Config;
import repmesh.node.config.KeyFile;
import repmesh.node.config.RosterFile;
import repmesh.node.crypto.Ed25519;
import repmesh.testing.Loopback;

/** Each case is put to the check and to a real start, and both must say the same. */
@SuppressWarnings("NullAway.Init")
final class StartCheckTest {
  private final Ed25519 enrolmentKey = Ed25519.generate();
  private final List<Ed25519> keys =
      IntStream.range(0, 4).mapToObj(_ -> Ed25519.generate()).toList();
  private final Roster founding = roster("test");

  @TempDir Path folder;

  private String peersListen = Loopback.host(1) + ":17300";
  private String apiListen = Loopback.host(1) + ":17400";

  @BeforeEach
  void writeTheFilesOfTheFirstSeat() {
    useKey(keys.getFirst());
    useRoster(founding);
  }

  @Test
  void goodFilesPassAndNothingIsWrittenOrTakenFromANodeThatRuns() throws IOException {
    StartCheck.run(config());
    assertThat(folder.resolve("data")).doesNotExist();

    try (var _ = Node.start(config())) {
      StartCheck.run(config());
    }
  }

  @Test
  void aHeapThatIsTooSmallForTheRoster() {
    useRoster(founding.set(Map.of(EvidenceBudget.SETTING, List.of("1000000"))));

    assertBothRefuse("MiB for evidence");
  }

  @Test
  void aKeyWithNoSeatAndNoInvitation() {
    useKey(Ed25519.generate());

    assertBothRefuse("no seat in the roster");
  }

  @Test
  void theKeyOfAnotherSeat() {
    useKey(keys.get(1));

    assertBothRefuse("holds the key of node-1");
  }

  @Test
  void aRetiredKey() {
    useRoster(founding.retire("node-0"));

    assertBothRefuse("is retired");
  }

  @Test
  void aSeatThatOnlyTheRosterInTheDataFolderHasPasses() throws IOException {
    Ed25519 next = Ed25519.generate();
    useKey(next);
    useRoster(founding.rotate("node-0", next.key()));
    Node.start(config()).close();
    useRoster(founding);

    StartCheck.run(config());
    Node.start(config()).close();

    useKey(keys.getFirst());
    assertBothRefuse("is retired");
  }

  @Test
  void theDataFolderOfAnotherMesh() throws IOException {
    Node.start(config()).close();
    useRoster(roster("another"));

    assertBothRefuse("another mesh");
  }

  @Test
  void aDataFolderOfAnotherFormat() throws IOException {
    Files.createDirectories(folder.resolve("data/store-v1-0123456789abcdef"));

    assertBothRefuse("disk format 1");
  }

  @Test
  void aDataFolderThatIsAFile() throws IOException {
    Files.writeString(folder.resolve("data"), "");

    assertBothRefuse("as the data folder");
  }

  @Test
  void aBrokenAllowlist() throws IOException {
    Files.createDirectories(folder.resolve("data"));
    Files.writeString(folder.resolve("data/allowlist.txt"), "10.0.0.0/8\npartner\n");

    assertBothRefuse("line 2");
  }

  @Test
  void anAddressThatThisMachineLacks() {
    peersListen = "192.0.2.1:17300";

    assertBothRefuse("peers.listen");
  }

  @Test
  void onePortForPeersAndTheApi() {
    apiListen = peersListen;

    assertBothRefuse("listen on " + peersListen);
  }

  private void assertBothRefuse(String words) {
    assertThatThrownBy(() -> StartCheck.run(config())).hasMessageContaining(words);
    assertThatThrownBy(() -> Node.start(config()).close()).hasMessageContaining(words);
  }

  private Config config() throws IOException {
    String toml =
        """
        key_file = "key"
        roster_file = "roster"
        data_dir = "data"
        peers.listen = "%s"
        api.listen = "%s"
        api.tokens = ["0123456789abcdef0123456789abcdef"]
        """
            .formatted(peersListen, apiListen);
    return Config.load(Files.writeString(folder.resolve("node.toml"), toml));
  }

  private void useKey(Ed25519 key) {
    KeyFile.write(replaced("key"), key);
  }

  private void useRoster(Roster roster) {
    RosterFile.write(replaced("roster"), SignedRoster.unsigned(roster).signedBy(enrolmentKey));
  }

  private Path replaced(String name) {
    var _ = folder.resolve(name).toFile().delete();
    return folder.resolve(name);
  }

  private Roster roster(String mesh) {
    return Roster.found(
        new Charter(mesh, List.of(enrolmentKey.key()), 1),
        IntStream.range(0, keys.size())
            .mapToObj(i ->
                new Roster.Applicant(
                    keys.get(i).key(), "node-" + i, "site", Loopback.host(i + 1) + ":17300"))
            .toList());
  }
}
