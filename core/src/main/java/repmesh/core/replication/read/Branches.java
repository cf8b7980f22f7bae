package repmesh.core.replication.read;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.membership.Quorums;
import repmesh.core.replication.finality.DatedPage;
import repmesh.core.replication.finality.Finality;
import repmesh.core.roster.Roster;

/**
 * Finds, within one poll, where each seat's line leaves this node's, and which branch is older.
 *
 * <p>A page that was acknowledged before its key was stolen was at A - f honest seats before any
 * rival existed. So if an honest seat had a rival before this node marked its own page, this node's
 * word has helped to acknowledge nothing there but for a key that had already forked.
 */
final class Branches {
  /** A bisection of this node's line with one seat. */
  private static final class Parting {
    /** The seat has this page of the line, and lacks {@code lacks}. */
    long has = -1;

    long lacks = Long.MAX_VALUE;
    long asked = -1;

    /** Its page after {@code has}, and by when it had that. */
    @Nullable Head next;

    long byMillis;
    long mark;
  }

  private final int log;
  private final IntList seats;
  private final Finality finality;
  private final Map<Integer, Parting> partings = new TreeMap<>();

  Branches(int log, IntList seats, Finality finality) {
    this.log = log;
    this.seats = seats;
    this.finality = finality;
  }

  /**
   * Takes an answer whose mark is not known to be on the line. Returns what to ask next, if any.
   */
  @Nullable Head narrow(int seat, MarkReport report) {
    Parting parting = partings.computeIfAbsent(seat, _ -> new Parting());
    parting.mark = report.mark().number();
    if (report.split().sought() == parting.asked && report.hasSought()) {
      DatedPage next = report.split().next();
      parting.has = parting.asked;
      parting.next = null;
      if (next != null && next.page().number() == parting.has + 1) {
        parting.next = next.page();
        parting.byMillis = finality.latestMillis(next);

        parting.lacks = finality.hasRivalOf(log, next.page()) ? parting.has + 1 : parting.lacks;
      }
    } else if (report.split().sought() == parting.asked) {
      parting.lacks = parting.asked;
    }
    long low = Math.max(parting.has + 1, finality.finalHead(log).number());
    long high = Math.min(parting.lacks - 1, finality.mark(log).number());
    Head sought = low > high ? null : finality.onLine(log, (low + high + 1) / 2);
    long before = parting.asked;
    parting.asked = sought == null ? -1 : sought.number();
    return parting.asked == before ? null : sought;
  }

  /** The open questions may have been lost. */
  void askAgain() {
    partings.values().forEach(parting -> parting.asked = -1);
  }

  /** The last page of this node's line that the seat has said it has. */
  long sharedWith(int seat) {
    Parting parting = partings.get(seat);
    return parting == null ? 0 : Math.max(0, parting.has);
  }

  /** The last page of the line before one whose older rival may have been acknowledged. */
  long lastUnrivalled(int silentSeats) {
    int liars = Math.max(1, Roster.liarsAmong(seats.size()));
    Head rival =
        older(Math.max(liars + 1, Quorums.acknowledging(seats.size()) - liars - silentSeats));
    return rival == null ? Long.MAX_VALUE : rival.number() - 1;
  }

  /**
   * Moves the mark to an older rival that A seats had. This node's own page then cannot have had W
   * marks, so no read and no final head rests on it.
   */
  void yieldToOlder() {
    Head rival =
        partings.isEmpty()
            ? null
            : older(Quorums.acknowledging(seats.size()) - (seats.contains(log) ? 1 : 0));
    if (rival != null) {
      finality.yieldTo(
          log, rival, partings.values().stream().mapToLong(it -> it.mark).max().orElseThrow());
    }
  }

  /** This node has left the line with which the others' were compared. */
  void clear() {
    partings.clear();
  }

  /**
   * The first rival that so many seats besides the author had before this node had its own page.
   */
  private @Nullable Head older(int needed) {
    var times = new TreeMap<Head, List<Long>>(PageSearches.BY_BYTES);
    for (int seat : partings.size() < needed ? IntList.of() : seats) {
      Parting parting = partings.get(seat);
      if (seat != log && parting != null && parting.next != null) {
        times.computeIfAbsent(parting.next, _ -> new ArrayList<>()).add(parting.byMillis);
      }
    }
    return times.entrySet().stream()
        .filter(it -> it.getValue().size() >= needed && finality.hasRivalOf(log, it.getKey()))
        .filter(it ->
            it.getValue().stream().sorted().toList().get(needed - 1)
                < finality.earliestMillis(log, it.getKey().number()) - Timing.SPREAD_MILLIS)
        .map(Map.Entry::getKey)
        .min(Comparator.comparingLong(Head::number))
        .orElse(null);
  }
}
