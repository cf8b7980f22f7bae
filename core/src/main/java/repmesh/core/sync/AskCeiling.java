package repmesh.core.sync;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** Asks a seat for a ceiling that its heartbeat has named. */
record AskCeiling(Hash hash) implements Message {
  static AskCeiling read(ByteReader in) {
    return new AskCeiling(Hash.read(in));
  }

  @Override
  public MessageType type() {
    return MessageType.ASK_CEILING;
  }

  @Override
  public void write(ByteWriter out) {
    hash.write(out);
  }
}
