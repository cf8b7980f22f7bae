package repmesh.core.sync;

/** The limits on how long ago a node may last have been current. */
public final class Lag {
  /** Every block is owed within this. */
  static final long PROMISED_MILLIS = 10_000;

  /** At this a node is stale. It leaves room for the logs that are further behind than most. */
  static final long MOST_LAG_MILLIS = PROMISED_MILLIS - 2_000;

  /** It turns fresh only within this, or it would stay on the edge. */
  static final long FRESH_LAG_MILLIS = PROMISED_MILLIS / 2;

  /** After this, the news that a node has missed may not make up for what it has missed. */
  public static final long AWAY_MILLIS = 3 * PROMISED_MILLIS;

  /**
   * Pages can be relayed by anyone. So a node counts as current for no longer than this after most
   * seats last answered it directly, and is stale within the 30 s that are promised.
   */
  static final long CUT_OFF_MILLIS = 30_000 - MOST_LAG_MILLIS;

  /** An uptime before all others. */
  static final long LONG_AGO = Long.MIN_VALUE / 2;

  private Lag() {}
}
