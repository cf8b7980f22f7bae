package repmesh.core.roster;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Splits the seats into cells of like size, and says who witnesses which log in each. Every node
 * works out the same from the same roster.
 */
public final class Cells {
  private static final int FEWEST_WITNESSES = 16;
  private static final int MOST_WITNESSES = 40;

  private final List<IntList> cells = new ArrayList<>();
  private final int[] cellOfRow;

  /** A new key takes its seat's place, or it would move the witnesses of every log. */
  private final int[] seatOfRow;

  /** By row and cell, each plus one, or 0 until it is asked for. Threads that race agree. */
  private final int[] witnesses;

  public Cells(Roster roster) {
    int seats = roster.seatCount();
    double size = (double) seats / witnessesFor(seats);
    var sites = new TreeMap<String, IntList>();
    seatOfRow = roster.rows().stream().mapToInt(Reporter::seat).toArray();
    roster.seats().stream()
        .sorted(Comparator.comparingInt(Reporter::seat))
        .forEach(
            seat -> sites.computeIfAbsent(seat.site(), _ -> new IntArrayList()).add(seat.number()));
    var tinySites = new IntArrayList();
    for (IntList site : sites.values()) {
      if (site.size() < size / 2) {
        tinySites.addAll(site);
      } else {
        split(site, size);
      }
    }
    split(tinySites, size);
    witnesses = new int[seatOfRow.length * cells.size()];
    cellOfRow = new int[roster.rows().size()];
    for (int cell = 0; cell < cells.size(); cell++) {
      for (int row : cells.get(cell)) {
        cellOfRow[row] = cell;
      }
    }
    for (Reporter seat : roster.listed()) {
      if (seat.waiting()) {
        IntList near = sites.get(seat.site());
        cellOfRow[seat.number()] =
            near == null
                ? seat.number() % cells.size()
                : cellOfRow[near.getInt(seat.number() % near.size())];
      }
    }
  }

  /** How many witnesses to aim for. Uneven sites can make it a few more or fewer. */
  private static int witnessesFor(int seats) {
    long balanced = (long) Math.ceil(0.75 * Math.sqrt(seats));
    return Math.min(seats, Math.clamp(balanced, FEWEST_WITNESSES, MOST_WITNESSES));
  }

  public int count() {
    return cells.size();
  }

  public IntList members(int cell) {
    return cells.get(cell);
  }

  /** The cell of a seat, or the one through which a guest or a waiting seat follows the logs. */
  public int cellOf(Reporter reporter) {
    return cellOfRow[reporter.sponsor()];
  }

  int cellOfRow(int row) {
    return cellOfRow[row];
  }

  /** The member of a cell that witnesses a log when all is well. */
  public int witness(int cell, int log) {
    if (log >= seatOfRow.length) {
      return firstInLine(cell, log, _ -> true);
    }
    int place = log * count() + cell;
    int witness = witnesses[place] - 1;
    if (witness < 0) {
      witness = firstInLine(cell, log, _ -> true);
      witnesses[place] = witness + 1;
    }
    return witness;
  }

  /**
   * The first {@code able} member in the cell's line of stand-ins for a log, or -1. The author is
   * last in line, since it has a copy anyway.
   */
  public int firstInLine(int cell, int log, IntPredicate able) {
    IntList members = cells.get(cell);
    int first = -1;
    long firstRank = -1;
    for (int i = 0; i < members.size(); i++) {
      int member = members.getInt(i);
      long rank =
          member == log ? 0 : HashCommon.murmurHash3((long) log << 32 | seatOfRow[member]) >>> 1;
      if (rank > firstRank && able.test(member)) {
        first = member;
        firstRank = rank;
      }
    }
    return first;
  }

  private void split(IntList seats, double size) {
    int parts = Math.min(seats.size(), (int) Math.max(1, Math.round(seats.size() / size)));
    for (int part = 0; part < parts; part++) {
      cells.add(
          IntList.of(
              seats
                  .subList(part * seats.size() / parts, (part + 1) * seats.size() / parts)
                  .toIntArray()));
    }
  }
}
