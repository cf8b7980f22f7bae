package repmesh.sensor.detect;

import static repmesh.sensor.detect.SensorSalt.SALT;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedSet;
import repmesh.sensor.detect.Detection.Strength;

/**
 * Confirms as benign the partners that the mesh suspects. Thread-safe.
 *
 * <p>Liars can put every address of a partner on watch, but cannot make a block. So blocks, which
 * do the harm, have a queue and a budget that watches never touch.
 */
public final class Vouching {
  private final Allowlist partners;
  private final QueueByLength watches = new QueueByLength(new RateLimit(10, 200), 1_000);
  private final QueueByLength blocks = new QueueByLength(new RateLimit(50, 1_000), 10_000);

  /** Prefix lengths take turns, so that a partner's many addresses do not hold up its networks. */
  private static final class QueueByLength {
    private final SequencedMap<Integer, SequencedSet<Prefix>> due = new LinkedHashMap<>();
    private final RateLimit budget;
    private final int roomPerLength;

    QueueByLength(RateLimit budget, int roomPerLength) {
      this.budget = budget;
      this.roomPerLength = roomPerLength;
    }

    synchronized void add(Prefix prefix) {
      SequencedSet<Prefix> alike = due.computeIfAbsent(prefix.length(), _ -> new SaltedSet<>(SALT));
      if (alike.size() < roomPerLength) {
        alike.add(prefix);
      }
    }

    synchronized List<Detection> release(long nowMillis) {
      var released = new ArrayList<Detection>();
      while (!due.isEmpty() && budget.take(nowMillis)) {
        var turn = due.pollFirstEntry();
        Entry benign = Entry.confirmation(turn.getValue().removeFirst(), false);
        released.add(new Detection(benign, Strength.ALARM, nowMillis));
        if (!turn.getValue().isEmpty()) {
          due.put(turn.getKey(), turn.getValue());
        }
      }
      return released;
    }
  }

  Vouching(Allowlist partners) {
    this.partners = partners;
  }

  /** The node says that the prefix is watched. */
  public void accused(Prefix prefix) {
    if (partners.covers(prefix)) {
      watches.add(prefix);
    }
  }

  /** The node says that the prefix is blocked. */
  public void blocked(Prefix prefix) {
    if (partners.covers(prefix)) {
      blocks.add(prefix);
    }
  }

  /** What is due for watches. */
  List<Detection> release(long nowMillis) {
    return watches.release(nowMillis);
  }

  List<Detection> releaseForBlocks(long nowMillis) {
    return blocks.release(nowMillis);
  }
}
