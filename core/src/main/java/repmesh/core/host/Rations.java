package repmesh.core.host;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import repmesh.core.roster.Reporter;

/**
 * Bounds the work that one peer can cause, counted in bytes. A peer that has used half its ration
 * gets no large answers, and one that has used it all is not heard.
 */
public final class Rations {
  /** What checking one signature is worth. */
  public static final int SIGNATURE_BYTES = 1_000;

  private static final long BYTES_PER_MILLI = 8_000;
  private static final long RATION_BYTES = 32 << 20;

  private final Clock clock;

  /** For each peer, the uptime times the refill rate at which its ration will be whole again. */
  private final Int2LongMap wholeAt = new Int2LongOpenHashMap();

  Rations(Clock clock) {
    this.clock = clock;
  }

  public void charge(int peer, long bytes) {
    wholeAt.put(payer(peer), Math.max(wholeAt.get(payer(peer)), refilled()) + bytes);
  }

  public boolean hasAny(int peer) {
    return wholeAt.get(payer(peer)) - refilled() < RATION_BYTES;
  }

  boolean hasPlenty(int peer) {
    return wholeAt.get(payer(peer)) - refilled() < RATION_BYTES / 2;
  }

  void forfeit(int peer) {
    wholeAt.put(payer(peer), refilled() + 2 * RATION_BYTES);
  }

  /** The guests of a seat share one ration, so that a liar gains little by having many. */
  private static int payer(int peer) {
    return Reporter.isGuest(peer)
        ? peer - (peer - Reporter.FIRST_GUEST) % Reporter.GUESTS_PER_SEAT
        : peer;
  }

  private long refilled() {
    return clock.uptimeMillis() * BYTES_PER_MILLI;
  }
}
