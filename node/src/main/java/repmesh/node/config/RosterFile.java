package repmesh.node.config;

import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.policy.PolicyKeys;
import repmesh.core.roster.Charter;
import repmesh.core.roster.EnrolmentKeys;
import repmesh.core.roster.Key;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.SignedRoster.Approval;
import tools.jackson.databind.JsonNode;

/**
 * A signed roster as JSON, a row to a line, so that whoever signs can read a diff. Signatures cover
 * the content, not the layout.
 */
public final class RosterFile {
  private RosterFile() {}

  public static SignedRoster read(Path file) {
    return TextFile.read("roster", file, RosterFile::parse);
  }

  public static void write(Path file, SignedRoster roster) {
    TextFile.replaceOutput("roster", file, format(roster));
  }

  /** Throws {@link ConfigException}, and nothing else, if the text is no roster. */
  public static SignedRoster parse(String json) {
    try {
      return ConfigFields.readJson(json, RosterFile::signedRoster);
    } catch (RefusedException | MalformedException e) {
      throw new ConfigException(String.valueOf(e.getMessage()));
    }
  }

  public static String format(SignedRoster signed) {
    Roster roster = signed.roster();
    Charter charter = roster.charter();
    return """
    {
      "mesh": %s,
      "version": %s,
      "enrolment_keys": %s,
      "signatures_needed": %s,%s
      "rows": %s,
      "signatures": %s
    }
    """
        .formatted(
            text(charter.name()),
            roster.version(),
            lines(charter.enrolmentKeys(), key -> text(key.toString())),
            charter.needed(),
            roster.settings().isEmpty()
                ? ""
                : "\n  \"settings\": " + lines(roster.settings(), RosterFile::text) + ",",
            lines(roster.rows(), RosterFile::json),
            lines(signed.approvals(), RosterFile::json));
  }

  private static SignedRoster signedRoster(ConfigFields in) {
    var charter =
        new Charter(
            in.text("mesh"),
            in.texts("enrolment_keys", Key::parse),
            (int) in.whole("signatures_needed", 1, Integer.MAX_VALUE));
    long version = in.whole("version", 1, ByteReader.MAX_NUMBER);
    List<String> settings = in.has("settings") ? in.texts("settings", text -> text) : List.of();
    var roster = new Roster(charter, version, in.objects("rows", RosterFile::row), settings);
    // Bad settings are refused before anyone signs them.
    var _ = RosterRules.of(roster);
    var _ = PolicyKeys.of(roster);
    List<Approval> approvals = in.objects("signatures", RosterFile::approval);
    in.require(
        approvals.size() <= EnrolmentKeys.of(roster).present().enrolmentKeys().size(),
        "signatures",
        () -> "holds more than there are enrolment keys");
    return new SignedRoster(roster, approvals);
  }

  private static Reporter row(ConfigFields in) {
    in.text("address", Address::parse);
    return new Reporter(
        (int) in.whole("number", 0, Reporter.FIRST_GUEST - 1),
        (int) in.whole("seat", 0, Reporter.FIRST_GUEST - 1),
        in.text("key", Key::parse),
        in.text("name"),
        in.text("site"),
        in.text("address"),
        in.whole("counts_from_millis", 0, ByteReader.MAX_NUMBER),
        in.flag("retired"));
  }

  private static JsonNode json(Reporter row) {
    return ConfigFields.JSON
        .createObjectNode()
        .put("number", row.number())
        .put("name", row.name())
        .put("site", row.site())
        .put("address", row.address())
        .put("key", row.key().toString())
        .put("seat", row.seat())
        .put("counts_from_millis", row.countsFromMillis())
        .put("retired", row.retired());
  }

  static Approval approval(ConfigFields by) {
    return new Approval(by.text("key", Key::parse), by.signature("signature"));
  }

  static JsonNode json(Approval approval) {
    return ConfigFields.JSON
        .createObjectNode()
        .put("key", approval.key().toString())
        .put("signature", HexFormat.of().formatHex(approval.signature()));
  }

  private static JsonNode text(String text) {
    return ConfigFields.JSON.getNodeFactory().stringNode(text);
  }

  private static <T> String lines(List<T> items, Function<T, JsonNode> json) {
    return items.stream()
        .map(item -> "\n    " + json.apply(item))
        .collect(Collectors.joining(",", "[", "\n  ]"));
  }
}
