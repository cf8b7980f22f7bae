package repmesh.node.net;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.wire.MessageType;

/**
 * The frames that wait for one link, and which goes next. The simulator's links use it too.
 *
 * <p>The priorities share the link evenly, by bytes (self-clocked fair queueing). So heartbeats
 * overtake a backlog of claims or of old pages, and no flood of one priority stops another.
 */
public final class SendQueue {
  /** How often {@link #dropOutdated} is to be called while the link is up. */
  public static final int REVIEW_MILLIS = 2_000;

  /** With more than this, large answers are left out. */
  public static final int CONGESTED_BYTES = 512 << 10;

  /** A frame is taken while the queue is under this, so any frame fits an empty queue. */
  public static final int MAX_BYTES = 4 << 20;

  /** What a queued frame costs beyond its content, so that tiny ones are bounded too. */
  static final int OVERHEAD_BYTES = 32;

  /**
   * @param endBytes how much its priority will have been served once it has gone
   */
  private record Queued(byte[] frame, long serial, long endBytes) {}

  private final List<ArrayDeque<Queued>> lanes =
      Stream.generate(() -> new ArrayDeque<Queued>(2)).limit(Priority.values().length).toList();
  private long servedBytes;
  private long bytes;
  private long added;
  private long addedAtReview;

  public void add(byte[] frame) {
    ArrayDeque<Queued> lane = lanes.get(Priority.of(frame).ordinal());
    long startBytes = lane.isEmpty() ? servedBytes : lane.getLast().endBytes;
    lane.add(new Queued(frame, added++, startBytes + sizeOf(frame)));
    bytes += sizeOf(frame);
  }

  public boolean isEmpty() {
    return bytes == 0;
  }

  public long bytes() {
    return bytes;
  }

  /** Takes the next frame out, if any waits. */
  public byte @Nullable [] poll() {
    ArrayDeque<Queued> next = null;
    for (ArrayDeque<Queued> lane : lanes) {
      if (!lane.isEmpty()
          && (next == null || lane.getFirst().endBytes < next.getFirst().endBytes)) {
        next = lane;
      }
    }
    if (next == null) {
      return null;
    }
    Queued first = next.removeFirst();
    servedBytes = first.endBytes;
    bytes -= sizeOf(first.frame);
    return first.frame;
  }

  /** Drops and counts the perishable frames that have waited since before the last call. */
  public int dropOutdated() {
    long before = addedAtReview;
    addedAtReview = added;
    return drop(it -> it.serial < before && isPerishable(it.frame));
  }

  /** How many frames it has ever been given. */
  long added() {
    return added;
  }

  /** Drops and counts what is left of the first so many frames that it was ever given. */
  int dropFirst(long count) {
    return drop(it -> it.serial < count);
  }

  private int drop(Predicate<Queued> isDropped) {
    int dropped = 0;
    for (ArrayDeque<Queued> lane : lanes) {
      for (int left = lane.size(); left > 0; left--) {
        Queued each = lane.removeFirst();
        if (isDropped.test(each)) {
          bytes -= sizeOf(each.frame);
          dropped++;
        } else {
          long startBytes = lane.isEmpty() ? servedBytes : lane.getLast().endBytes;
          long endBytes = Math.min(each.endBytes, startBytes + sizeOf(each.frame));
          lane.add(new Queued(each.frame, each.serial, endBytes));
        }
      }
    }
    return dropped;
  }

  static int sizeOf(byte[] frame) {
    return frame.length + OVERHEAD_BYTES;
  }

  private static boolean isPerishable(byte[] frame) {
    MessageType type = MessageType.of(frame);
    return type != null && type.isPerishable();
  }
}
