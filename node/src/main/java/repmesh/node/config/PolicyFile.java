package repmesh.node.config;

import java.io.StringWriter;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.Hash;
import repmesh.core.bytes.MalformedException;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.SignedChange;
import repmesh.core.roster.Key;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Signer;
import tools.jackson.core.JsonGenerator;

/**
 * Changes of the policy as JSON, a change to a line: what signers pass to each other, and what a
 * node takes. Signatures cover the content, not the layout.
 */
public record PolicyFile(Hash mesh, List<SignedChange> changes) {
  public static PolicyFile read(Path file) {
    return TextFile.read("policy file", file, PolicyFile::parse);
  }

  /** Throws {@link ConfigException}, and nothing else, if the text is no such file. */
  public static PolicyFile parse(String json) {
    try {
      return ConfigFields.readJson(
          json,
          in ->
              new PolicyFile(
                  in.text("mesh", PolicyFile::meshId), in.objects("changes", PolicyFile::change)));
    } catch (MalformedException e) {
      throw new ConfigException(String.valueOf(e.getMessage()));
    }
  }

  public PolicyFile signedBy(Signer key) {
    return new PolicyFile(mesh, changes.stream().map(each -> each.signedBy(key, mesh)).toList());
  }

  public void write(Path file) {
    TextFile.replaceOutput("policy file", file, format());
  }

  public String format() {
    return changes.stream()
        .map(PolicyFile::line)
        .collect(
            Collectors.joining(
                ",", "{\n  \"mesh\": \"" + mesh + "\",\n  \"changes\": [", "\n  ]\n}\n"));
  }

  /** The fields of one change. */
  public static void writeFields(SignedChange signed, JsonGenerator out) {
    PolicyChange change = signed.change();
    out.writeStringProperty("kind", change.kind());
    out.writeStringProperty("subject", change.subject());
    out.writeStringProperty("note", change.note());
    out.writeStringProperty("time", Instant.ofEpochMilli(change.timeMillis()).toString());
    if (change.untilMillis() != PolicyChange.FOR_GOOD) {
      out.writeStringProperty("until", Instant.ofEpochMilli(change.untilMillis()).toString());
    }
    if (change.replacesUpToMillis() > 0) {
      out.writeStringProperty(
          "replaces_up_to", Instant.ofEpochMilli(change.replacesUpToMillis()).toString());
    }
    if (!change.detail().isEmpty()) {
      out.writeStringProperty("detail", change.detail());
    }
    out.writeBooleanProperty("on_call", change.onCall());
    out.writeStringProperty("author", change.author().toString());
    out.writeArrayPropertyStart("signatures");
    for (SignedRoster.Approval approval : signed.approvals()) {
      out.writeRawValue(RosterFile.json(approval).toString());
    }
    out.writeEndArray();
  }

  private static String line(SignedChange signed) {
    var text = new StringWriter();
    try (JsonGenerator out = ConfigFields.JSON.createGenerator(text)) {
      out.writeStartObject();
      writeFields(signed, out);
      out.writeEndObject();
    }
    return "\n    " + text;
  }

  private static SignedChange change(ConfigFields in) {
    return new SignedChange(
        new PolicyChange(
            in.text("kind"),
            in.text("subject"),
            in.text("author", Key::parse),
            in.flag("on_call"),
            in.text("time", PolicyFile::millis),
            in.has("until") ? in.text("until", PolicyFile::millis) : PolicyChange.FOR_GOOD,
            in.has("replaces_up_to") ? in.text("replaces_up_to", PolicyFile::millis) : 0,
            in.text("note"),
            in.has("detail") ? in.text("detail") : ""),
        in.objects("signatures", RosterFile::approval));
  }

  private static Hash meshId(String hex) {
    ByteReader.require(hex.matches("[0-9a-fA-F]{64}"), "a mesh's id is 64 hexadecimal digits");
    return Hash.read(new ByteReader(HexFormat.of().parseHex(hex)));
  }

  private static long millis(String text) {
    try {
      return Instant.parse(text).toEpochMilli();
    } catch (DateTimeException | ArithmeticException _) {
      throw new MalformedException("a time is written like 2027-03-01T09:00:00Z");
    }
  }
}
