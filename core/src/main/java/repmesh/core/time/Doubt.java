package repmesh.core.time;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Timing;

/**
 * What is left open when the last keepers of the time could not tell a suspension from a step of
 * the clocks: since {@code sinceMillis} the time may have gained or lost so much.
 */
public record Doubt(long sinceMillis, long gainedMillis, long lostMillis) {
  public static final Doubt NONE = new Doubt(Timing.NEVER, 0, 0);

  /** A longer jump is of the clocks, and an older doubt is forgotten. */
  static final long MOST_MILLIS = 7 * 86_400_000L;

  /** Until when to keep a block, by the reading that keeps it longer. */
  public long latestEndMillis(long quorumMillis, long endMillis) {
    return quorumMillis <= sinceMillis ? endMillis + gainedMillis : endMillis;
  }

  /** When something of that time would have happened, by that reading. */
  public long latestMillis(long millis) {
    return millis == Timing.NEVER ? millis : latestEndMillis(millis, millis);
  }

  /** Whether it has ended by the other reading. */
  public boolean mayHaveEnded(long quorumMillis, long latestEndMillis, long nowMillis) {
    return quorumMillis <= sinceMillis && nowMillis + lostMillis >= latestEndMillis - gainedMillis;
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
        Math.max(lostMillis, other.lostMillis));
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
