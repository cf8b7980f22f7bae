package repmesh.core.route;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * Frames on their way to a relay, or from it. Equal frames are written once, so a cell's receipts
 * for one page take little more than their tags.
 */
public record Forward(boolean isLastHop, List<TaggedFrame> frames) implements Message {
  private static final int MAX_FRAMES = 1_024;

  /** With every repeat counted. */
  private static final int MAX_BYTES = MessageType.MAX_FRAME_BYTES / 2;

  /** As many messages as those frames need, in order. */
  public static List<Forward> all(boolean isLastHop, List<TaggedFrame> frames) {
    var all = new ArrayList<Forward>();
    long bytes = 0;
    int first = 0;
    for (int i = 0; i < frames.size(); i++) {
      bytes += frames.get(i).frame().length;
      if (i - first == MAX_FRAMES || (bytes > MAX_BYTES && i > first)) {
        all.add(new Forward(isLastHop, frames.subList(first, i)));
        first = i;
        bytes = frames.get(i).frame().length;
      }
    }
    all.add(new Forward(isLastHop, frames.subList(first, frames.size())));
    return all;
  }

  /** With every repeat counted. */
  long frameBytes() {
    long bytes = 0;
    for (TaggedFrame each : frames) {
      bytes += each.frame().length;
    }
    return bytes;
  }

  public static Forward read(ByteReader in) {
    boolean isLastHop = in.flag();
    long firstMillis = in.number();
    List<byte[]> distinct = in.list(MAX_FRAMES, ByteReader::bytes);
    var forward =
        new Forward(
            isLastHop,
            in.list(
                MAX_FRAMES,
                it -> {
                  int node = Reporter.readNumber(it);
                  long stampMillis = firstMillis + it.number();
                  ByteReader.require(stampMillis <= ByteReader.MAX_NUMBER, "no stamp is so late");
                  return new TaggedFrame(node, stampMillis, it.fixed64(), it.oneOf(distinct));
                }));
    ByteReader.require(forward.frameBytes() <= MAX_BYTES, "the frames are too large");
    return forward;
  }

  @Override
  public MessageType type() {
    return MessageType.FORWARD;
  }

  @Override
  public void write(ByteWriter out) {
    var distinct = new ArrayList<byte[]>();
    var places = new TreeMap<byte[], Integer>(Arrays::compare);
    var placeOf = new int[frames.size()];
    long firstMillis = frames.isEmpty() ? 0 : Long.MAX_VALUE;
    for (int i = 0; i < placeOf.length; i++) {
      firstMillis = Math.min(firstMillis, frames.get(i).stampMillis());
      placeOf[i] =
          places.computeIfAbsent(
              frames.get(i).frame(),
              frame -> {
                distinct.add(frame);
                return distinct.size() - 1;
              });
    }
    out.flag(isLastHop);
    out.number(firstMillis);
    out.list(distinct, (frame, to) -> to.bytes(frame));
    out.number(placeOf.length);
    for (int i = 0; i < placeOf.length; i++) {
      out.number(frames.get(i).node());
      out.number(frames.get(i).stampMillis() - firstMillis);
      out.fixed64(frames.get(i).tag());
      out.number(placeOf[i]);
    }
  }
}
