package repmesh.core.replication.finality;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Head;

/**
 * The hashes of some consecutive pages, and when each was marked. A node marks every page of the
 * mesh, so they are in a ring that makes no garbage.
 */
final class RecentPages {
  private static final int LONGS_PER_PAGE = 5;

  private long[] ring = new long[4 * LONGS_PER_PAGE];
  private long first;
  private int size;

  /** It becomes the last. Earlier pages stay only if they lead up to it without a gap. */
  void append(Head page, long uptimeMillis) {
    if (!has(page.number() - 1)) {
      first = page.number();
    }
    size = (int) (page.number() - first);
    if (size * LONGS_PER_PAGE == ring.length) {
      // Each page's new place is its old one in one of the two halves.
      ring = Arrays.copyOf(ring, 2 * ring.length);
      System.arraycopy(ring, 0, ring, ring.length / 2, ring.length / 2);
    }
    size++;
    int at = placeOf(page.number());
    ring[at] = page.hash().a();
    ring[at + 1] = page.hash().b();
    ring[at + 2] = page.hash().c();
    ring[at + 3] = page.hash().d();
    ring[at + 4] = uptimeMillis;
  }

  long loadAhead() {
    return ring[placeOf(next() - 1)] + ring[placeOf(next()) + LONGS_PER_PAGE - 1];
  }

  int size() {
    return size;
  }

  /** The page after the last. */
  long next() {
    return first + size;
  }

  List<Head> before(long number) {
    return LongStream.range(first, Math.min(number, next()))
        .mapToObj(it -> Objects.requireNonNull(get(it)))
        .toList();
  }

  void dropAfter(long number) {
    size = Math.clamp(number + 1 - first, 0, size);
  }

  void clear() {
    size = 0;
  }

  void dropBefore(long number) {
    int dropped = Math.clamp(number - first, 0, size);
    first += dropped;
    size -= dropped;
  }

  @Nullable Head get(long number) {
    if (!has(number)) {
      return null;
    }
    int at = placeOf(number);
    return new Head(number, new Hash(ring[at], ring[at + 1], ring[at + 2], ring[at + 3]));
  }

  @Nullable Head ceiling(long number) {
    return get(Math.max(number, first));
  }

  /** When the first page from that number on was marked. */
  long markedMillis(long from, long otherwise) {
    long number = Math.max(from, first);
    return has(number) ? ring[placeOf(number) + 4] : otherwise;
  }

  private boolean has(long number) {
    return number >= first && number < first + size;
  }

  private int placeOf(long number) {
    return (int) (number & (ring.length / LONGS_PER_PAGE - 1)) * LONGS_PER_PAGE;
  }
}
