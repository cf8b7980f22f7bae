package repmesh.cli.enrol;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import repmesh.cli.client.RunningNode;
import repmesh.cli.print.Result;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.node.config.InvitationFile;
import tools.jackson.databind.json.JsonMapper;

/** {@code repmesh guest}: reporters that a seat sponsors. */
@Command(name = "guest", description = "Sponsor a node that has no seat.")
public final class GuestCommand {
  @Command(description = "Have a running seat sponsor a guest, and write the guest's invitation.")
  void invite(
      @Parameters(paramLabel = "FILE", description = "Where to write the invitation.") Path file,
      @Option(names = "--name", required = true, description = "The guest's name.") String name,
      @Option(
              names = "--key",
              required = true,
              paramLabel = "ID",
              converter = KeyConverter.class,
              description = "The id of the guest's key.")
          Key key,
      @Mixin RunningNode sponsor,
      @Mixin Result result)
      throws IOException, InterruptedException {
    String request =
        new JsonMapper().writeValueAsString(Map.of("key", key.toString(), "name", name));
    Invitation invitation = InvitationFile.parse(sponsor.post("/v1/guests", request));
    InvitationFile.write(file, invitation);
    result.print(
        "%s is invited. Give it the roster, and %s as its invitation_file."
            .formatted(invitation.name(), file),
        Map.of("id", key.toString(), "name", invitation.name(), "file", file.toString()));
  }
}
