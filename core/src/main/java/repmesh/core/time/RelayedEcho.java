package repmesh.core.time;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Signer;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * A seat's answer to a {@link RelayedProbe}.
 *
 * @param signature of the probe and the echo
 */
public record RelayedEcho(RelayedProbe probe, Echo echo, byte[] signature) implements Message {
  public static RelayedEcho read(ByteReader in) {
    return new RelayedEcho(
        RelayedProbe.read(in), Echo.read(in.section()), in.raw(Signer.SIGNATURE_BYTES));
  }

  @Override
  public MessageType type() {
    return MessageType.RELAYED_ECHO;
  }

  @Override
  public void write(ByteWriter out) {
    probe.write(out);
    out.bytes(ByteWriter.encode(echo::write));
    out.raw(signature);
  }
}
