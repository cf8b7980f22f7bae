package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.TreeMap;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;

/**
 * Seats that hold this node's pages besides its witnesses. Everyone knows who the witnesses are, so
 * in a large mesh liars can be all of them, and can give receipts for nothing.
 *
 * <p>The keepers are the first so many of a private order. The attacker may choose who answers, so
 * a silent keeper is never replaced: in time the liars would be all of them. The sample is widened
 * instead, and then more of it must answer. See journal/three-copies.md.
 */
final class Keepers {
  /** Enough for two to be honest in a mesh of any size, if all answer. */
  private static final int USUAL_MOST = 18;

  /** Enough with half the seats out of reach. */
  private static final int MOST = 256;

  /** Of so many, expected, three are honest at the {@link #ODDS}. */
  private static final int VOLUNTEERS = 40;

  /** For each size of the sample. The fleet's odds add up over sizes, rosters and nodes. */
  private static final double ODDS = 2.5e-11;

  /** With 40% of the seats away, a wider sample gains on its own needs about this slowly. */
  private static final int SEATS_PER_MISSING_RECEIPT = 8;

  private final IntList order;
  private final int candidates;
  private final int liars;
  private final int usualSize;
  private final Int2IntMap liarsBySize = new Int2IntOpenHashMap();
  private int size;

  /** {@code liars} is the most that there can be in the whole mesh. */
  Keepers(IntSet candidates, Hash secret, int liars, int witnesses) {
    this.order = inOrder(candidates, secret).subList(0, Math.min(MOST, candidates.size()));
    this.candidates = candidates.size();
    this.liars = liars;
    this.usualSize =
        Math.clamp(
            (long) Placement.COPIES + liars - witnesses, 0, Math.min(USUAL_MOST, order.size()));
    this.size = usualSize;
  }

  /**
   * The chance with which each seat stands in for keepers that are gone, when that share of the
   * keys has been retired. The fewer the keepers, the less any can be spared.
   */
  double volunteerChance(double retiredShare) {
    double need = 3 * retiredShare + 1 - (double) usualSize / USUAL_MOST;
    return usualSize == 0 || retiredShare == 0 ? 0 : Math.min(1, need) * VOLUNTEERS / candidates;
  }

  /** Those to whom a page goes now. */
  IntList seats() {
    return order.subList(0, size);
  }

  /**
   * Whether two honest seats are among those that gave a receipt.
   *
   * @param asked the most keepers that the page has gone to
   */
  boolean proveCopies(IntSet receipts, int asked) {
    return missing(receipts, asked, smallestProof(receipts, asked)) <= 0;
  }

  /** Widens the sample if the receipts prove too little, or else narrows it to what would do. */
  void resize(IntSet receipts, int asked) {
    int proof = smallestProof(receipts, asked);
    int missing = missing(receipts, asked, proof);
    if (missing <= 0) {
      size = proof;
    }
    while (missing > 0
        && size < Math.min(order.size(), asked + SEATS_PER_MISSING_RECEIPT * missing)) {
      size = nextSize(size);
    }
  }

  /** The number of liars that so many keepers exceed only at less than the {@link #ODDS}. */
  int liarsAmongFirst(int drawn) {
    int most = Math.min(drawn, liars);
    int honest = candidates - liars;
    if (drawn == candidates || honest <= 0) {
      return most;
    }
    double tail = 0;
    for (int count = most; count > 0; count--) {
      tail +=
          StrictMath.exp(
              logChoose(liars, count)
                  + logChoose(honest, drawn - count)
                  - logChoose(candidates, drawn));
      if (tail >= ODDS) {
        return count;
      }
    }
    return 0;
  }

  /** The smallest size at which no receipt is missing, or else all that were asked. */
  private int smallestProof(IntSet receipts, int asked) {
    int tried = usualSize;
    while (tried < Math.min(asked, order.size()) && missing(receipts, asked, tried) > 0) {
      tried = nextSize(tried);
    }
    return tried;
  }

  /**
   * How many more receipts it would take, had only {@code sampled} keepers been asked, to outnumber
   * the liars of the whole mesh or those of the sample.
   */
  private int missing(IntSet receipts, int asked, int sampled) {
    int inSample = countAmongFirst(sampled, receipts);
    int outside = receipts.size() - countAmongFirst(Math.max(asked, sampled), receipts);
    int sampledLiars = liarsBySize.computeIfAbsent(sampled, (int drawn) -> liarsAmongFirst(drawn));
    return Placement.COPIES - 1 + Math.min(liars - outside, sampledLiars) - inSample;
  }

  private int countAmongFirst(int count, IntSet receipts) {
    return (int) order.intStream().limit(count).filter(receipts::contains).count();
  }

  /** Each size is another chance for the liars, so they are a fifth apart. */
  private int nextSize(int from) {
    return Math.min(order.size(), from + Math.max(2, Math.ceilDiv(from, 5)));
  }

  static IntList inOrder(IntSet seats, Hash secret) {
    var byRank = new TreeMap<Long, Integer>();
    seats.forEach((int seat) -> byRank.put(rank(secret, seat), seat));
    return new IntArrayList(byRank.values());
  }

  static long rank(Hash secret, int seat) {
    var out = new ByteWriter();
    secret.write(out);
    out.number(seat);
    return Hash.of(out.toBytes()).a();
  }

  private static double logChoose(int n, int k) {
    double sum = 0;
    for (int i = 1; i <= k; i++) {
      sum += StrictMath.log((double) (n - k + i) / i);
    }
    return sum;
  }
}
