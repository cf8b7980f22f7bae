package repmesh.node.feed;

import repmesh.core.decision.state.Block;
import repmesh.node.http.Json;
import tools.jackson.core.JsonGenerator;

/** Writes STIX 2.1. */
public final class Stix {
  public static final String MEDIA_TYPE = "application/stix+json;version=2.1";

  private Stix() {}

  public static String idOf(Indicator indicator) {
    return "indicator--" + indicator.id();
  }

  public static void writeIndicator(Indicator indicator, JsonGenerator out) {
    Block block = indicator.block();
    out.writeStringProperty("type", "indicator");
    out.writeStringProperty("spec_version", "2.1");
    out.writeStringProperty("id", idOf(indicator));
    out.writeStringProperty("created", Json.time(block.sinceMillis()));
    out.writeStringProperty("modified", indicator.added());
    out.writeStringProperty("name", block.prefix().toString());
    out.writeStringProperty("description", "A quorum of repmesh sensors accused this network.");
    out.writeArrayPropertyStart("indicator_types")
        .writeString("malicious-activity")
        .writeEndArray();
    out.writeStringProperty(
        "pattern",
        (block.prefix().v6() ? "[ipv6" : "[ipv4") + "-addr:value = '" + block.prefix() + "']");
    out.writeStringProperty("pattern_type", "stix");
    out.writeStringProperty("valid_from", Json.time(block.sinceMillis()));
    out.writeStringProperty("valid_until", Json.time(block.untilMillis()));
    out.writeBooleanProperty("revoked", indicator.hasEnded());
    if (indicator.inDoubt()) {
      out.writeArrayPropertyStart("labels").writeString("stale").writeEndArray();
    }
  }

  /** What a TAXII manifest says of it. */
  public static void writeManifestRecord(Indicator indicator, JsonGenerator out) {
    out.writeStringProperty("id", idOf(indicator));
    out.writeStringProperty("date_added", indicator.added());
    out.writeStringProperty("version", indicator.added());
    out.writeStringProperty("media_type", MEDIA_TYPE);
  }
}
