package repmesh.lab.rig;

import java.util.function.Function;
import repmesh.core.bytes.ByteReader;
import repmesh.core.host.Clock;
import repmesh.core.time.Certainty;
import repmesh.core.time.Echo;
import repmesh.core.time.Probe;

/** Frames for seats that have no core of their own. */
final class Frames {
  private Frames() {}

  static <M> M read(byte[] frame, Function<ByteReader, M> read) {
    var in = new ByteReader(frame);
    in.skip(1);
    return read.apply(in);
  }

  /** What a seat that keeps the mesh's time answers to a probe. */
  static byte[] echo(byte[] probe, Clock clock) {
    return echo(read(probe, Probe::read).askedMillis(), clock).toFrame();
  }

  static Echo echo(long askedMillis, Clock clock) {
    long nowMillis = clock.wallMillis();
    return new Echo(askedMillis, nowMillis, nowMillis, Certainty.KEPT, true, Echo.LAST_TERM);
  }
}
