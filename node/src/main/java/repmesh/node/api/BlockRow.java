package repmesh.node.api;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import repmesh.core.decision.state.Block;
import repmesh.core.log.entry.Prefix;
import repmesh.node.seam.Core;
import tools.jackson.core.JsonGenerator;

/** A block as it is listed. Only a pooled one can have a certificate. */
record BlockRow(Prefix prefix, long sinceMillis, long untilMillis, Optional<Boolean> certified) {
  private BlockRow(Block block, Optional<Boolean> certified) {
    this(block.prefix(), block.sinceMillis(), block.untilMillis(), certified);
  }

  static List<BlockRow> pooled(List<Block> blocks, Core node) {
    return blocks.stream()
        .map(block -> new BlockRow(block, Optional.of(node.isCertified(block.prefix()))))
        .toList();
  }

  static List<BlockRow> unpooled(List<Block> blocks) {
    return blocks.stream().map(block -> new BlockRow(block, Optional.empty())).toList();
  }

  void write(JsonGenerator out) {
    out.writeStringProperty("prefix", prefix.toString());
    out.writeStringProperty("since", Instant.ofEpochMilli(sinceMillis).toString());
    out.writeStringProperty("until", PolicyRoutes.time(untilMillis));
    certified.ifPresent(is -> out.writeBooleanProperty("certified", is));
  }
}
