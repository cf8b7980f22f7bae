package repmesh.core.log;

/**
 * How many verdicts one reporter may make every node hold. It is a token bucket beside the {@link
 * Allowance}, slower and deeper: that one bounds the work of a second, and this the memory of a
 * verdict's life. Its state is in each header too, so every reader refuses the same pages, and what
 * one node has counted never stops counting at another.
 *
 * <p>A unit is about what a node needs for a lone verdict on an IPv4 prefix.
 */
public record Quota(double unitMillis, long burstMillis) {
  private static final double MESH_UNITS_PER_MILLI = 1_000;
  private static final long BURST_MILLIS = 150_000;

  /** The dearest verdict is one that brings its own IPv6 address. */
  private static final int MOST_UNITS = 2;

  /** What clients may not use, since accusations that were acknowledged may yet have to be told. */
  private static final double RESERVE = 0.25;

  /** Of the rate, what answers to clears may take once half of the burst is spent. */
  private static final int ANSWERS_DIVISOR = 4;

  /** One of so many equal parts of a seat's share. */
  static Quota shareOf(int seats, int divisor) {
    return new Quota(divisor * seats / MESH_UNITS_PER_MILLI, divisor * BURST_MILLIS);
  }

  /** The state after a page with this news. */
  public long usedUntil(Header before, long stampMillis, News news) {
    int units = 0;
    for (ContestAnswer answer : news.answers()) {
      units += MOST_UNITS * answer.size();
    }
    for (News.Item item : news.items()) {
      units += item.prefix().v6() ? MOST_UNITS : 1;
    }
    for (Excerpt excerpt : news.excerpts()) {
      units += MOST_UNITS * excerpt.items().size();
    }
    return Math.max(before.quotaUntilMillis(), stampMillis) + (long) Math.ceil(units * unitMillis);
  }

  public boolean admits(Header before, Header page, News news) {
    return page.quotaUntilMillis() >= usedUntil(before, page.stampMillis(), news)
        && page.quotaUntilMillis() - page.stampMillis() <= burstMillis;
  }

  /** How many verdicts a page stamped now may tell, whichever they are. */
  int room(Header before, long nowMillis) {
    return Math.max(0, verdictsIn(unspentMillis(before, nowMillis)));
  }

  /** How many new entries may be taken, since all of them may be told. It can be negative. */
  int clientRoom(Header before, long nowMillis) {
    return verdictsIn(unspentMillis(before, nowMillis) - (long) (RESERVE * burstMillis));
  }

  /** How many answers a page stamped now may give. Liars can call for any number. */
  public int answerRoom(Header before, long nowMillis) {
    return Math.max(
        verdictsIn(unspentMillis(before, nowMillis) - burstMillis / 2),
        verdictsIn(Math.min(nowMillis - before.stampMillis(), burstMillis) / ANSWERS_DIVISOR));
  }

  /** How long it takes for the room to grow by one. */
  double verdictMillis() {
    return MOST_UNITS * unitMillis;
  }

  private long unspentMillis(Header before, long nowMillis) {
    return burstMillis - Math.max(0, before.quotaUntilMillis() - nowMillis);
  }

  private int verdictsIn(long millis) {
    return (int) Math.floor((millis - 1) / verdictMillis());
  }
}
