package repmesh.sensor.detect;

import java.util.BitSet;
import repmesh.sensor.read.Flow;

/** Tells samples of a spray from those of streams, which come back to the same few ports. */
final class SampledPorts {
  /** A prime, so that evenly spaced ports use all slots. */
  private static final int SLOTS = 4_093;

  private static final int LEAST_SPRAY_PORTS = 128;
  private static final int MOST_STREAM_PORTS = 2_000;
  private static final double MOST_SPRAY_SAMPLES_PER_PORT = 1.25;

  private final BitSet slots = new BitSet();
  private int firstPort;
  private long samples;

  void add(Flow flow) {
    // Counted from the first port, so that a single stream takes one word.
    firstPort = samples == 0 ? flow.port() : firstPort;
    slots.set(Math.floorMod(flow.port() - firstPort, SLOTS));
    samples += flow.samples();
  }

  boolean isSpray() {
    int ports = slots.cardinality();
    return ports > MOST_STREAM_PORTS
        || (ports >= LEAST_SPRAY_PORTS && samples <= MOST_SPRAY_SAMPLES_PER_PORT * ports);
  }

  void clear() {
    slots.clear();
    samples = 0;
  }
}
