package repmesh.core.replication;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.PageHeader;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** An author that may have been put back asks what its log has after that page. */
record AskEnd(long afterPage, long itsStampMillis) implements Message {
  static AskEnd read(ByteReader in) {
    long afterPage = in.number();
    ByteReader.require(afterPage < PageHeader.LIMIT / 2, "no log is that long");
    return new AskEnd(afterPage, in.number());
  }

  @Override
  public MessageType type() {
    return MessageType.ASK_END;
  }

  @Override
  public void write(ByteWriter out) {
    out.number(afterPage);
    out.number(itsStampMillis);
  }
}
