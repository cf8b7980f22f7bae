package repmesh.core.replication.read;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Head;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * The answer to an {@link AskMark}.
 *
 * @param lastReceipt the highest page for which the node has given a receipt, perhaps past a gap
 * @param nextReceipt it has given none for a page of its line between the mark and this one
 */
public record MarkReport(
    long id, Head mark, Head finalHead, long lastReceipt, long nextReceipt, boolean hasSought)
    implements Message {
  public static MarkReport read(ByteReader in) {
    return new MarkReport(
        in.fixed64(), Head.read(in), Head.read(in), in.number(), in.number(), in.flag());
  }

  @Override
  public MessageType type() {
    return MessageType.MARK;
  }

  @Override
  public void write(ByteWriter out) {
    out.fixed64(id);
    mark.write(out);
    finalHead.write(out);
    out.number(lastReceipt);
    out.number(nextReceipt);
    out.flag(hasSought);
  }
}
