package repmesh.core.route;

import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Tagging.Tagger;

/**
 * A frame between two nodes that a third carries, and can only drop.
 *
 * @param node its addressee on the way to the relay, and from there its sender
 */
public record TaggedFrame(int node, long stampMillis, long tag, byte[] frame) {
  /** About what one takes on the wire, besides its frame. */
  static final int OVERHEAD_BYTES = 16;

  /** As its sender hands it to a relay. */
  public static TaggedFrame of(Tagger tagger, int from, int to, long stampMillis, byte[] frame) {
    return new TaggedFrame(to, stampMillis, tagOf(tagger, from, to, stampMillis, frame), frame);
  }

  /** As a relay passes it on. */
  public TaggedFrame from(int sender) {
    return new TaggedFrame(sender, stampMillis, tag, frame);
  }

  /** Of one that a relay has passed on to that node. */
  public boolean isGenuine(Tagger tagger, int to) {
    return tag == tagOf(tagger, node, to, stampMillis, frame);
  }

  /** Both directions share one secret, so the tag says which this is. */
  private static long tagOf(Tagger tagger, int from, int to, long stampMillis, byte[] frame) {
    var out = new ByteWriter(OVERHEAD_BYTES + frame.length);
    out.number(from);
    out.number(to);
    out.number(stampMillis);
    out.raw(frame);
    return tagger.tag(out.toBytes());
  }
}
