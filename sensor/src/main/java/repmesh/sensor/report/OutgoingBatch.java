package repmesh.sensor.report;

import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * One request, fixed before it is first sent, so that every retry has the same key and body.
 *
 * @param forgeable whether forged packets could have caused it. An older version did not save this.
 */
record OutgoingBatch(
    String key, String path, String body, int size, long madeMillis, @Nullable Boolean forgeable) {
  /** {@code entries} are all verdicts or all confirmations. */
  static OutgoingBatch of(List<Entry> entries, boolean forgeable, long nowMillis) {
    return new OutgoingBatch(
        UUID.randomUUID().toString(),
        entries.getFirst().kind().isVerdict() ? "/v1/verdicts" : "/v1/confirmations",
        entries.stream().map(OutgoingBatch::json).collect(Collectors.joining(",", "[", "]")),
        entries.size(),
        nowMillis,
        forgeable);
  }

  static String json(Entry entry) {
    ObjectNode json =
        JsonMapper.shared().createObjectNode().put("prefix", entry.prefix().toString());
    if (!entry.kind().isVerdict()) {
      return json.put("outcome", entry.kind() == Kind.CONFIRM_ATTACK ? "attack" : "benign")
          .toString();
    }
    return json.put("stance", entry.kind() == Kind.ATTACK ? "attack" : "clear")
        .put("category", entry.category().name().toLowerCase(Locale.ROOT))
        .put("confidence", entry.confidence() / 100.0)
        .toString();
  }
}
