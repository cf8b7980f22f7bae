package repmesh.core.replication.read;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Head;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * Asks for the first pages of a span.
 *
 * @param anchor the head to prove them against. With none, it asks for whatever the disk has
 * @param batchBytes the answer ends with the page that passes this
 */
record AskProof(long id, int log, Head anchor, Span span, int batchBytes) implements Message {
  static AskProof read(ByteReader in) {
    return new AskProof(
        in.fixed64(),
        Reporter.readNumber(in),
        Head.read(in),
        Span.read(in),
        in.remaining() > 0 ? in.upTo(Prover.BATCH_BYTES) : Prover.BATCH_BYTES);
  }

  @Override
  public MessageType type() {
    return MessageType.ASK_PROOF;
  }

  @Override
  public void write(ByteWriter out) {
    out.fixed64(id);
    out.number(log);
    anchor.write(out);
    span.write(out);
    if (batchBytes < Prover.BATCH_BYTES) {
      out.number(batchBytes);
    }
  }
}
