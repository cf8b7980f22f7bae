package repmesh.core.replication;

import java.util.List;
import java.util.function.Consumer;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Signer;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * A frame for nodes to which its origin has no link.
 *
 * @param to whom the receiver is to pass it on to. Empty once it has been
 * @param askedMillis in an answer, the stamp of the last frame that had come from its addressee
 */
record Forward(
    int origin,
    long stampMillis,
    byte[] frame,
    byte[] signature,
    List<Integer> to,
    long askedMillis)
    implements Message {
  static final int MAX_TARGETS = 64;

  /**
   * An answer does not say what was asked. So it is signed for one addressee, or the seat in
   * between could pass on the answer to a question of its own.
   *
   * @param addressee of an answer. A question is for anyone, and names its origin here
   */
  static Consumer<ByteWriter> subject(
      int origin, long stampMillis, byte[] frame, int addressee, long askedMillis) {
    return out -> {
      out.number(origin);
      out.number(stampMillis);
      out.number(addressee);
      out.number(askedMillis);
      Hash.of(frame).write(out);
    };
  }

  static Forward read(ByteReader in) {
    return new Forward(
        Reporter.readNumber(in),
        in.number(),
        in.bytes(),
        in.raw(Signer.SIGNATURE_BYTES),
        in.list(MAX_TARGETS, Reporter::readNumber),
        in.number());
  }

  @Override
  public MessageType type() {
    return MessageType.FORWARD;
  }

  @Override
  public void write(ByteWriter out) {
    out.number(origin);
    out.number(stampMillis);
    out.bytes(frame);
    out.raw(signature);
    out.list(to, (node, target) -> target.number(node));
    out.number(askedMillis);
  }
}
