package repmesh.core.log;

import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * How much one reporter may write: its share of a mesh-wide budget. Each page costs time, and its
 * header says until when the reporter has paid, so every reader comes to the same result.
 */
public record Allowance(double pageMillis, double itemMillis, long burstMillis, Quota quota) {
  private static final double MESH_PAGES_PER_MILLI = 30;
  private static final double MESH_ITEMS_PER_MILLI = 4_200;
  private static final double LEAST_PAGE_MILLIS = 5;
  private static final double LEAST_ITEM_MILLIS = 0.1;
  private static final long BURST_MILLIS = 15_000;

  /** The part that clients may use. The rest is for notices and heartbeats. */
  private static final double CLIENTS_SHARE = 0.9;

  /** More than any item or notice needs, so an author with room for its items can pay for bytes. */
  private static final int NEWS_BYTES_PER_ITEM = 32;

  /** All the guests of a seat together get half as much as the seat. */
  private static final int GUEST_DIVISOR = 2 * Reporter.GUESTS_PER_SEAT;

  /** Time for a new roster to reach every author, before readers hold them to its smaller share. */
  public static final long ROSTER_GRACE_MILLIS = 3_600_000;

  /** How far in the past a new seat's time may be when it is published, to leave enough of that. */
  public static final long MOST_BACKDATED_MILLIS = ROSTER_GRACE_MILLIS / 6;

  /** What an author keeps to. It is never more than any reader admits. */
  public static Allowance toWrite(Roster roster, int reporter) {
    return shareOf(roster.seatsMadeBy(Long.MAX_VALUE), reporter);
  }

  /** What a reader admits of a page. */
  public static Allowance toRead(Roster roster, Header header) {
    return shareOf(
        roster.seatsMadeBy(Math.max(0, header.stampMillis() - ROSTER_GRACE_MILLIS)),
        header.reporter());
  }

  /** What news counts as: its items and notices, or its bytes if those come to more. */
  public static int itemsIn(int newsSize, int newsBytes) {
    return Math.max(newsSize, newsBytes / NEWS_BYTES_PER_ITEM);
  }

  /** {@code items} is the page's entries or the {@link #itemsIn} its news, whichever are more. */
  public long paidUntil(long paidBeforeMillis, long stampMillis, int items) {
    return Math.max(paidBeforeMillis, stampMillis)
        + (long) Math.ceil(pageMillis + items * itemMillis);
  }

  public boolean admits(Header before, Header page, News news) {
    return admits(before, page, news.size()) && quota.admits(before, page, news);
  }

  /** What can be checked before the news is decoded. */
  public boolean admits(Header before, Header page, int newsItems) {
    long due =
        paidUntil(
            before.paidUntilMillis(), page.stampMillis(), Math.max(page.entryCount(), newsItems));
    return page.paidUntilMillis() >= due
        && page.paidUntilMillis() - page.stampMillis() <= burstMillis;
  }

  /** The most items that a page stamped now may hold. Negative if no page is due at all. */
  public int room(Header before, long nowMillis) {
    return Math.min(room(before.paidUntilMillis(), nowMillis), quota.room(before, nowMillis));
  }

  /** The most entries that clients may have waiting for a page. It can be negative. */
  public int clientRoom(Header before, long nowMillis) {
    return Math.min(
        clientRoom(before.paidUntilMillis(), nowMillis), quota.clientRoom(before, nowMillis));
  }

  /** How long until the {@link #clientRoom} is so many. */
  public long waitMillis(Header before, long nowMillis, int entries) {
    int overRate = entries - clientRoom(before.paidUntilMillis(), nowMillis);
    int overQuota = entries - quota.clientRoom(before, nowMillis);
    return (long)
        Math.ceil(
            Math.max(overRate * itemMillis / CLIENTS_SHARE, overQuota * quota.verdictMillis()));
  }

  int room(long paidBeforeMillis, long nowMillis) {
    long unspent = burstMillis - Math.max(0, paidBeforeMillis - nowMillis);
    return (int) Math.floor((unspent - pageMillis - 1) / itemMillis);
  }

  private int clientRoom(long paidBeforeMillis, long nowMillis) {
    return (int) (CLIENTS_SHARE * room(paidBeforeMillis, nowMillis));
  }

  private static Allowance shareOf(int seats, int reporter) {
    int divisor = Reporter.isGuest(reporter) ? GUEST_DIVISOR : 1;
    return new Allowance(
        divisor * Math.max(LEAST_PAGE_MILLIS, seats / MESH_PAGES_PER_MILLI),
        divisor * Math.max(LEAST_ITEM_MILLIS, seats / MESH_ITEMS_PER_MILLI),
        divisor * BURST_MILLIS,
        Quota.shareOf(seats, divisor));
  }
}
