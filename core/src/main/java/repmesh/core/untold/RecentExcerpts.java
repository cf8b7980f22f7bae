package repmesh.core.untold;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Excerpt;

/**
 * Carries again the excerpts of a carrier that forks. Its page may have reached this node alone,
 * and no other will follow it now. The fork costs the carrier its weight, but not those it quoted.
 */
final class RecentExcerpts {
  /** By then the page has spread, or the comparing of heads has proved the fork. */
  private static final long KEEP_MILLIS = 10_000;

  private static final int MOST_BYTES = 8 << 20;
  private static final long LONGEST_WAIT_MILLIS = 5_000;

  private final RandomGenerator random;
  private final ArrayDeque<Carried> recent = new ArrayDeque<>();

  /** The encoded excerpts that nobody has been heard to carry, but for a forker. */
  private final TreeSet<byte[]> orphans = new TreeSet<>(Arrays::compare);

  private long recentBytes;
  private long orphanBytes;
  private long dueMillis = Long.MAX_VALUE;

  private record Carried(int carrier, byte[] excerpt, long uptimeMillis) {}

  RecentExcerpts(RandomGenerator random) {
    this.random = random;
  }

  void counted(int carrier, Excerpt excerpt, long uptimeMillis) {
    byte[] bytes = ByteWriter.encode(excerpt::write);
    orphanBytes -= orphans.remove(bytes) ? bytes.length : 0;
    dueMillis = orphans.isEmpty() ? Long.MAX_VALUE : dueMillis;
    recent.add(new Carried(carrier, bytes, uptimeMillis));
    recentBytes += bytes.length;
    forget(uptimeMillis);
  }

  void forget(long uptimeMillis) {
    while (!recent.isEmpty()
        && (recentBytes > MOST_BYTES
            || uptimeMillis - recent.getFirst().uptimeMillis > KEEP_MILLIS)) {
      recentBytes -= recent.removeFirst().excerpt.length;
    }
  }

  /**
   * Any number of the seats may have had the page. Short waits are exponentially rare, so only a
   * few go before the rest have heard them, as in multicast feedback (Nonnenmacher and Biersack).
   */
  void forked(int carrier, int seats, long uptimeMillis) {
    double share = StrictMath.log1p(random.nextDouble() * seats) / StrictMath.log1p(seats);
    long atMillis = uptimeMillis + (long) (share * LONGEST_WAIT_MILLIS);
    for (Carried carried : recent) {
      if (carried.carrier == carrier && orphanBytes < MOST_BYTES && orphans.add(carried.excerpt)) {
        orphanBytes += carried.excerpt.length;
        dueMillis = Math.min(dueMillis, atMillis);
      }
    }
  }

  /** No page has carried it, so a node that was out of reach or restarts would never have it. */
  void flooded(Excerpt excerpt, long uptimeMillis) {
    byte[] bytes = ByteWriter.encode(excerpt::write);
    if (orphanBytes < MOST_BYTES && orphans.add(bytes)) {
      orphanBytes += bytes.length;
      dueMillis = Math.min(dueMillis, uptimeMillis);
    }
  }

  boolean hasDue(long uptimeMillis) {
    return uptimeMillis >= dueMillis;
  }

  /** Excerpts of at most that size together. */
  List<Excerpt> take(int room, long uptimeMillis) {
    var taken = new ArrayList<Excerpt>();
    if (!hasDue(uptimeMillis)) {
      return taken;
    }
    int left = room;
    for (Iterator<byte[]> next = orphans.iterator(); next.hasNext(); ) {
      byte[] bytes = next.next();
      Excerpt excerpt = ByteReader.decode(bytes, Excerpt::read);
      if (excerpt.size() > left) {
        break;
      }
      next.remove();
      orphanBytes -= bytes.length;
      taken.add(excerpt);
      left -= excerpt.size();
    }
    dueMillis = orphans.isEmpty() ? Long.MAX_VALUE : dueMillis;
    return taken;
  }
}
