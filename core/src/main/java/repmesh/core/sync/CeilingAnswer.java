package repmesh.core.sync;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** Answers {@link AskCeiling}, with no difference from any other. */
record CeilingAnswer(Ceiling ceiling) implements Message {
  static CeilingAnswer read(ByteReader in) {
    return new CeilingAnswer(Ceiling.read(in));
  }

  @Override
  public MessageType type() {
    return MessageType.CEILING;
  }

  @Override
  public void write(ByteWriter out) {
    ceiling.write(out);
  }
}
