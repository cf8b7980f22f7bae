package repmesh.core.decision;

import static repmesh.core.decision.TimerQueue.NOT_DUE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.quorum.Seats;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * When seats set their logs back, or said that they would if they could. Every node hears of that
 * within seconds. So a quorum that is dated later, and was held without hearing of it, may be from
 * the time that the mesh went back from.
 *
 * <p>So is a later page whose author had missed more of them than liars can make. That seat may be
 * down, and never set its own log back. Its page counts nowhere, whoever shows it.
 */
final class SetBackTimes {
  /** The pages of a log between two stamps. */
  record GivenUp(int log, long afterMillis, long untilMillis) {}

  private record Counted(long stampMillis, int setBacks) {}

  private final Map<Integer, Long> byLog = new TreeMap<>();
  private final BitSet known = new BitSet();

  /** Those that the node knew of when it was last fresh. */
  private final BitSet heeded = new BitSet();

  /** Of each log, the last page that was counted and knew of no more than this node did. */
  private final Map<Integer, Counted> lastCounted = new TreeMap<>();

  private long digest;
  private @Nullable Seats sortedUnder;
  private long[] ascendingMillis = {};

  void add(int log, long millis) {
    byLog.merge(log, millis, Math::min);
    known.set(log);
    sortedUnder = null;
    digest = Hash.of(known.toByteArray()).a() & ByteReader.MAX_NUMBER & ~1L;
  }

  /** After when a page is of a time that was given up, if its author knew of only so many. */
  @SuppressWarnings("ReferenceEquality")
  long givenUpMillis(int setBacks, Seats seats) {
    if (setBacks == News.UNCOUNTED) {
      return NOT_DUE;
    }
    if (sortedUnder != seats) {
      sortedUnder = seats;
      ascendingMillis =
          byLog.entrySet().stream()
              .filter(log -> seats.has(log.getKey()))
              .mapToLong(Map.Entry::getValue)
              .sorted()
              .toArray();
    }
    int index = setBacks + Roster.liarsOfAnyWeightAmong(seats.count());
    return index < ascendingMillis.length
        ? ascendingMillis[index] + HoldTimes.ROUND_MILLIS
        : NOT_DUE;
  }

  boolean admits(Header page, int setBacks, Seats seats) {
    if (page.stampMillis() > givenUpMillis(setBacks, seats)) {
      return false;
    }
    if (setBacks <= byLog.size() && !Reporter.isGuest(page.reporter())) {
      lastCounted.put(page.reporter(), new Counted(page.stampMillis(), setBacks));
    }
    return true;
  }

  /** What has been admitted and would not be now. */
  List<GivenUp> takeCountedInError(Seats seats) {
    var found = new ArrayList<GivenUp>();
    lastCounted.forEach((log, page) -> {
      long millis = givenUpMillis(page.setBacks, seats);
      if (page.stampMillis > millis) {
        found.add(new GivenUp(log, millis, page.stampMillis));
        // More may come to light that were made earlier.
        lastCounted.replace(log, new Counted(millis, page.setBacks));
      }
    });
    return found;
  }

  /** Even. It is 0 while liars may have made them all, since it holds up the lane. */
  long digest(Seats seats) {
    return byLog.size() > seats.liarsAtMost() ? digest : 0;
  }

  BitSet heeded() {
    return heeded;
  }

  void heedAll() {
    heeded.or(known);
  }

  /** By when an honest seat had made one that is not heeded, if that is certain. */
  long unheededMillis(Seats seats) {
    return byLog.entrySet().stream()
        .filter(log -> seats.has(log.getKey()) && !heeded.get(log.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sorted()
        .skip(seats.liarsAtMost())
        .findFirst()
        .orElse(NOT_DUE);
  }
}
