package repmesh.core.handover;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.membership.Closing;
import repmesh.core.roster.Signer;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** A closing that the maker of its turn puts to the sealed seats. */
public record Proposal(Closing closing, byte[] signature) implements Message {
  public static Proposal read(ByteReader in) {
    return new Proposal(Closing.read(in), in.raw(Signer.SIGNATURE_BYTES));
  }

  @Override
  public MessageType type() {
    return MessageType.CLOSING;
  }

  @Override
  public void write(ByteWriter out) {
    closing.write(out);
    out.raw(signature);
  }
}
