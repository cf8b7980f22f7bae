package repmesh.mesh.host;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import repmesh.core.host.Clock;
import repmesh.core.roster.Reporter;

/**
 * Bounds the work that one peer can cause, and all together, counted in bytes. A peer that has used
 * half its ration gets no large answers, and one that has used it all is not heard.
 *
 * <p>Rations refill from one budget. A modest peer gets back all that it has used, and the greedy
 * ones share the rest.
 *
 * <p>The guests of a seat share a ration, but each is sure of its own part of it, and only a guest
 * that forges is cut off for that.
 */
final class PeerRateLimiter {
  /** What checking one signature is worth. */
  public static final int SIGNATURE_BYTES = 1_000;

  /** What decoding one item of news is worth. */
  public static final int ITEM_BYTES = 4;

  /** So many bytes of pages, read from the disk and hashed, are worth one. */
  public static final int READ_BYTES_PER_BYTE = 16;

  private static final long TOTAL_BYTES_PER_MILLI = 16_000;
  private static final long MOST_BYTES_PER_MILLI = 8_000;

  /** What an author needs of its witness in the largest mesh, however many others are greedy. */
  private static final long LEAST_BYTES_PER_MILLI = 64;

  private static final long TOTAL_RATION_BYTES = 256 << 20;
  private static final long MOST_RATION_BYTES = 32 << 20;
  private static final long LEAST_RATION_BYTES = 4 << 20;
  private static final long REFILL_MILLIS = 50;
  private static final long FORFEIT_MILLIS = 4_000;

  private final Clock clock;
  private final Int2LongOpenHashMap usedBytes = new Int2LongOpenHashMap();

  /** What each had used when it was last offered more. The ration may have shrunk since. */
  private final Int2LongOpenHashMap offeredAtBytes = new Int2LongOpenHashMap();

  /** What each guest has used by itself, counted as if all of its sponsor's guests did the same. */
  private final Int2LongOpenHashMap guestsBytes = new Int2LongOpenHashMap();

  private final Int2LongMap forfeitUntilMillis = new Int2LongOpenHashMap();
  private long rationBytes = MOST_RATION_BYTES;
  private long refilledMillis;

  PeerRateLimiter(Clock clock) {
    this.clock = clock;
  }

  public void charge(int peer, long bytes) {
    refill();
    usedBytes.addTo(payer(peer), bytes);
    if (Reporter.isGuest(peer)) {
      guestsBytes.addTo(peer, bytes * Reporter.GUESTS_PER_SEAT);
    }
  }

  /**
   * Gives back the price of bytes that turned out to be wanted: new pages, which their authors'
   * allowances bound, and answers, which this node's own questions do.
   */
  public void refund(int peer, long bytes) {
    if (usedBytes.addTo(payer(peer), -bytes) <= bytes) {
      usedBytes.remove(payer(peer));
    }
    long ownBytes = bytes * Reporter.GUESTS_PER_SEAT;
    if (Reporter.isGuest(peer) && guestsBytes.addTo(peer, -ownBytes) <= ownBytes) {
      guestsBytes.remove(peer);
    }
  }

  public boolean hasAny(int peer) {
    long used = used(peer);
    return used < rationBytes
        || used - offeredAtBytes.get(payer(peer)) < rationBytes / 2
        || isModestGuest(peer, rationBytes);
  }

  boolean hasPlenty(int peer) {
    long used = used(peer);
    if (used >= rationBytes / 2) {
      return isModestGuest(peer, rationBytes / 2);
    }
    offeredAtBytes.put(payer(peer), used);
    return true;
  }

  void forfeit(int peer) {
    forfeitUntilMillis.put(peer, clock.uptimeMillis() + FORFEIT_MILLIS);
  }

  private long used(int peer) {
    refill();
    return hasForfeited(peer) ? Long.MAX_VALUE : usedBytes.get(payer(peer));
  }

  private boolean hasForfeited(int peer) {
    return refilledMillis < forfeitUntilMillis.get(peer);
  }

  private boolean isModestGuest(int peer, long limitBytes) {
    return Reporter.isGuest(peer) && !hasForfeited(peer) && guestsBytes.get(peer) < limitBytes;
  }

  private void refill() {
    long millis = clock.uptimeMillis() - refilledMillis;
    if (millis < REFILL_MILLIS) {
      return;
    }
    refilledMillis += millis;
    long share =
        Math.clamp(
            fairShare(TOTAL_BYTES_PER_MILLI * millis),
            LEAST_BYTES_PER_MILLI * millis,
            MOST_BYTES_PER_MILLI * millis);
    usedBytes.int2LongEntrySet().forEach(used -> used.setValue(used.getLongValue() - share));
    usedBytes.values().removeIf((long used) -> used <= 0);
    guestsBytes.int2LongEntrySet().forEach(used -> used.setValue(used.getLongValue() - share));
    guestsBytes.values().removeIf((long used) -> used <= 0);
    offeredAtBytes
        .int2LongEntrySet()
        .forEach(at -> at.setValue(Math.min(at.getLongValue(), usedBytes.get(at.getIntKey()))));
    offeredAtBytes.values().removeIf((long used) -> used == 0);
    rationBytes =
        Math.clamp(
            TOTAL_RATION_BYTES / Math.max(1, usedBytes.size()),
            LEAST_RATION_BYTES,
            MOST_RATION_BYTES);
  }

  /** The most that any one peer may get back, if all together get no more than the budget. */
  private long fairShare(long budgetBytes) {
    long[] used = usedBytes.values().toLongArray();
    Arrays.sort(used);
    long left = budgetBytes;
    for (int i = 0; i < used.length; i++) {
      long share = left / (used.length - i);
      if (used[i] > share) {
        return share;
      }
      left -= used[i];
    }
    return budgetBytes;
  }

  /** The guests of a seat share one ration, so that a liar gains little by having many. */
  private static int payer(int peer) {
    return Reporter.isGuest(peer)
        ? peer - (peer - Reporter.FIRST_GUEST) % Reporter.GUESTS_PER_SEAT
        : peer;
  }
}
