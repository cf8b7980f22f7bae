package repmesh.core.credibility;

import it.unimi.dsi.fastutil.chars.CharArrays;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMaps;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.credibility.TrimmedCount.Claim;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.CompactMap;
import repmesh.core.table.Salt;

/**
 * The right claims whose {@link SparseClaims} found no room. Liars can choose what fits, so those
 * must still make errors good. They are only counted, by seat, minute and confirmer, which takes
 * the same memory however many there are.
 */
final class UnscoredRights {
  private static final int MINUTE_BYTES = 96;

  /** Besides its confirmers, for which the table has charged. */
  private static final int PREFIX_BYTES = 72;

  /** So many pairs of a claim and a confirmer are passed in one unit of work. */
  private static final int PAIRS_PER_WORK = 16;

  /** One seat's claims of one minute. */
  private static final class Counts {
    char[] byConfirmer = {};
    int firstSlot = Integer.MAX_VALUE;
    int lastSlot;
  }

  /**
   * What has been counted of a prefix, since liars can have it judged again and again.
   *
   * @param seats a bit for each seat with a claim, modulo 64
   */
  private record Counted(long sinceMillis, long seats, int[] confirmers) {}

  private final Int2ObjectMap<Int2ObjectSortedMap<Counts>> bySeat = new Int2ObjectOpenHashMap<>();
  private final CompactMap<Prefix, Counted> counted;
  private long keptFromMillis;
  private long countsBytes;

  UnscoredRights(Salt salt) {
    counted = new CompactMap<>(salt);
  }

  long takenBytes() {
    return countsBytes + (long) counted.size() * PREFIX_BYTES;
  }

  /**
   * Counts what is new in {@code lost}, and returns the work done.
   *
   * @param scored what stays of the prefix
   * @param gainer is told of each seat whose counts have grown
   */
  long add(
      Prefix prefix,
      SparseClaims lost,
      @Nullable SparseClaims scored,
      Seats seats,
      long nowMillis,
      IntConsumer gainer) {
    Counted before = counted.get(prefix);
    if (before == null || before.sinceMillis < keptFromMillis) {
      before = new Counted(nowMillis, 0, new int[0]);
      before = scored == null ? before : with(before, scored, seats);
    }
    BitSet known = setOf(before.confirmers);
    long pairs = 0;
    for (int place = 0; place < lost.size(); place++) {
      int seat = lost.seatAt(place);
      Claim claim = lost.at(place, false, seats);
      pairs += claim.confirmers().length;
      for (int confirmer : claim.confirmers()) {
        if (!known.get(confirmer) || (before.seats & 1L << seat) == 0) {
          count(seat, claim.slot(), confirmer, seats);
          gainer.accept(seat);
        }
      }
    }
    if (pairs > 0) {
      counted.put(prefix, with(before, lost, seats));
    }
    return pairs / PAIRS_PER_WORK;
  }

  /** The prefix has found room, or has left the table. */
  void forget(Prefix prefix) {
    counted.remove(prefix);
  }

  /** Adds that seat's from that slot on, of the confirmers that have a say. */
  void addTo(List<Claim> claims, int seat, int fromSlot, Seats seats) {
    for (Counts counts : bySeat.getOrDefault(seat, Int2ObjectSortedMaps.emptyMap()).values()) {
      int slot = (counts.firstSlot + counts.lastSlot) / 2;
      for (int confirmer = 0; confirmer < counts.byConfirmer.length; confirmer++) {
        if (counts.byConfirmer[confirmer] > 0
            && slot >= fromSlot
            && seats.roughSay(confirmer) > 0) {
          claims.add(new Claim(slot, new int[] {confirmer}, counts.byConfirmer[confirmer]));
        }
      }
    }
  }

  void dropBefore(int minute) {
    keptFromMillis = minute * Minutes.MILLIS;
    for (Int2ObjectSortedMap<Counts> minutes : bySeat.values()) {
      while (!minutes.isEmpty() && minutes.firstIntKey() < minute) {
        countsBytes -= bytesOf(minutes.remove(minutes.firstIntKey()));
      }
    }
  }

  private void count(int seat, int slot, int confirmer, Seats seats) {
    Counts counts =
        bySeat
            .computeIfAbsent(seat, _ -> new Int2ObjectRBTreeMap<>())
            .computeIfAbsent(slot / Slots.PER_MINUTE, _ -> new Counts());
    countsBytes -= bytesOf(counts);
    counts.byConfirmer = CharArrays.ensureCapacity(counts.byConfirmer, seats.rows());
    countsBytes += bytesOf(counts);
    counts.firstSlot = Math.min(counts.firstSlot, slot);
    counts.lastSlot = Math.max(counts.lastSlot, slot);
    if (counts.byConfirmer[confirmer] < Character.MAX_VALUE) {
      counts.byConfirmer[confirmer]++;
    }
  }

  private static long bytesOf(Counts counts) {
    int length = counts.byConfirmer.length;
    return length == 0 ? 0 : MINUTE_BYTES + (long) Character.BYTES * length;
  }

  private static Counted with(Counted before, SparseClaims claims, Seats seats) {
    long claimants = before.seats;
    BitSet confirmers = setOf(before.confirmers);
    for (int place = 0; place < claims.size(); place++) {
      for (int confirmer : claims.at(place, false, seats).confirmers()) {
        claimants |= 1L << claims.seatAt(place);
        confirmers.set(confirmer);
      }
    }
    return new Counted(before.sinceMillis, claimants, confirmers.stream().toArray());
  }

  private static BitSet setOf(int[] seats) {
    var set = new BitSet();
    for (int seat : seats) {
      set.set(seat);
    }
    return set;
  }
}
