package repmesh.node.api;

import java.time.Instant;
import java.util.Optional;
import repmesh.core.decision.state.Block;
import repmesh.core.log.entry.Prefix;
import tools.jackson.core.JsonGenerator;

/** A block as it is listed. Only a pooled one can have a certificate. */
record BlockRow(
    Prefix prefix,
    long sinceMillis,
    long untilMillis,
    Optional<Boolean> certified,
    boolean inDoubt) {
  BlockRow cutTo(Prefix piece) {
    return piece.equals(prefix)
        ? this
        : new BlockRow(piece, sinceMillis, untilMillis, certified, inDoubt);
  }

  /** The one row for two blocks of the same prefix that both hold now. */
  BlockRow joinedWith(BlockRow other) {
    return new BlockRow(
        prefix,
        Math.min(sinceMillis, other.sinceMillis),
        Math.max(untilMillis, other.untilMillis),
        certified.orElse(false) ? certified : other.certified,
        inDoubt && other.inDoubt);
  }

  Block block() {
    return new Block(prefix, sinceMillis, untilMillis);
  }

  void write(JsonGenerator out) {
    out.writeStringProperty("prefix", prefix.toString());
    out.writeStringProperty("since", Instant.ofEpochMilli(sinceMillis).toString());
    out.writeStringProperty("until", PolicyRoutes.time(untilMillis));
    certified.ifPresent(is -> out.writeBooleanProperty("certified", is));
    if (inDoubt) {
      out.writeBooleanProperty("stale", true);
    }
  }
}
