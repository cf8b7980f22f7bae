package repmesh.core.gossip;

import static repmesh.core.host.Timing.NEVER;

import java.util.List;
import java.util.stream.IntStream;
import repmesh.core.host.Timing;
import repmesh.core.log.PageHeader;
import repmesh.core.membership.Membership;
import repmesh.core.time.MeshClock;

/**
 * Which pages this node still waits for before it vouches for its evidence. A missing page is
 * awaited until it has expired, all seats have said that they lack it, or an operator gives it up.
 * The log of a forked or retired key weighs nothing, and is not awaited.
 */
public final class AwaitedPages {
  private final HeardLogs logs;
  private final Membership membership;
  private final MeshClock clock;

  /** By log, how far this seat has marked it. */
  private long[] marks = {};

  /** A mark has no stamp, but the pages up to these were signed by {@link #agingMillis}. */
  private long[] agingMarks = {};

  private long agingMillis = NEVER;
  private long expiredMillis = NEVER;

  AwaitedPages(HeardLogs logs, Membership membership, MeshClock clock) {
    this.logs = logs;
    this.membership = membership;
    this.clock = clock;
  }

  /** The last page of the log that has been heard, with no awaited page missing before it. */
  private long lastWithoutGap(int log) {
    HeardLog heard = logs.of(log);
    return logs.followsPages(log)
        ? heard.runs().lastWithoutGap(sinceMillis(log), heard.givenUpTo()).number()
        : 0;
  }

  /**
   * What a ceiling of this seat lists. An expired page is neither kept nor passed on, so beyond the
   * mark it may be one that no other node can get.
   */
  public long lastToList(int log) {
    long unbroken = logs.lastIfUnbroken(log, sinceMillis(log));
    if (unbroken > 0 && logs.followsPages(log)) {
      return unbroken;
    }
    long last = lastWithoutGap(log);
    return Math.max(lastThatCounts(log, last), Math.min(last, log < marks.length ? marks[log] : 0));
  }

  public boolean hasAllUpTo(int log, long page) {
    return page <= logs.lastIfUnbroken(log, sinceMillis(log))
        || page <= logs.of(log).givenUpTo()
        || page <= lastWithoutGap(log)
        || (membership.directory().find(log) != null && !logs.followsPages(log));
  }

  /** The last page up to that one which is awaited, or is here and has not expired. Or 0. */
  public long lastThatCounts(int log, long page) {
    HeardLog heard = logs.of(log);
    PageHeader end = heard.runs().endOfRunAtOrBelow(page);
    if (!logs.followsPages(log)) {
      return 0;
    }
    if (page > end.number() && !hasAllUpTo(log, page)) {
      return page;
    }
    boolean hasExpired = end.isLegacy() || end.stampMillis() < sinceMillis(log);
    return hasExpired ? 0 : Math.min(page, end.number());
  }

  /** The refill then looks for every marked page, though nobody else may know of it. */
  public void followMarks(long[] now) {
    for (int log = 0; log < now.length; log++) {
      if (log >= marks.length || now[log] > marks[log]) {
        logs.of(log).named(now[log]);
      }
    }
    marks = now;
    expiredMillis = expiredMillis();
    if (agingMillis + Timing.SPREAD_MILLIS < expiredMillis) {
      giveUp(agingMarks);
      agingMarks = marks;
      agingMillis = clock.nowMillis();
    }
  }

  /** For each log that lacks some, the newest awaited pages that this seat has marked. */
  public List<PageGap> missing() {
    return IntStream.range(0, marks.length)
        .boxed()
        .flatMap(log -> missing(log, 1).stream())
        .toList();
  }

  /** Takes an operator's word that the {@link #missing} pages will not come back. */
  public void giveUpMissing() {
    giveUp(marks);
  }

  /** The newest first. */
  List<PageGap> missing(int log, int most) {
    HeardLog heard = logs.of(log);
    return log < marks.length && logs.followsPages(log)
        ? heard.runs().gaps(heard.givenUpTo() + 1, marks[log], sinceMillis(log), most)
        : List.of();
  }

  private void giveUp(long[] lastPages) {
    for (int log = 0; log < lastPages.length; log++) {
      logs.of(log).giveUp(lastPages[log]);
    }
  }

  private long sinceMillis(int log) {
    return Math.max(logs.sinceMillis(log), expiredMillis);
  }

  /** The horizon stands still while the mesh is stale, but no block outlasts a life and a hold. */
  long expiredMillis() {
    return Math.max(logs.horizonMillis(), logs.endedMillis());
  }
}
