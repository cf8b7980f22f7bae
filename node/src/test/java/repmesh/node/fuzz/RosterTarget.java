package repmesh.node.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.SignedRoster;
import repmesh.node.config.ConfigException;
import repmesh.node.config.InvitationFile;
import repmesh.node.config.RosterFile;

/**
 * Roster and invitation files. What one node takes from a file, the others can take off the wire.
 */
final class RosterTarget implements Target {
  @Override
  public void take(byte[] input) {
    var text = new String(input, UTF_8);
    takeRoster(text);
    takeInvitation(text);
  }

  @Override
  public List<byte[]> seeds() {
    return List.of(
        RosterFile.format(FuzzSeats.SIGNED).getBytes(UTF_8),
        InvitationFile.format(FuzzSeats.INVITATION).getBytes(UTF_8));
  }

  private static void takeRoster(String text) {
    SignedRoster signed;
    try {
      signed = RosterFile.parse(text);
    } catch (ConfigException _) {
      return;
    }
    SignedRoster spread = ByteReader.decode(ByteWriter.encode(signed::write), SignedRoster::read);
    assertThat(RosterFile.format(spread)).isEqualTo(RosterFile.format(signed));
    assertThat(new Directory(signed.roster()).cells().count()).isPositive();
  }

  private static void takeInvitation(String text) {
    Invitation invitation;
    try {
      invitation = InvitationFile.parse(text);
      invitation.check(FuzzSeats.SIGNED.roster(), FuzzSignatures.OFFLINE);
    } catch (ConfigException | RefusedException _) {
      return;
    }
    Invitation spread = ByteReader.decode(ByteWriter.encode(invitation::write), Invitation::read);
    assertThat(InvitationFile.format(spread)).isEqualTo(InvitationFile.format(invitation));
  }
}
