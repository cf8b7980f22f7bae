package repmesh.lab.rig;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.traffic.Event;

/**
 * Prefixes whose support is to be checked, drawn from the accusations since some time: once with
 * every prefix as likely as any other, and once with every accusation. Any thread may offer them.
 */
public final class SupportSample {
  private static final int SIZE = 1_000;

  private final long sinceMillis;
  private final Lowest uniform = new Lowest();
  private final Lowest byTraffic = new Lowest();

  /** Keeps the prefixes with the lowest lots. */
  private static final class Lowest {
    private final TreeMap<Long, Prefix> byLot = new TreeMap<>();
    private volatile long bar = Long.MAX_VALUE;

    void offer(long lot, Prefix prefix) {
      if (lot < bar) {
        keep(lot, prefix);
      }
    }

    synchronized List<Prefix> list() {
      return List.copyOf(byLot.values());
    }

    private synchronized void keep(long lot, Prefix prefix) {
      byLot.put(lot, prefix);
      if (byLot.size() > SIZE) {
        bar = byLot.pollLastEntry().getKey();
      }
    }
  }

  public SupportSample(long sinceMillis) {
    this.sinceMillis = sinceMillis;
  }

  public void offer(Event event) {
    if (event.atMillis() >= sinceMillis && event.entry().kind() == Kind.ATTACK) {
      Prefix prefix = event.entry().prefix();
      uniform.offer(hash(prefix), prefix);
      byTraffic.offer(ThreadLocalRandom.current().nextLong(), prefix);
    }
  }

  public List<Prefix> uniform() {
    return uniform.list();
  }

  /** A busy prefix comes many times. */
  public List<Prefix> byTraffic() {
    return byTraffic.list();
  }

  private static long hash(Prefix prefix) {
    return HashCommon.murmurHash3(
        HashCommon.murmurHash3(prefix.high()) + 31 * prefix.low() + prefix.length());
  }
}
