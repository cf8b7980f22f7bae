package repmesh.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.node.crypto.Ed25519;

class RosterSettingsTest {
  @Test
  void settingsAreSignedAndOutliveEditsFilesAndTheWire() {
    Ed25519 key = Ed25519.generate();
    Roster plain =
        Roster.found(
            new Charter("test", List.of(key.key()), 1),
            IntStream.range(0, 4)
                .mapToObj(i ->
                    new Roster.Applicant(
                        Ed25519.generate().key(), "node-" + i, "site", "host:7300"))
                .toList());
    assertThat(RosterFile.format(SignedRoster.unsigned(plain))).doesNotContain("settings");
    Roster edited =
        new Roster(plain.charter(), 1, plain.rows(), List.of("threshold=0.3")).retire("node-0");
    String file = RosterFile.format(SignedRoster.unsigned(edited).signedBy(key));

    SignedRoster sent =
        ByteReader.decode(ByteWriter.encode(RosterFile.parse(file)::write), SignedRoster::read);
    sent.check(Ed25519.verifier());
    assertThat(sent.roster().settings()).containsExactly("threshold=0.3");
    SignedRoster altered = RosterFile.parse(file.replace("=0.3", "=0.4"));
    assertThatThrownBy(() -> altered.check(Ed25519.verifier())).hasMessageContaining("was changed");
  }
}
