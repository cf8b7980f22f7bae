package repmesh.node.config;

import java.nio.file.Path;
import java.util.HexFormat;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;

/** A guest's invitation as JSON. It is no secret: only the holder of its key can use it. */
public final class InvitationFile {
  private InvitationFile() {}

  public static Invitation read(Path file) {
    return TextFile.read("invitation", file, InvitationFile::parse);
  }

  public static void write(Path file, Invitation invitation) {
    TextFile.replaceOutput("invitation", file, format(invitation));
  }

  /** Throws {@link ConfigException}, and nothing else, if the text is no invitation. */
  public static Invitation parse(String json) {
    return ConfigFields.readJson(
        json,
        in ->
            new Invitation(
                (int) in.whole("number", Reporter.FIRST_GUEST, Reporter.LIMIT - 1),
                in.text("key", Key::parse),
                in.text("name"),
                in.signature("signature")));
  }

  public static String format(Invitation invitation) {
    return ConfigFields.JSON
            .createObjectNode()
            .put("number", invitation.number())
            .put("key", invitation.key().toString())
            .put("name", invitation.name())
            .put("signature", HexFormat.of().formatHex(invitation.signature()))
            .toPrettyString()
        + "\n";
  }
}
