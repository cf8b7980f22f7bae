package repmesh.node.api;

import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Block;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Prefix;
import repmesh.node.http.Json;
import tools.jackson.core.JsonGenerator;

/** A block as it is listed. Only a pooled one can have a certificate. */
record BlockRow(
    Prefix prefix,
    long sinceMillis,
    long untilMillis,
    Optional<Boolean> certified,
    boolean inDoubt,
    @Nullable Category category) {
  BlockRow cutTo(Prefix piece) {
    return piece.equals(prefix)
        ? this
        : new BlockRow(piece, sinceMillis, untilMillis, certified, inDoubt, category);
  }

  /** The one row for two blocks of the same prefix that both hold now. */
  BlockRow joinedWith(BlockRow other) {
    return new BlockRow(
        prefix,
        Math.min(sinceMillis, other.sinceMillis),
        Math.max(untilMillis, other.untilMillis),
        certified.orElse(false) ? certified : other.certified,
        inDoubt && other.inDoubt,
        category != null ? category : other.category);
  }

  Block block() {
    return new Block(prefix, sinceMillis, untilMillis);
  }

  void write(JsonGenerator out) {
    out.writeStringProperty("prefix", prefix.toString());
    out.writeStringProperty("since", Instant.ofEpochMilli(sinceMillis).toString());
    out.writeStringProperty("until", PolicyRoutes.time(untilMillis));
    certified.ifPresent(is -> out.writeBooleanProperty("certified", is));
    if (category != null) {
      out.writeStringProperty("category", Json.word(category));
    }
    if (inDoubt) {
      out.writeBooleanProperty("stale", true);
    }
  }
}
