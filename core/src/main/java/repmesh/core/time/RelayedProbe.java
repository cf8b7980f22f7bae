package repmesh.core.time;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** Asks a seat for the time through one neighbour, which passes on only its sender's own. */
public record RelayedProbe(int asker, int seat, long nonce) implements Message {
  public static RelayedProbe read(ByteReader in) {
    return new RelayedProbe(
        Reporter.readNumber(in), in.upTo(Reporter.FIRST_GUEST - 1), in.fixed64());
  }

  @Override
  public MessageType type() {
    return MessageType.RELAYED_PROBE;
  }

  @Override
  public void write(ByteWriter out) {
    out.number(asker);
    out.number(seat);
    out.fixed64(nonce);
  }
}
