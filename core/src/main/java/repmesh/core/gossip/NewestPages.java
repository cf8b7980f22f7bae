package repmesh.core.gossip;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Timing;
import repmesh.core.log.Sections;
import repmesh.core.roster.Reporter;

/**
 * A seat's word on how far it has heard the logs lately, without a gap.
 *
 * @param startedMillis tells one run of the seat from the next
 * @param offsets for each log from {@code firstLog} on, by how much its last such page is stamped
 *     after {@code sinceMillis}, or 0
 */
record NewestPages(long startedMillis, long sinceMillis, int firstLog, short[] offsets) {
  /** A page is acknowledged within 5 s, and a seat that counts is heard within 10 s more. */
  static final int WINDOW_MILLIS = (int) (3 * Timing.PROMISE_MILLIS / 2);

  /** In a larger mesh each heartbeat has fewer logs, in turn, since all nodes hear all of them. */
  private static final int MOST_LOGS = 256;

  private static final int LEAST_LOGS = 32;

  static NewestPages of(HeardLogs logs, List<Reporter> rows, long startedMillis, long nowMillis) {
    int most = Math.clamp(MOST_LOGS * MOST_LOGS / rows.size(), LEAST_LOGS, MOST_LOGS);
    long turn = (nowMillis - startedMillis) / Timing.HEARTBEAT_MILLIS;
    int first = most * Math.floorMod(turn, Math.ceilDiv(rows.size(), most));
    long sinceMillis = Math.max(Timing.NEVER, nowMillis - WINDOW_MILLIS);
    var offsets = new short[Math.min(most, rows.size() - first)];
    for (int i = 0; i < offsets.length; i++) {
      long offset = logs.lastPageMillis(first + i, sinceMillis) - sinceMillis;
      offsets[i] = (short) Math.clamp(offset, 0, Short.MAX_VALUE);
    }
    return new NewestPages(startedMillis, sinceMillis, first, offsets);
  }

  static @Nullable NewestPages in(Sections sections) {
    return sections.get(Sections.Tag.NEWEST_PAGES, NewestPages::read);
  }

  /** Whether those of them that are stamped after {@code afterMillis} have all been heard. */
  boolean areAllIn(HeardLogs logs, long afterMillis) {
    long fromMillis = Math.max(sinceMillis, afterMillis);
    for (int i = 0; i < offsets.length; i++) {
      long stampMillis = sinceMillis + offsets[i];
      if (stampMillis > fromMillis
          && !logs.hasPages(firstLog + i, fromMillis, stampMillis)
          && logs.followsPages(firstLog + i)) {
        return false;
      }
    }
    return true;
  }

  void write(ByteWriter out) {
    out.number(startedMillis);
    out.number(sinceMillis);
    out.number(firstLog);
    out.number(offsets.length);
    for (short offset : offsets) {
      out.number(offset);
    }
  }

  private static NewestPages read(ByteReader in) {
    long startedMillis = in.number();
    long sinceMillis = in.number();
    int firstLog = Reporter.readNumber(in);
    var offsets = new short[in.upTo(MOST_LOGS)];
    ByteReader.require(
        !Reporter.isGuest(firstLog) && !Reporter.isGuest(firstLog + offsets.length - 1),
        "only seats' logs are stated");
    for (int i = 0; i < offsets.length; i++) {
      offsets[i] = (short) in.upTo(Short.MAX_VALUE);
    }
    return new NewestPages(startedMillis, sinceMillis, firstLog, offsets);
  }
}
