package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import repmesh.core.quorum.Draws;

/**
 * Seats that are sent each sealed page with entries, besides the witnesses. Everyone knows who the
 * witnesses are, so in a large mesh liars can be all of them, and can give receipts for nothing.
 *
 * <p>The keepers are the first so many of an order that is drawn once, in private. The attacker may
 * choose who answers, so a silent keeper is never replaced: in time the liars would be all of them.
 * The sample is widened instead, and then more of it must answer.
 */
final class Keepers {
  /** Enough for two to be honest in a mesh of any size, if all answer. */
  private static final int USUAL_MOST = 18;

  /** Enough with half the seats out of reach. */
  private static final int MOST = 256;

  /** For each size of the sample. The fleet's odds add up over sizes, draws and nodes. */
  private static final double ODDS = 2.5e-11;

  /** With 40% of the seats away, a wider sample gains on its own needs about this slowly. */
  private static final int SEATS_PER_MISSING_RECEIPT = 8;

  private final IntList order;
  private final int candidateCount;
  private final int liars;
  private final int usualSize;
  private final Int2IntMap liarsBySize = new Int2IntOpenHashMap();
  private int size;

  /**
   * @param shuffled the candidates, in an order drawn in private
   * @param liars the most that there can be in the whole mesh
   */
  Keepers(IntList shuffled, int liars, int witnesses) {
    this.candidateCount = shuffled.size();
    this.order = new IntArrayList(shuffled.subList(0, Math.min(MOST, candidateCount)));
    this.liars = liars;
    this.usualSize =
        Math.clamp((long) Round.COPIES + liars - witnesses, 0, Math.min(USUAL_MOST, order.size()));
    this.size = usualSize;
  }

  /** Whether pages go to keepers even while all is well. */
  boolean areUsual() {
    return usualSize > 0;
  }

  /** Those to whom a page goes now. */
  IntList seats() {
    return order.subList(0, size);
  }

  /**
   * Whether two honest seats other than the author are among those that gave a receipt.
   *
   * @param asked the most keepers that the page has gone to
   */
  boolean proveCopies(IntSet receipts, int asked) {
    return missing(receipts, asked, smallestProof(receipts, asked)) <= 0;
  }

  /**
   * Once the keepers have had their time, sizes the sample by what they did: wider if their
   * receipts prove too little, and else as narrow as would have done.
   */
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
    return Round.COPIES - 1 + Math.min(liars - outside, liarsAmongFirst(sampled)) - inSample;
  }

  int liarsAmongFirst(int count) {
    return liarsBySize.computeIfAbsent(
        count, (int drawn) -> Draws.liarsAmong(drawn, candidateCount, liars, ODDS));
  }

  private int countAmongFirst(int count, IntSet receipts) {
    return (int) order.intStream().limit(count).filter(receipts::contains).count();
  }

  /** Each size is another chance for the liars, so they are a fifth apart. */
  int nextSize(int from) {
    return Math.min(order.size(), from + Math.max(2, Math.ceilDiv(from, 5)));
  }
}
