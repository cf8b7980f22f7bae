package repmesh.core.roster;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Says which seats keep each whole log. Everyone knows them, and liars choose their seats, so they
 * are more than can be captured.
 *
 * <p>Each log has a public order of all seats: its author, its witnesses, and then the others by
 * their distance from the author on a ring. Its holders are the first of that order. Distance is
 * mutual, so two seats serve each other's logs over one link, and a new seat displaces few others.
 */
public final class Holders {
  /** Promise 1. */
  public static final int HONEST_COPIES = 3;

  private static final int SEATS_PER_SPARE = 8;

  private final Roster roster;
  private final Cells cells;

  /** The seats that count, by their points. */
  private final int[] ring;

  private final long[] points;
  private final int[] placeOfRow;

  public Holders(Roster roster, Cells cells) {
    this.roster = roster;
    this.cells = cells;
    ring =
        roster.seats().stream()
            .sorted(Comparator.comparingLong(seat -> pointOf(seat.number())))
            .mapToInt(Reporter::number)
            .toArray();
    points = Arrays.stream(ring).mapToLong(this::pointOf).toArray();
    placeOfRow = IntStream.range(0, roster.rows().size()).map(this::searchPlaceOf).toArray();
  }

  /** So many copies include three honest ones, whichever seats lie. */
  public static int copiesNeeded(Roster roster) {
    return roster.liarsAtMost() + HONEST_COPIES;
  }

  /** How many seats to ask when so many must answer, so that a few slow ones cost nothing. */
  public static int withSpares(int needed) {
    return needed + needed / SEATS_PER_SPARE;
  }

  /** Every seat that counts. */
  public IntList order(int log) {
    return first(ring.length, log);
  }

  /** In their order. */
  public IntList of(int log) {
    return first(withSpares(copiesNeeded(roster)), log);
  }

  /** Whether the seat is one {@link #of} the log's holders. Quick enough to ask of every log. */
  public boolean includes(int seat, int log) {
    if (!counts(seat)) {
      return false;
    }
    if (seat == log || cells.witness(cells.cellOf(roster.rows().get(seat)), log) == seat) {
      return true;
    }
    int start = placeOf(log);
    int nearer = stepsTo(seat, start);
    int room = withSpares(copiesNeeded(roster)) - nearer;
    // The author and the witnesses come first, however far away they are.
    return room > cells.count() + 1
        || (room > 0
            && first(0, log).intStream().filter(it -> stepsTo(it, start) > nearer).count() < room);
  }

  /** Never fewer than the author and the witnesses. */
  private IntList first(int count, int log) {
    IntSet seats = new IntLinkedOpenHashSet(count);
    if (counts(log)) {
      seats.add(log);
    }
    for (int cell = 0; cell < cells.count(); cell++) {
      seats.add(cells.witness(cell, log));
    }
    int start = placeOf(log);
    for (int step = 0; step < ring.length && seats.size() < count; step++) {
      int offset = step % 2 == 0 ? step / 2 : -(step + 1) / 2;
      seats.add(ring[Math.floorMod(start + offset, ring.length)]);
    }
    return new IntArrayList(seats);
  }

  /** The step at which {@link #first} reaches the seat. */
  private int stepsTo(int seat, int start) {
    int ahead = Math.floorMod(placeOf(seat) - start, ring.length);
    return Math.min(2 * ahead, 2 * (ring.length - ahead) - 1);
  }

  private boolean counts(int reporter) {
    return reporter < roster.rows().size() && roster.rows().get(reporter).isSeated();
  }

  /** Where a reporter is on the ring, or would be. */
  private int placeOf(int reporter) {
    return reporter < placeOfRow.length ? placeOfRow[reporter] : searchPlaceOf(reporter);
  }

  private int searchPlaceOf(int reporter) {
    int found = Arrays.binarySearch(points, pointOf(reporter));
    return found >= 0 ? found : -found - 1;
  }

  /** A new key takes its seat's point, and so its duties. */
  private long pointOf(int reporter) {
    int seat = reporter < roster.rows().size() ? roster.rows().get(reporter).seat() : reporter;
    return HashCommon.murmurHash3((long) seat);
  }
}
