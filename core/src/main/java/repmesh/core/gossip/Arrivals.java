package repmesh.core.gossip;

import repmesh.core.bytes.Hash;
import repmesh.core.log.Head;
import repmesh.core.table.Salt;

/**
 * A queue of items, each with what an offer needs. Every partner's sweep reads thousands, so they
 * lie in one ring that makes no garbage. Places count from the oldest.
 */
final class Arrivals {
  private static final ItemRef.Sort[] SORTS = ItemRef.Sort.values();
  private static final int KIND = 0;
  private static final int STAMP = 1;
  private static final int DUE = 2;
  private static final int NUMBER = 3;
  private static final int HASH = 4;
  private static final int LONGS = 8;

  private long[] ring = new long[16 * LONGS];
  private int first;
  private int size;

  void add(ItemRef.Sort sort, int reporter, long stampMillis, Head head, long dueMillis) {
    int at = append();
    Hash hash = head.hash();
    ring[at + KIND] = (long) sort.ordinal() << Integer.SIZE | reporter;
    ring[at + STAMP] = stampMillis;
    ring[at + DUE] = dueMillis;
    ring[at + NUMBER] = head.number();
    ring[at + HASH] = hash.a();
    ring[at + HASH + 1] = hash.b();
    ring[at + HASH + 2] = hash.c();
    ring[at + HASH + 3] = hash.d();
  }

  void moveFirstTo(Arrivals other) {
    int at = other.append();
    System.arraycopy(ring, first, other.ring, at, LONGS);
    dropFirst();
  }

  void dropFirst() {
    first = startOf(1);
    size--;
  }

  int size() {
    return size;
  }

  ItemRef.Sort sort(int place) {
    return SORTS[(int) (ring[startOf(place) + KIND] >>> Integer.SIZE)];
  }

  int reporter(int place) {
    return (int) ring[startOf(place) + KIND];
  }

  long stampMillis(int place) {
    return ring[startOf(place) + STAMP];
  }

  long dueMillis(int place) {
    return ring[startOf(place) + DUE];
  }

  long number(int place) {
    return ring[startOf(place) + NUMBER];
  }

  /** A page and its heartbeat add up alike, whether they came together or not. */
  int summand(int place, Salt salt) {
    int at = startOf(place);
    ItemRef.Sort sort = sort(place);
    long page = sort == ItemRef.Sort.HEARTBEAT ? 0 : salt.mix(ring[at + HASH], ring[at + HASH + 1]);
    long beat = sort == ItemRef.Sort.PAGE ? 0 : salt.mix(reporter(place), ring[at + STAMP]);
    return (int) (page + beat);
  }

  ItemRef ref(int place, Salt salt) {
    if (sort(place) == ItemRef.Sort.HEARTBEAT) {
      return ItemRef.heartbeat(reporter(place), stampMillis(place));
    }
    int at = startOf(place) + HASH;
    int fingerprint = ItemRef.fingerprint(ring[at], ring[at + 1], ring[at + 2], ring[at + 3], salt);
    return new ItemRef(
        sort(place), reporter(place), stampMillis(place), number(place), fingerprint, 0);
  }

  private int append() {
    if (size * LONGS == ring.length) {
      long[] larger = new long[2 * ring.length];
      System.arraycopy(ring, first, larger, 0, ring.length - first);
      System.arraycopy(ring, 0, larger, ring.length - first, first);
      ring = larger;
      first = 0;
    }
    return startOf(size++);
  }

  private int startOf(int place) {
    return (first + place * LONGS) & (ring.length - 1);
  }
}
