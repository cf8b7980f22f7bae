package repmesh.core.replication.read;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Head;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** Asks a node where its line of a log ends, and whether {@code sought} is on it. */
record AskMark(long id, int log, Head sought) implements Message {
  static AskMark read(ByteReader in) {
    return new AskMark(in.fixed64(), Reporter.readNumber(in), Head.read(in));
  }

  @Override
  public MessageType type() {
    return MessageType.ASK_MARK;
  }

  @Override
  public void write(ByteWriter out) {
    out.fixed64(id);
    out.number(log);
    sought.write(out);
  }
}
