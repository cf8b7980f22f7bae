package repmesh.core.sync;

import static repmesh.core.sync.Lag.LONG_AGO;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.Function;
import repmesh.core.host.Self;
import repmesh.core.quorum.Majority;
import repmesh.core.quorum.Sample;
import repmesh.core.wire.Message.Echo;
import repmesh.core.wire.Message.Probe;

/**
 * Tells whether this node reaches most of the seats, when its usual sample cannot: an island of 45%
 * and a mesh that has lost 45% look alike there. It probes ever more seats until one is ruled out.
 */
final class Census {
  /** The usual sample is in doubt for a moment after every start and every break. */
  private static final long PATIENCE_MILLIS = 1_000;

  /** Time to dial and to answer. */
  private static final long ROUND_MILLIS = 1_000;

  /** Between two rounds that each gave a clear answer. */
  private static final long REST_MILLIS = 3_000;

  /** Sends a probe. */
  interface Prober {
    void probe(int seat, long nonce);
  }

  private final Self self;
  private final Prober prober;
  private final Function<Sample, Majority> majorityOf;
  private final IntSet answered = new IntOpenHashSet();
  private Sample sample = Sample.NOBODY;
  private Majority majority = new Majority(Integer.MAX_VALUE, 0);
  private long nonce;
  private long askedMillis = LONG_AGO;
  private long sureMillis = LONG_AGO;
  private long doubtlessMillis;

  /** {@code majorityOf} says how many answers of a sample show the majority that is sought. */
  Census(Self self, Prober prober, Function<Sample, Majority> majorityOf) {
    this.prober = prober;
    this.self = self;
    this.majorityOf = majorityOf;
  }

  /** The uptime since which most seats have surely answered. */
  long sureMillis() {
    return sureMillis;
  }

  /** Whether the last round, or the one under way, has found a majority. */
  boolean showsAMajority() {
    return self.uptimeMillis() - sureMillis <= self.queueing().stretch(REST_MILLIS + ROUND_MILLIS);
  }

  /** The usual sample can tell again, or is of another roster. */
  void stop() {
    sample = Sample.NOBODY;
    doubtlessMillis = self.uptimeMillis();
  }

  /** The usual sample cannot tell. */
  void tick(Sample usual, long leastWaitMillis) {
    long now = self.uptimeMillis();
    boolean hasBegun = sample.size() > 0;
    boolean isClear = answered.size() >= majority.sure() || answered.size() < majority.possible();
    long waitMillis = self.queueing().stretch(hasBegun && isClear ? REST_MILLIS : ROUND_MILLIS);
    if (now - doubtlessMillis < PATIENCE_MILLIS
        || now - askedMillis < Math.max(waitMillis, leastWaitMillis)) {
      return;
    }
    if (!hasBegun || !isClear) {
      sample = usual.resized(2 * (hasBegun ? sample : usual).size());
      majority = majorityOf.apply(sample);
    }
    answered.clear();
    nonce = self.random().nextLong();
    askedMillis = now;
    sample.seats().forEach((int seat) -> prober.probe(seat, nonce));
  }

  void echo(int peer, Echo echo) {
    if (echo.nonce() == nonce && sample.seats().contains(peer) && answered.add(peer)) {
      sureMillis = answered.size() >= majority.sure() ? askedMillis : sureMillis;
    }
  }

  /** The probe that dialled the peer may have been dropped. */
  void linkUp(int peer) {
    if (!answered.contains(peer) && sample.seats().contains(peer)) {
      self.send(peer, new Probe(nonce));
    }
  }
}
