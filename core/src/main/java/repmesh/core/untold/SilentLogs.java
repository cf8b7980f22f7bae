package repmesh.core.untold;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import repmesh.core.log.Header;
import repmesh.core.log.News;

/**
 * Which reporters no longer speak for themselves, and whose turn it is to speak for them. To be
 * dead, cut off, unable to write or behind with telling is all the same here.
 */
final class SilentLogs {
  /** By log, the stamp of the last page that was not behind. */
  private final Int2LongMap spokeMillis = new Int2LongOpenHashMap();

  private long patienceMillis;

  void heard(Header page, News news) {
    if (!news.behind()) {
      spokeMillis.mergeLong(page.reporter(), page.stampMillis(), Math::max);
    }
  }

  /** A healthy reporter now seals a page at least this often. */
  void expectEvery(long gapMillis) {
    patienceMillis = gapMillis + UntoldVerdicts.LATE_MILLIS;
  }

  /** When the log fell silent, or will if nothing more comes. */
  long silentFromMillis(int log) {
    return spokeMillis.get(log) + patienceMillis;
  }

  boolean isOverdue(long stampMillis, long nowMillis) {
    return nowMillis >= stampMillis + patienceMillis;
  }

  /** Whether the reporter has itself told whatever was due at that time. */
  boolean hasSettled(int log, long dueMillis) {
    return spokeMillis.get(log) > dueMillis + News.SETTLE_MILLIS;
  }

  /**
   * How many witnesses that still speak come before this seat in the line for one part of a log.
   * Each part has its own line, which spreads the work. Other holders come after all of them.
   */
  int placeInLine(int seat, IntList witnesses, long part, long nowMillis) {
    long own = witnesses.contains(seat) ? draw(seat, part) : Long.MAX_VALUE;
    int place = 0;
    for (int i = 0; i < witnesses.size(); i++) {
      int other = witnesses.getInt(i);
      place += draw(other, part) < own && nowMillis < silentFromMillis(other) ? 1 : 0;
    }
    return place;
  }

  private static long draw(int seat, long part) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(part) + seat);
  }
}
