package repmesh.sensor.read;

import java.security.SecureRandom;
import java.util.Arrays;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;

/**
 * Counts sampled traffic from one network to one host only as far as one place has seen it. Two
 * routers on its path sample different connections, and so do two that each carry half of it. Only
 * the larger of their counts holds in both cases.
 *
 * <p>The room is fixed, and a path pushes out any other in its slot.
 */
final class BusiestPlace {
  private static final Salt SALT = Salt.draw(new SecureRandom());
  private static final int SLOTS = 1 << 16;
  private static final int PLACES_PER_SLOT = 4;
  private static final int PERIOD_MILLIS = 30_000;
  private static final int V4_NETWORK_BITS = 24;
  private static final int V6_NETWORK_BITS = 48;

  private final int[] checks = new int[SLOTS];
  private final float[] admitted = new float[SLOTS];
  private final int[] places = new int[SLOTS * PLACES_PER_SLOT];
  private final float[] packets = new float[SLOTS * PLACES_PER_SLOT];

  /** Whether, with this flow, that place has seen more than was admitted from all places. */
  boolean admits(Flow flow, int place) {
    int slot = slotOf(flow);
    int at = counterOf(slot, place);
    float more = (float) flow.packets();
    boolean isNews = packets[at] + more / 2 >= admitted[slot];
    packets[at] += more;
    admitted[slot] += isNews ? more : 0;
    return isNews;
  }

  private int slotOf(Flow flow) {
    Prefix network =
        flow.source().widenedTo(flow.source().v6() ? V6_NETWORK_BITS : V4_NETWORK_BITS);
    long period = flow.atMillis() / PERIOD_MILLIS;
    long hash =
        SALT.mix(
            SALT.mix(network.hash(SALT), flow.destination().hash(SALT)),
            flow.fate() == Flow.Fate.ONE_WAY ? period : ~period);
    int slot = (int) hash & (SLOTS - 1);
    if (checks[slot] != (int) (hash >>> 32)) {
      checks[slot] = (int) (hash >>> 32);
      admitted[slot] = 0;
      Arrays.fill(packets, slot * PLACES_PER_SLOT, (slot + 1) * PLACES_PER_SLOT, 0);
    }
    return slot;
  }

  /** The place's own, or else the smallest, emptied. */
  private int counterOf(int slot, int place) {
    int smallest = slot * PLACES_PER_SLOT;
    for (int at = smallest; at < (slot + 1) * PLACES_PER_SLOT; at++) {
      if (places[at] == place) {
        return at;
      }
      smallest = packets[at] < packets[smallest] ? at : smallest;
    }
    places[smallest] = place;
    packets[smallest] = 0;
    return smallest;
  }
}
