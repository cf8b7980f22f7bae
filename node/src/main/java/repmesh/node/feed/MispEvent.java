package repmesh.node.feed;

import java.util.UUID;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.node.http.Json;
import tools.jackson.core.JsonGenerator;

/** The one event of a MISP feed, which has an attribute for each block. */
public record MispEvent(Roster roster, long nowMillis) {
  public UUID id() {
    return Indicator.idOf(roster.meshId(), "event");
  }

  /**
   * The fields that the manifest and the event share. MISP fetches it if its timestamp is newer.
   */
  public void writeHead(JsonGenerator out) {
    out.writeStringProperty("info", "Blocks of the mesh " + roster.charter().name());
    out.writeStringProperty("date", Json.time(nowMillis).split("T", 2)[0]);
    out.writeStringProperty("timestamp", Long.toString(nowMillis / 1_000));
    out.writeStringProperty("analysis", "1");
    out.writeStringProperty("threat_level_id", "3");
    out.writeObjectPropertyStart("Orgc");
    out.writeStringProperty("name", roster.charter().name());
    out.writeStringProperty("uuid", Indicator.idOf(roster.meshId(), "organisation").toString());
    out.writeEndObject();
    out.writeArrayPropertyStart("Tag").writeEndArray();
  }

  public void writeFields(JsonGenerator out) {
    out.writeStringProperty("uuid", id().toString());
    writeHead(out);
    out.writeBooleanProperty("published", true);
    out.writeStringProperty("publish_timestamp", Long.toString(nowMillis / 1_000));
  }

  public static void writeAttribute(Indicator indicator, JsonGenerator out) {
    out.writeStringProperty("uuid", indicator.id().toString());
    out.writeStringProperty("category", "Network activity");
    out.writeStringProperty("type", "ip-src");
    out.writeStringProperty("value", value(indicator));
    out.writeStringProperty(
        "comment",
        (indicator.inDoubt() ? "Stale: it may be over, or end later. " : "")
            + "A quorum accused it. Blocked until "
            + Json.time(indicator.block().untilMillis()));

    out.writeStringProperty("timestamp", Long.toString(indicator.addedMicros() / 1_000_000));
    out.writeBooleanProperty("to_ids", !indicator.hasEnded());
    out.writeBooleanProperty("deleted", indicator.hasEnded());
  }

  /** MISP correlates a lone address only if it has no length. */
  private static String value(Indicator indicator) {
    Prefix prefix = indicator.block().prefix();
    return prefix.toString().replace(prefix.v6() ? "/128" : "/32", "");
  }
}
