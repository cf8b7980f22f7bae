package repmesh.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Roster.Applicant;
import repmesh.core.roster.SignedRoster;
import repmesh.node.crypto.Ed25519;

/** The key, roster and invitation files. */
class FilesTest {
  private final Ed25519 key = Ed25519.generate();
  private final SignedRoster roster =
      SignedRoster.unsigned(
              Roster.found(
                      new Charter("a \"mesh\"", List.of(key.key()), 1),
                      Stream.of("a", "b", "c").map(FilesTest::applicant).toList())
                  .add(applicant("d"), 1_700_000_000_000L)
                  .rotate("d", key.key()))
          .signedBy(key);

  @TempDir Path folder;

  @Test
  void aKeyIsKeptFromOtherUsersAndNeverOverwritten() throws IOException {
    Path file = folder.resolve("node.key");
    KeyFile.write(file, key);

    assertThatThrownBy(() -> KeyFile.write(file, Ed25519.generate()))
        .hasMessageContaining("exists already");
    assertThat(KeyFile.read(file).key()).isEqualTo(key.key());
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    assertThatThrownBy(() -> KeyFile.read(file)).hasMessageContaining("chmod 600");
  }

  @Test
  void aMissingOrForeignKeyFileIsNamed() {
    Path file = folder.resolve("node.key");
    assertThatThrownBy(() -> KeyFile.read(file)).hasMessageContaining(file + ": no such file");
    TextFile.createSecret("key", file, "ssh-ed25519 AAAA");
    assertThatThrownBy(() -> KeyFile.read(file)).hasMessageContaining(file + ": not an Ed25519");
  }

  @Test
  void aRosterSurvivesItsFileBitForBit() {
    Path file = folder.resolve("roster.json");
    RosterFile.write(file, roster);

    assertThat(ByteWriter.encode(RosterFile.read(file)::write))
        .isEqualTo(ByteWriter.encode(roster::write));
  }

  @Test
  void aFaultInARosterIsNamedByItsPlace() {
    String json = RosterFile.format(roster);
    assertThatThrownBy(() -> RosterFile.parse(json.replace("b.example:7300", "b.example")))
        .hasMessageStartingWith("rows[1].address: ");
    assertThatThrownBy(() -> RosterFile.parse(json.replace("\"mesh\": ", "\"x\": 1, \"mesh\": ")))
        .hasMessage("x is an unknown field");
    assertThatThrownBy(() -> RosterFile.parse(json.replace("\"name\":\"b\"", "\"name\":\"a\"")))
        .isInstanceOf(ConfigException.class)
        .hasMessage("two seats are named a");
  }

  @Test
  void aDamagedRosterFailsOnlyInTheDeclaredWay() {
    var random = new Random(1);
    int refused = 0;
    for (int i = 0; i < 2_000; i++) {
      var json = new StringBuilder(RosterFile.format(roster));
      int at = random.nextInt(json.length());
      json.replace(at, at + random.nextInt(8), "" + "\"{}[],:-9e. x".charAt(random.nextInt(13)));
      try {
        RosterFile.parse(json.toString());
      } catch (ConfigException _) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(1_000);
  }

  @Test
  void anInvitationSurvivesItsFile() {
    Path file = folder.resolve("invitation.json");
    Invitation invitation =
        new Directory(roster.roster()).invite(key, Ed25519.generate().key(), "guest");
    InvitationFile.write(file, invitation);

    assertThat(ByteWriter.encode(InvitationFile.read(file)::write))
        .isEqualTo(ByteWriter.encode(invitation::write));
  }

  private static Applicant applicant(String name) {
    return new Applicant(Ed25519.generate().key(), name, "site", name + ".example:7300");
  }
}
