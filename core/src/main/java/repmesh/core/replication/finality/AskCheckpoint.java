package repmesh.core.replication.finality;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** Asks a seat for a checkpoint that it has endorsed. */
record AskCheckpoint(long turn, Hash hash) implements Message {
  static AskCheckpoint read(ByteReader in) {
    return new AskCheckpoint(in.number(), Hash.read(in));
  }

  @Override
  public MessageType type() {
    return MessageType.ASK_CHECKPOINT;
  }

  @Override
  public void write(ByteWriter out) {
    out.number(turn);
    hash.write(out);
  }
}
