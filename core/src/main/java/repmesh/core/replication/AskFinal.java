package repmesh.core.replication;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Head;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * An author's stored page has too few marks to be acknowledged. It asks a seat for its mark of that
 * page, and for a receipt whenever its final head moves, for as long as a post can wait.
 */
public record AskFinal(Head page) implements Message {
  static final long STANDS_MILLIS = Post.TIMEOUT_MILLIS;

  public static AskFinal read(ByteReader in) {
    return new AskFinal(Head.read(in));
  }

  @Override
  public MessageType type() {
    return MessageType.ASK_FINAL;
  }

  @Override
  public void write(ByteWriter out) {
    page.write(out);
  }
}
