package repmesh.core.quorum;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Entry;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.trust.Weights;

/**
 * What tallies need of a roster: who has a seat and where, and the bars to meet. They know a seat
 * by the number of its current key, so nothing that a replaced key said counts.
 */
public final class Seats {
  private static final int NO_SITE = -1;

  private final Roster roster;
  private final int[] siteBySeat;
  private final int count;
  private final int liarsAtMost;
  private final long digest;
  private final long onePoint;
  private final long floor;
  private final long threshold;
  private final long beyondDoubt;

  Seats(Roster roster, Rules rules) {
    siteBySeat = new int[roster.rows().size()];
    Arrays.fill(siteBySeat, NO_SITE);
    var sites = new HashMap<String, Integer>();
    for (Reporter seat : roster.seats()) {
      sites.putIfAbsent(seat.site(), sites.size());
      siteBySeat[seat.number()] = sites.getOrDefault(seat.site(), NO_SITE);
    }
    this.roster = roster;
    count = roster.seatCount();
    liarsAtMost = roster.liarsAtMost();
    byte[] numbers =
        ByteWriter.encode(out -> roster.seats().forEach(seat -> out.number(seat.number())));
    digest = (Hash.of(numbers).a() & ByteReader.MAX_NUMBER) | 1;
    long basisPoints = Math.round(rules.threshold() * 10_000);
    onePoint = bar(100);
    floor = bar(basisPoints - 100);
    threshold = bar(basisPoints);
    beyondDoubt = bar(basisPoints + 100);
  }

  public int count() {
    return count;
  }

  /** Every seat's number is below this. */
  public int limit() {
    return siteBySeat.length;
  }

  public int liarsAtMost() {
    return liarsAtMost;
  }

  /** Of the keys that count. */
  public BitSet numbers() {
    var numbers = new BitSet();
    roster.seats().forEach(seat -> numbers.set(seat.number()));
    return numbers;
  }

  /** Names the keys that count, so that a word given under others can be told apart. Never 0. */
  public long digest() {
    return digest;
  }

  /**
   * The credibility that liars cannot muster in a draw that holds at most so many of their seats.
   * With all of them in it, that is 20% of the seats. In full credit it takes just one seat more.
   */
  public long beyondLiarsAmong(int liars) {
    return Math.ceilDiv((liars + 1L) * count * Weights.FULL, 5L * (liarsAtMost + 1));
  }

  /** False for a guest, and for a key that waits or is retired. */
  public boolean has(int seat) {
    return seat < siteBySeat.length && siteBySeat[seat] != NO_SITE;
  }

  public Roster roster() {
    return roster;
  }

  public int siteOf(int seat) {
    return siteBySeat[seat];
  }

  /** A point of support, and the bar for a watch. Bars are sums of weight times confidence. */
  public long onePoint() {
    return onePoint;
  }

  /** Under this there is no quorum, whoever says so. */
  public long floor() {
    return floor;
  }

  /** At this a node needs nobody's word. */
  public long threshold() {
    return threshold;
  }

  /** At this a node knows that every other reaches the threshold by itself. */
  public long beyondDoubt() {
    return beyondDoubt;
  }

  /** At this the honest reach the threshold by themselves. */
  public long beyondTheLiars() {
    return threshold + (long) liarsAtMost() * Weights.FULL * Entry.CERTAIN;
  }

  public double share(long tally) {
    return tally / ((double) count * Weights.FULL * Entry.CERTAIN);
  }

  private long bar(long basisPoints) {
    return Math.ceilDiv(basisPoints * count * Weights.FULL * Entry.CERTAIN, 10_000);
  }
}
