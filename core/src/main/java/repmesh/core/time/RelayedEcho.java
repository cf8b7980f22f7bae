package repmesh.core.time;

import java.util.function.Consumer;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Signatures;
import repmesh.core.roster.Key;
import repmesh.core.roster.Signer;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * A seat's answer to a {@link RelayedProbe}.
 *
 * @param signature of the probe and the echo
 */
public record RelayedEcho(RelayedProbe probe, Echo echo, byte[] signature) implements Message {
  public static RelayedEcho sign(Signatures signatures, RelayedProbe probe, Echo echo) {
    return new RelayedEcho(probe, echo, signatures.sign(Signatures.Use.TIME, subject(probe, echo)));
  }

  boolean isSignedBy(Key key, Signatures signatures) {
    return signatures.verify(key, Signatures.Use.TIME, subject(probe, echo), signature);
  }

  private static Consumer<ByteWriter> subject(RelayedProbe probe, Echo echo) {
    return out -> {
      probe.write(out);
      echo.write(out);
    };
  }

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
