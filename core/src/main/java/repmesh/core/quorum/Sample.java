package repmesh.core.quorum;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collections;
import java.util.random.RandomGenerator;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Domain;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Signer;

/**
 * Seats other than this node's, drawn in private, so that liars cannot arrange to be most of it. It
 * is the first members of a shuffle of them all, and can take in more or fewer of that.
 */
public final class Sample {
  public static final Sample NOBODY = new Sample(IntList.of(), 0, 0);

  private static final double ODDS = 1e-10;

  private final IntList shuffled;
  private final int seatsInAll;
  private final IntList seats;
  private final int liarsAtMost;

  private Sample(IntList shuffled, int seatsInAll, int size) {
    this.shuffled = shuffled;
    this.seatsInAll = seatsInAll;
    this.seats = shuffled.subList(0, Math.min(size, shuffled.size()));
    this.liarsAtMost = liarsAmong(seats.size(), shuffled.size(), Roster.liarsAmong(seatsInAll));
  }

  public static Sample draw(Roster roster, int ownNumber, int size, RandomGenerator random) {
    IntList others = othersOf(roster, ownNumber);
    Collections.shuffle(others, random);
    return new Sample(others, roster.seatCount(), size);
  }

  /**
   * The draw that follows from a private key and the seats. So a node that has lost its disk still
   * knows whom it trusted with its pages.
   */
  public static Sample ofKey(Roster roster, int ownNumber, int size, Signer key) {
    IntList others = othersOf(roster, ownNumber);
    byte[] secret =
        key.sign(
            Domain.SAMPLE.message(
                roster.meshId(), out -> others.forEach((int seat) -> out.number(seat))));
    long[] ranks = new long[roster.rows().size()];
    for (int seat : others) {
      var seed = new ByteWriter();
      seed.bytes(secret);
      seed.number(seat);
      ranks[seat] = Hash.of(seed.toBytes()).a();
    }
    others.sort((int one, int other) -> Long.compare(ranks[one], ranks[other]));
    return new Sample(others, roster.seatCount(), size);
  }

  private static IntList othersOf(Roster roster, int ownNumber) {
    return IntArrayList.toList(
        roster.seats().stream().mapToInt(Reporter::number).filter(seat -> seat != ownNumber));
  }

  /** The first so many of the same shuffle. */
  public Sample resized(int size) {
    return new Sample(shuffled, seatsInAll, size);
  }

  public IntList seats() {
    return seats;
  }

  public int size() {
    return seats.size();
  }

  public boolean isEverySeat() {
    return seats.size() == shuffled.size();
  }

  public int liarsAtMost() {
    return liarsAtMost;
  }

  /**
   * The same by credibility: the seats that may have lost theirs, and under 20% of the rest. A node
   * that does not know the weights cannot tell which those are.
   */
  public int liarsOfAnyWeightAtMost() {
    int all = Roster.liarsOfAnyWeightAmong(seatsInAll);
    return liarsAmong(seats.size(), shuffled.size(), Math.min(all, shuffled.size()));
  }

  /** The most of its members that are among any seats which, with this node, are no majority. */
  public int minorityAtMost() {
    return liarsAmong(seats.size(), shuffled.size(), Math.max(0, seatsInAll / 2 - 1));
  }

  /** So many answers that the honest outnumber the liars, and with this node are most of it. */
  public int majority() {
    int needed = Math.max(2 * liarsAtMost + 1, (size() + 1) / 2);
    return isEverySeat() ? Math.min(size(), needed) : needed;
  }

  /** The number of liars that a draw exceeds with odds below one in ten billion. */
  static int liarsAmong(int drawn, int seats, int liars) {
    return Draws.liarsAmong(drawn, seats, liars, ODDS);
  }
}
