package repmesh.core.roster;

/**
 * Every number by which a large mesh behaves unlike a small one. Real nodes all run {@link
 * #STANDARD}, and no operator can change it. A test scales it down, so that a few seats take the
 * paths of thousands.
 *
 * <p>What follows from the liars' 20% is arithmetic and is not here: the size of a quorum, and the
 * most liars that a sample can hold.
 *
 * @param sampleSize how many seats a node asks in private; in a mesh no larger, that is everyone
 * @param fewestWitnesses of each log; up to this many seats, everyone witnesses everything
 * @param mostWitnesses beyond this many, each only stands for more seats
 * @param mostCells there is a cell for each of a log's witnesses, unless that makes more than this
 * @param mostSeatsToCompare up to this many seats, nodes compare even the newest minutes of
 *     credibility, and probe each other more often
 * @param mostSeatsToDial up to this many seats, dialling them all for one search is cheap
 * @param fewestSeatsToHoldBack a smaller mesh can afford to hear every verdict, and needs to: one
 *     sensor at each of three sites starts a watch there
 * @param untoldPercent under this share of a cell may leave a cold prefix untold
 * @param loadFactor each seat stands for this many in the budgets that pace pages and messages
 */
public record Profile(
    int sampleSize,
    int fewestWitnesses,
    int mostWitnesses,
    int mostCells,
    int mostSeatsToCompare,
    int mostSeatsToDial,
    int fewestSeatsToHoldBack,
    int untoldPercent,
    int loadFactor) {
  public static final Profile STANDARD =
      new Profile(128, 16, 40, Integer.MAX_VALUE, 32, 200, 301, 12, 1);

  /**
   * The modes of the largest mesh, at any size. The sample must be over twice the liars that it can
   * hold, which in a mesh of tens is all the liars. The witnesses stay as many as they are: fewer
   * could neither outlast the lost disks nor outvote the liars that the promises allow for.
   */
  public static Profile scaledDown(int sampleSize, int cells, int loadFactor) {
    return new Profile(
        sampleSize,
        STANDARD.fewestWitnesses,
        STANDARD.mostWitnesses,
        cells,
        0,
        0,
        0,
        STANDARD.untoldPercent,
        loadFactor);
  }

  /** For comparing the rule with others. At 0, every cold verdict is told. */
  public Profile leavingUntold(int percent) {
    return new Profile(
        sampleSize,
        fewestWitnesses,
        mostWitnesses,
        mostCells,
        mostSeatsToCompare,
        mostSeatsToDial,
        fewestSeatsToHoldBack,
        percent,
        loadFactor);
  }

  /** How many witnesses to aim for. Uneven sites can make it a few more or fewer. */
  public int witnessesFor(int seats) {
    long balanced = (long) Math.ceil(0.75 * Math.sqrt(seats));
    return Math.min(seats, Math.clamp(balanced, fewestWitnesses, mostWitnesses));
  }

  /** Whether reporters keep quiet about what is cold, or already blocked. */
  public boolean holdsBack(int seats) {
    return seats >= fewestSeatsToHoldBack;
  }

  /** Whether a seal waits for most of the seats. It does where the witnesses are about so many. */
  public boolean sealsByMostSeats(int seats) {
    return seats <= 2 * fewestWitnesses;
  }

  /** Whether a cell of that size may leave even one accusation of a cold prefix untold. */
  public boolean leavesUntold(int seats, int cellSize) {
    return holdsBack(seats) && cellSize * untoldPercent > 100;
  }

  /**
   * A prefix is warm, and all is told of it, once it lacks no more than this of the threshold, in
   * hundredths of a seat: what the cells may leave untold, and a point by which weights may differ.
   */
  public int warmHeadroom(int seats) {
    return (untoldPercent + 1) * seats;
  }

  /**
   * How long a node waits before it dials every seat for want of answers. That is about what the
   * dials would cost it, and those whom it lacks may only be starting, or slow.
   */
  public long diallingMillis(int seats) {
    return 10L * Math.max(0, seats - 1 - sampleSize);
  }

  /** The number of seats to budget for, where there are so many. Never for counting a quorum. */
  public int loadOf(int seats) {
    return seats * loadFactor;
  }

  @Override
  public String toString() {
    return equals(STANDARD)
        ? "standard"
        : "samples of %d, %d cells, load x%d".formatted(sampleSize, mostCells, loadFactor);
  }
}
