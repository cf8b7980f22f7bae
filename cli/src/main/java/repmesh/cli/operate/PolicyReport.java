package repmesh.cli.operate;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import repmesh.cli.print.Show;
import repmesh.cli.print.Table;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.HeldPolicy;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.PolicyKeys;
import repmesh.node.config.PolicyFile;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The policy and its changes, for a person. */
final class PolicyReport {
  private PolicyReport() {}

  static JsonNode json(PolicyFile file) {
    return JsonMapper.shared().readTree(file.format()).required("changes");
  }

  static String table(PolicyFile file) {
    var table = new Table("CHANGE", "PREFIX", "DATED", "UNTIL", "SIGNATURES", "NOTE");
    JsonNode rows = json(file);
    for (int i = 0; i < rows.size(); i++) {
      JsonNode change = rows.required(i);
      PolicyChange signed = file.changes().get(i).change();
      table.row(
          signed.kind(),
          (signed.subject() + " " + detail(signed)).strip(),
          Show.time(change.required("time")),
          Show.until(change),
          change.required("signatures").size(),
          change.required("note").asString());
    }
    return table.toString();
  }

  static String entries(JsonNode policy) {
    var table = new Table("PREFIX", "POLICY", "SINCE", "UNTIL", "AUTHOR", "SIGNERS", "NOTE");
    List<JsonNode> all =
        Stream.concat(
                policy.path("interventions").valueStream(),
                policy.required("entries").valueStream())
            .toList();
    for (JsonNode entry : all) {
      table.row(
          entry.required(entry.has("prefix") ? "prefix" : "subject").asString(),
          entry.required("kind").asString(),
          Show.time(entry.required("since")),
          Show.until(entry),
          entry.required("author").asString(),
          entry
              .required("signers")
              .valueStream()
              .map(JsonNode::asString)
              .collect(Collectors.joining(",")),
          entry.required("note").asString());
    }
    return (policy.required("stale").asBoolean() ? Show.STALE + System.lineSeparator() : "")
        + (all.isEmpty() ? "The policy is empty." : table);
  }

  /** The entries that keep a lone deny or removal from having its effect, in sentences. */
  static List<String> warnings(PolicyFile file, JsonNode policy) {
    PolicyChange change = file.changes().getFirst().change();
    Prefix changed = change.prefix();
    if (change.isIntervention() && change.kind().equals(PolicyChange.REMOVE)) {
      return policy
          .path("interventions")
          .valueStream()
          .filter(it -> it.required("kind").asString().equals(change.subject()))
          .map(it -> "Another still stands: " + it.required("summary").asString())
          .toList();
    }
    if (file.changes().size() > 1 || changed == null) {
      return List.of();
    }
    var warnings = new ArrayList<String>();
    for (JsonNode entry : policy.required("entries")) {
      Prefix prefix = Prefix.parseAnyLength(entry.required("prefix").asString());
      String kind = entry.required("kind").asString();
      if (change.kind().equals(PolicyChange.REMOVE) && prefix.equals(changed)) {
        warnings.add(
            "The %s by %s still stands.".formatted(kind, entry.required("author").asString()));
      } else if (change.kind().equals(PolicyChange.DENY)
          && kind.equals(PolicyChange.ALLOW)
          && prefix.overlaps(changed)) {
        warnings.add("The policy also allows %s, and an allow wins.".formatted(prefix));
      }
    }
    return warnings;
  }

  /** The allows that its denies have replaced, and the reverse. They will not come back. */
  static List<String> reversals(PolicyFile file, JsonNode before, JsonNode after) {
    var standing = new TreeSet<>(after.findValuesAsString("id"));
    var sent = new TreeSet<String>();
    file.changes().forEach(it -> sent.add(it.change().kind() + it.change().subject()));
    var reversals = new ArrayList<String>();
    for (JsonNode entry : before.required("entries")) {
      String prefix = entry.required("prefix").asString();
      String kind = entry.required("kind").asString();
      String opposite = kind.equals(PolicyChange.ALLOW) ? PolicyChange.DENY : PolicyChange.ALLOW;
      if (sent.contains(opposite + prefix)
          && !sent.contains(kind + prefix)
          && !standing.contains(entry.required("id").asString())) {
        reversals.add(
            "It has ended the %s of %s by %s for good."
                .formatted(kind, prefix, entry.required("author").asString()));
      }
    }
    return reversals;
  }

  /** The entries that its allows and denies would end, in sentences. A removal says so itself. */
  static List<String> endings(List<PolicyChange> changes, HeldPolicy held, PolicyKeys keys) {
    return changes.stream()
        .filter(change -> !change.kind().equals(PolicyChange.REMOVE))
        .flatMap(change -> held.endedBy(change).stream())
        .map(it ->
            "this will end the %s of %s by %s for good"
                .formatted(it.kind(), it.subject(), keys.nameOf(it.author())))
        .toList();
  }

  /** What everyone who signs must know. */
  static List<String> cautions(PolicyFile file) {
    return file.changes().stream()
        .filter(it -> it.change().kind().equals(PolicyChange.PROMOTE))
        .map(it -> PromoteCommand.caution(it.change().subject()))
        .toList();
  }

  private static String detail(PolicyChange change) {
    return change.isRenewal() && change.prefix() != null
        ? "(renews that of %s)".formatted(Instant.ofEpochMilli(change.placeMillis()))
        : change.detail();
  }
}
