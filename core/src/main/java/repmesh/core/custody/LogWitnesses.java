package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;

/**
 * The seats whose word settles which page a log has. Other seats can only object: they take any
 * page that its author asks them to keep, so a thief of the key can make them as many as it likes.
 */
final class LogWitnesses {
  private final IntList seats;
  private final int liars;
  private final BooleanSupplier hasForked;
  private final boolean isWary;

  /** The fewest honest witnesses that hold a page which most have acknowledged. */
  private final int honestHolders;

  private final boolean areEverySeat;

  LogWitnesses(Directory directory, int log, BooleanSupplier hasForked) {
    this(directory, log, hasForked, false);
  }

  /**
   * An author that has forked is no witness of its own log.
   *
   * @param isWary whether to allow for a fork that nobody in reach knows of
   */
  LogWitnesses(Directory directory, int log, BooleanSupplier hasForked, boolean isWary) {
    this.isWary = isWary;
    Cells cells = directory.witnessGroups();
    this.seats =
        IntArrayList.toList(
            IntStream.range(0, cells.count())
                .map(cell -> cells.witness(cell, log))
                .filter(seat -> seat != log || !hasForked.getAsBoolean()));
    this.liars = directory.roster().liarsAtMost();
    this.hasForked = hasForked;
    this.honestHolders = cells.count() / 2 + 1 - liars;
    this.areEverySeat = cells.count() == directory.roster().seatCount();
  }

  boolean hasForked() {
    return hasForked.getAsBoolean();
  }

  IntList seats() {
    return seats;
  }

  boolean areMost(IntPredicate among) {
    return 2 * count(among) > seats.size();
  }

  /**
   * Honest witnesses that missed a page take a thief's in its place, and with the liars they can be
   * most. So after a fork the rest must be too few to be the honest holders of the true one. The
   * liars alone never stand in the way, so above 25 seats that can leave a doubt.
   */
  boolean areEnough(IntPredicate among) {
    long rest = seats.size() - count(among);
    return areMost(among) && (!(isWary || hasForked()) || rest < honestHolders || rest <= liars);
  }

  boolean outnumberLiars(IntPredicate among) {
    return count(among) > liars;
  }

  /** Whether so many seats could be all the honest ones that hold an acknowledged page. */
  boolean couldHideAPage(int silentSeats) {
    return silentSeats >= (areEverySeat ? honestHolders : Round.COPIES - 1);
  }

  /** Whether their word stands against any other. Above 80 seats they are too few for that. */
  boolean prove(IntPredicate among) {
    return areEnough(among) && outnumberLiars(among);
  }

  /** The highest page that they prove, where each vouches for those up to some number; or 0. */
  long provedUpTo(IntToLongFunction vouchesUpTo) {
    return seats
        .intStream()
        .mapToLong(vouchesUpTo)
        .filter(upTo -> prove(seat -> vouchesUpTo.applyAsLong(seat) >= upTo))
        .max()
        .orElse(0);
  }

  private long count(IntPredicate among) {
    return seats.intStream().filter(among).count();
  }
}
