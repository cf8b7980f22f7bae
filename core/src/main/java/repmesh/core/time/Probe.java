package repmesh.core.time;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** Asks a seat for the time. The answer repeats the asker's uptime, so the asker keeps nothing. */
public record Probe(long askedMillis) implements Message {
  public static Probe read(ByteReader in) {
    return new Probe(in.number());
  }

  @Override
  public MessageType type() {
    return MessageType.PROBE;
  }

  @Override
  public void write(ByteWriter out) {
    out.number(askedMillis);
  }
}
