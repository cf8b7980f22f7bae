package repmesh.core.gossip;

import java.util.Objects;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Sections;

/**
 * What a heartbeat says to gossip.
 *
 * @param lostUpTo the last of its author's pages that nobody should wait for, or 0
 * @param delayMillis how late heartbeats reach its author for lack of CPU, or 0
 * @param claimFindings the most that its author's link has room for in one claim, or 0 for any
 */
record GossipSection(long lostUpTo, long delayMillis, int claimFindings) {
  private static final GossipSection NONE = new GossipSection(0, 0, 0);

  static GossipSection in(Sections sections) {
    return Objects.requireNonNullElse(
        sections.get(
            Sections.Tag.GOSSIP,
            in ->
                new GossipSection(
                    in.number(),
                    in.remaining() > 0 ? in.number() : 0,
                    in.remaining() > 0 ? in.integer() : 0)),
        NONE);
  }

  byte[] toBytes() {
    return equals(NONE)
        ? new byte[0]
        : ByteWriter.encode(out -> {
          out.number(lostUpTo);
          out.number(delayMillis);
          if (claimFindings > 0) {
            out.number(claimFindings);
          }
        });
  }
}
