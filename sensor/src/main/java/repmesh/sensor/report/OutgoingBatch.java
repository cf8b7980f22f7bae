package repmesh.sensor.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * One request, fixed before it is first sent, so that every retry has the same key and body.
 *
 * @param body of a few entries, which zipping would hardly shrink
 * @param zippedBody in place of a longer body, so that the verdicts of an outage fit in the heap
 * @param forgeable whether forged packets could have caused it. An older version did not save this.
 * @param unchecked whether it was made before the policy was known. It has then never been sent
 */
@SuppressWarnings("ArrayRecordComponent") // Batches are never compared.
record OutgoingBatch(
    String key,
    String path,
    @Nullable String body,
    byte @Nullable [] zippedBody,
    int size,
    long madeMillis,
    @Nullable Boolean forgeable,
    @Nullable Boolean unchecked) {

  private static final int MOST_PLAIN_ENTRIES = 4;

  /**
   * @param reporter begins the key, which shows a seat's new key that this is no retry from before
   * @param entries all verdicts or all confirmations
   */
  static OutgoingBatch of(
      String reporter, List<Entry> entries, boolean forgeable, boolean unchecked, long nowMillis)
      throws IOException {
    return of(
        reporter + UUID.randomUUID(),
        entries.getFirst().kind().isVerdict() ? "/v1/verdicts" : "/v1/confirmations",
        entries.stream().map(OutgoingBatch::json).toList(),
        nowMillis,
        forgeable,
        unchecked);
  }

  private static OutgoingBatch of(
      String key,
      String path,
      List<String> entries,
      long madeMillis,
      @Nullable Boolean forgeable,
      boolean unchecked)
      throws IOException {
    String text = "[" + String.join(",", entries) + "]";
    boolean isPlain = entries.size() <= MOST_PLAIN_ENTRIES;
    return new OutgoingBatch(
        key,
        path,
        isPlain ? text : null,
        isPlain ? null : zip(text),
        entries.size(),
        madeMillis,
        forgeable,
        unchecked);
  }

  boolean awaitsPolicy() {
    return Boolean.TRUE.equals(unchecked);
  }

  /** Without what may accuse an allowed host. An entry does not say which of its hosts it means. */
  OutgoingBatch sparing(Allowlist allowed) throws IOException {
    List<String> kept =
        entriesBut((prefix, _) -> !allowed.subtractFrom(prefix).equals(List.of(prefix)));
    return of(key, path, kept, madeMillis, forgeable, false);
  }

  /** The body without the entries that can only mean an allowed host, or would undo a lift. */
  String textOutside(Allowlist allowed, Outlet.Lifts lifts) throws IOException {
    List<String> kept =
        entriesBut((prefix, entry) ->
            allowed.subtractFrom(prefix).isEmpty() || isVoid(prefix, entry, lifts));
    return kept.size() == size ? text() : "[" + String.join(",", kept) + "]";
  }

  private boolean isVoid(Prefix prefix, JsonNode entry, Outlet.Lifts lifts) {
    return entry.path("stance").asString("").equals("attack")
        && lifts.voids(
            prefix,
            Category.valueOf(entry.required("category").asString().toUpperCase(Locale.ROOT)),
            madeMillis);
  }

  private List<String> entriesBut(BiPredicate<Prefix, JsonNode> isSpared) throws IOException {
    var kept = new ArrayList<String>();
    for (JsonNode entry : JsonMapper.shared().readTree(text())) {
      if (!entry.has("prefix")
          || entry.path("outcome").asString("").equals("benign")
          || !isSpared.test(Prefix.parse(entry.required("prefix").asString()), entry)) {
        kept.add(entry.toString());
      }
    }
    return kept;
  }

  String text() throws IOException {
    if (zippedBody == null) {
      return requireNonNull(body);
    }
    try (var in = new GZIPInputStream(new ByteArrayInputStream(zippedBody))) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private static byte[] zip(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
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
