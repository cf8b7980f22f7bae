package repmesh.core.handover;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * For the proposal of a turn that the asked seat has signed, and that the relay has not brought.
 */
record AskProposal(long turnMillis) implements Message {
  static AskProposal read(ByteReader in) {
    return new AskProposal(in.number());
  }

  @Override
  public MessageType type() {
    return MessageType.ASK_CLOSING;
  }

  @Override
  public void write(ByteWriter out) {
    out.number(turnMillis);
  }
}
