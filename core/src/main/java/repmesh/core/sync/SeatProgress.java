package repmesh.core.sync;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import repmesh.core.log.Heartbeat;

/** What each seat's votes have stated, and how much of that this node holds. */
public final class SeatProgress {
  // By reporter. Each tick reads all of these.
  private long[] stamps = {};
  private long[] met = {};
  private long[] settled = {};
  private long[] watermarks = {};

  public void heard(int seat, long stampMillis) {
    stamps = LongArrays.grow(stamps, seat + 1);
    stamps[seat] = stampMillis;
  }

  /** This node holds all the claims that the heartbeat's seat held at that time. */
  public void met(Heartbeat heartbeat, long atMillis, long watermarkMillis) {
    int seat = heartbeat.reporter();
    met = LongArrays.grow(met, seat + 1);
    settled = LongArrays.grow(settled, met.length);
    watermarks = LongArrays.grow(watermarks, met.length);
    met[seat] = atMillis;
    settled[seat] = CeilingTime.areSettledIn(heartbeat) ? atMillis : settled[seat];
    watermarks[seat] = Math.max(watermarks[seat], Math.min(atMillis, watermarkMillis));
  }

  /** The history has been emptied, so nothing is met any longer. */
  public void startOver() {
    Arrays.fill(met, NEVER);
    Arrays.fill(settled, NEVER);
    Arrays.fill(watermarks, NEVER);
  }

  /** Of its newest vote. */
  public long stampMillis(int seat) {
    return figure(seat, stamps);
  }

  /** The last time at which the seat is known to have held no claim that this node lacks. */
  public long metMillis(int seat) {
    return figure(seat, met);
  }

  /** The same, of heartbeats with settled times: their seat then owed no block but for pages. */
  long settledMillis(int seat) {
    return figure(seat, settled);
  }

  /** The highest watermark in a heartbeat that was met. */
  long watermarkMillis(int seat) {
    return figure(seat, watermarks);
  }

  private static long figure(int seat, long[] figures) {
    return seat < figures.length ? figures[seat] : NEVER;
  }
}
