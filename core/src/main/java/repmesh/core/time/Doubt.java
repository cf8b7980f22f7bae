package repmesh.core.time;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Timing;

/**
 * What is left open when the last keepers of the time could not tell a suspension from a step of
 * the clocks: since {@code sinceMillis} the time may have gained or lost so much.
 *
 * @param firstGainedMillis what it may have gained since {@code firstMillis}, if that is more. So a
 *     later, smaller doubt brings back nothing that has ended in between
 */
public record Doubt(
    long sinceMillis,
    long gainedMillis,
    long lostMillis,
    long firstMillis,
    long firstGainedMillis) {
  public static final Doubt NONE = new Doubt(Timing.NEVER, 0, 0);

  /** A longer jump is of the clocks, and an older doubt is forgotten. */
  static final long MOST_MILLIS = 7 * 86_400_000L;

  Doubt(long sinceMillis, long gainedMillis, long lostMillis) {
    this(sinceMillis, gainedMillis, lostMillis, Timing.NEVER, 0);
  }

  /** Until when to keep a block, by the reading that keeps it longer. */
  public long latestEndMillis(long quorumMillis, long endMillis) {
    return endMillis + gainedSince(quorumMillis);
  }

  /** When something of that time would have happened, by that reading. */
  public long latestMillis(long millis) {
    return millis == Timing.NEVER ? millis : latestEndMillis(millis, millis);
  }

  /** Whether it has ended by the other reading. */
  public boolean mayHaveEnded(long quorumMillis, long latestEndMillis, long nowMillis) {
    return quorumMillis <= sinceMillis
        && nowMillis + lostMillis >= latestEndMillis - gainedSince(quorumMillis);
  }

  /** Whether something that lives so long may have ended only by the time that was gained. */
  public boolean mayHaveCutShort(long lifeMillis, long nowMillis) {
    return gainedSince(nowMillis - lifeMillis) > 0;
  }

  /** Whether both give everything the same end. */
  public boolean prolongsAs(Doubt other) {
    return equals(
        new Doubt(
            other.sinceMillis,
            other.gainedMillis,
            lostMillis,
            other.firstMillis,
            other.firstGainedMillis));
  }

  private long gainedSince(long millis) {
    return Math.max(
        millis <= sinceMillis ? gainedMillis : 0, millis <= firstMillis ? firstGainedMillis : 0);
  }

  /** Liars who own an earlier roster can give a node any doubt. */
  Doubt within(long nowMillis) {
    return new Doubt(
        Math.min(sinceMillis, nowMillis),
        Math.min(gainedMillis, FirstTime.ROUGH_MILLIS),
        lostMillis);
  }

  Doubt or(Doubt other) {
    return new Doubt(
        Math.max(sinceMillis, other.sinceMillis),
        Math.max(gainedMillis, other.gainedMillis),
        Math.max(lostMillis, other.lostMillis),
        Math.max(firstMillis, other.firstMillis),
        Math.max(firstGainedMillis, other.firstGainedMillis));
  }

  static Doubt read(ByteReader in) {
    return new Doubt(in.number(), in.number(), in.number());
  }

  void write(ByteWriter out) {
    out.number(sinceMillis);
    out.number(gainedMillis);
    out.number(lostMillis);
  }
}
