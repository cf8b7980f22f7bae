package repmesh.lab.rig;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicLongArray;
import repmesh.core.log.Prefix;

/**
 * A small number for each of millions of prefixes, which one thread writes and any thread reads.
 * The seats ask millions of times a second, so an answer costs one look into memory.
 *
 * <p>A slot is 40 bits of the prefix's hash and then the number. No slot is ever given up, and when
 * there is none left the prefix keeps the usual number.
 */
final class Gauges {
  static final int MAX_VALUE = (1 << 24) - 1;

  private static final int MOST_PROBES = 64;

  private final AtomicLongArray slots;
  private final int usual;

  /** {@code usual} is the number of every prefix that has been given no other. */
  Gauges(int slotBits, int usual) {
    this.slots = new AtomicLongArray(1 << slotBits);
    this.usual = usual;
  }

  static long hash(Prefix prefix) {
    return HashCommon.murmurHash3(
        HashCommon.murmurHash3(prefix.high()) + 31 * prefix.low() + prefix.length());
  }

  int get(Prefix prefix) {
    long hash = hash(prefix);
    int place = placeOf(hash);
    long slot = place < 0 ? 0 : slots.getAcquire(place);
    return slot != 0 && tag(slot) == tag(hash) ? (int) (slot & MAX_VALUE) : usual;
  }

  void set(Prefix prefix, int value) {
    long hash = hash(prefix);
    int place = placeOf(hash);
    if (place >= 0 && (value != usual || slots.getPlain(place) != 0)) {
      slots.setRelease(place, tag(hash) | value);
    }
  }

  /** The slot that has this hash or is free for it, or -1. */
  private int placeOf(long hash) {
    for (int probe = 0; probe < MOST_PROBES; probe++) {
      int place = (int) (hash + probe) & (slots.length() - 1);
      long slot = slots.getAcquire(place);
      if (slot == 0 || tag(slot) == tag(hash)) {
        return place;
      }
    }
    return -1;
  }

  private static long tag(long bits) {
    return bits & ~MAX_VALUE;
  }
}
