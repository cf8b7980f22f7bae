package repmesh.core.log;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Timing;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * How much one reporter may write: two token buckets, whose state is in each header, so that every
 * reader admits the same pages. The rate bounds the work of a second, and the quota, which is
 * slower and deeper, the memory of a verdict's life.
 */
public record Allowance(
    double pageMillis, double rateEntryMillis, double quotaEntryMillis, int divisor) {
  /** Time for a new roster to reach every author, before readers hold them to its smaller share. */
  public static final long ROSTER_GRACE_MILLIS = 3_600_000;

  /** How far in the past a new seat's time may be when it is published, to leave enough of that. */
  public static final long MOST_BACKDATED_MILLIS = ROSTER_GRACE_MILLIS / 6;

  private static final long RATE_BURST_MILLIS = 15_000;
  private static final long QUOTA_BURST_MILLIS = 150_000;
  private static final double MESH_RATE_PER_SECOND = 4_200_000;
  private static final double MESH_QUOTA_PER_SECOND = 1_000_000;
  private static final double MOST_RATE_PER_SECOND = 10_000;

  /** A seat's rate would buy so many pages in {@link Timing#allowedPageMillis}. */
  private static final double PAGES_PER_GAP = 8;

  /** Five times a sensor's mean rate, however large the mesh. */
  public static final double LEAST_QUOTA_PER_SECOND = 750;

  /** All the guests of a seat together get half as much as the seat. */
  private static final int GUEST_DIVISOR = 2 * Reporter.GUESTS_PER_SEAT;

  /**
   * The stretch of each bucket that a page spends. None begins before the page's stamp, and no two
   * pages of one line overlap, so a page can be judged without the one before.
   */
  public record Usage(
      long rateFromMillis, long rateUntilMillis, long quotaFromMillis, long quotaUntilMillis) {
    public static final Usage NONE = new Usage(0, 0, 0, 0);

    public boolean isBefore(Usage later) {
      return rateUntilMillis <= later.rateFromMillis && quotaUntilMillis <= later.quotaFromMillis;
    }

    static Usage read(ByteReader in, long stampMillis) {
      long rateFrom = stampMillis + in.integer();
      long quotaFrom = stampMillis + in.integer();
      return new Usage(rateFrom, rateFrom + in.integer(), quotaFrom, quotaFrom + in.integer());
    }

    void write(ByteWriter out, long stampMillis) {
      out.number(rateFromMillis - stampMillis);
      out.number(quotaFromMillis - stampMillis);
      out.number(rateUntilMillis - rateFromMillis);
      out.number(quotaUntilMillis - quotaFromMillis);
    }
  }

  /**
   * It is never more than any reader admits. An author also keeps to the {@link EvidenceBudget}.
   */
  public static Allowance toWrite(Roster roster, int reporter) {
    return shareOf(roster.seatsMadeBy(Long.MAX_VALUE), reporter);
  }

  /** What a reader admits of a page. */
  public static Allowance toRead(Roster roster, PageHeader page) {
    long beforeGrace = Math.max(0, page.stampMillis() - ROSTER_GRACE_MILLIS);
    return shareOf(roster.seatsMadeBy(beforeGrace), page.reporter());
  }

  /** A page may spend more than it must, so readers need not know of the lower quota. */
  Allowance withQuotaUpTo(int seatsPerSecond) {
    double entryMillis = Math.max(quotaEntryMillis, divisor * 1_000.0 / seatsPerSecond);
    return new Allowance(pageMillis, rateEntryMillis, entryMillis, divisor);
  }

  /** The state after a page with so many entries. */
  public Usage after(Usage before, long stampMillis, int entries) {
    long rateFrom = Math.max(before.rateUntilMillis, stampMillis);
    long quotaFrom = Math.max(before.quotaUntilMillis, stampMillis);
    return spend(rateFrom, quotaFrom, entries);
  }

  /** How much later a page with so many entries would be admitted. At most 0 if it is now. */
  public long waitMillis(Usage before, long stampMillis, int entries) {
    return overdraftMillis(after(before, stampMillis, entries), stampMillis);
  }

  /** The gap that an author usually leaves between pages. */
  public long pageGapMillis() {
    return Math.max(
        leastGapMillis(),
        Math.min(Timing.USUAL_PAGE_MILLIS, Math.round(pageMillis * PAGES_PER_GAP / divisor)));
  }

  /** It keeps half of the rate for entries. */
  public long leastGapMillis() {
    return Math.round(2 * pageMillis);
  }

  /** With {@link Usage#NONE}, checks the page by itself. */
  public boolean admits(Usage before, PageHeader page) {
    Usage stated = page.usage();
    Usage due = spend(stated.rateFromMillis, stated.quotaFromMillis, page.statedCount());
    return before.isBefore(stated)
        && stated.rateUntilMillis >= due.rateUntilMillis
        && stated.quotaUntilMillis >= due.quotaUntilMillis
        && overdraftMillis(stated, page.stampMillis()) <= 0;
  }

  /** The most entries that the reporter can have stamped within so long a time. */
  public long mostEntriesIn(long millis) {
    // A quotient that should be whole can come out just under it.
    return Math.round(
        Math.min(
            (millis + divisor * RATE_BURST_MILLIS) / rateEntryMillis,
            (millis + divisor * QUOTA_BURST_MILLIS) / quotaEntryMillis));
  }

  private long overdraftMillis(Usage usage, long stampMillis) {
    return Math.max(
            usage.rateUntilMillis - divisor * RATE_BURST_MILLIS,
            usage.quotaUntilMillis - divisor * QUOTA_BURST_MILLIS)
        - stampMillis;
  }

  private Usage spend(long rateFromMillis, long quotaFromMillis, int entries) {
    return new Usage(
        rateFromMillis,
        rateFromMillis + (long) Math.ceil(pageMillis + entries * rateEntryMillis),
        quotaFromMillis,
        quotaFromMillis + (long) Math.ceil(entries * quotaEntryMillis));
  }

  private static Allowance shareOf(int seats, int reporter) {
    int divisor = Reporter.isGuest(reporter) ? GUEST_DIVISOR : 1;
    double rate =
        Math.clamp(MESH_RATE_PER_SECOND / seats, 2 * LEAST_QUOTA_PER_SECOND, MOST_RATE_PER_SECOND);
    double quota = Math.max(MESH_QUOTA_PER_SECOND / seats, LEAST_QUOTA_PER_SECOND);
    return new Allowance(
        divisor * Timing.allowedPageMillis(seats) / PAGES_PER_GAP,
        divisor * 1_000 / rate,
        divisor * 1_000 / quota,
        divisor);
  }
}
