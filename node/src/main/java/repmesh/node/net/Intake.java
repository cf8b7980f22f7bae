package repmesh.node.net;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Arrays;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.wire.MessageType;

/**
 * Cuts one link's stream into frames, and holds them until it is their turn. Memory is spent only
 * on bytes that have come, whatever length was announced, and all of it is counted. Netty's decoder
 * would let a peer pin an uncounted buffer as large as its largest frame.
 */
final class Intake {
  private static final byte[] NOTHING = {};

  private final Traffic traffic;
  private final ArrayDeque<byte[]> urgent = new ArrayDeque<>(2);
  private final ArrayDeque<byte[]> prompt = new ArrayDeque<>(2);
  private final ArrayDeque<byte[]> canWait = new ArrayDeque<>(2);
  private long bytes;

  /** So many of those that can wait were there at the last {@link #dropStale}. */
  private int stale;

  // The frame that is arriving.
  private int headerBytes;
  private long length;
  private byte[] content = NOTHING;
  private int filled;

  Intake(Traffic traffic) {
    this.traffic = traffic;
  }

  /** Takes all of {@code in}, or throws {@link MalformedException}. Counts the frames it ends. */
  int add(ByteBuf in) {
    int ended = 0;
    while (in.isReadable()) {
      if (headerBytes < Outbox.HEADER_BYTES) {
        length = length << 8 | in.readUnsignedByte();
        headerBytes++;
        ByteReader.require(length <= MessageType.MAX_FRAME_BYTES, "it sent an oversized frame");
      } else {
        fill(in);
      }
      if (headerBytes == Outbox.HEADER_BYTES && filled == length) {
        framesOf(Priority.of(content)).add(content);
        count(SendQueue.OVERHEAD_BYTES);
        startFrame();
        ended++;
      }
    }
    return ended;
  }

  boolean hasFrame() {
    return !urgent.isEmpty() || !prompt.isEmpty() || !canWait.isEmpty();
  }

  boolean hasFrame(Priority priority) {
    return !framesOf(priority).isEmpty();
  }

  /** Whether an urgent frame has come only in part. */
  boolean awaitsUrgent() {
    return filled > 0 && Priority.of(content) == Priority.URGENT;
  }

  byte[] takeFrame(Priority priority) {
    byte[] frame = framesOf(priority).removeFirst();
    count(-frame.length - SendQueue.OVERHEAD_BYTES);
    stale -= priority == Priority.CAN_WAIT && stale > 0 ? 1 : 0;
    return frame;
  }

  /** Drops the frames that can wait, and have done so since before the last call. */
  void dropStale() {
    while (stale > 0) {
      takeFrame(Priority.CAN_WAIT);
      traffic.messagesShed++;
    }
    stale = canWait.size();
  }

  long bytes() {
    return bytes;
  }

  /**
   * Without an urgent frame that is still arriving, for which no small one should stop the reading.
   */
  long wholeBytes() {
    return awaitsUrgent() ? bytes - content.length : bytes;
  }

  void clear() {
    urgent.clear();
    prompt.clear();
    canWait.clear();
    stale = 0;
    startFrame();
    count(-bytes);
  }

  private ArrayDeque<byte[]> framesOf(Priority priority) {
    return switch (priority) {
      case URGENT -> urgent;
      case PROMPT -> prompt;
      case CAN_WAIT -> canWait;
    };
  }

  private void fill(ByteBuf in) {
    int end = (int) Math.min(length, (long) filled + in.readableBytes());
    if (end > content.length) {
      int capacity = (int) Math.min(length, 2L * end);
      count(capacity - content.length);
      content = Arrays.copyOf(content, capacity);
    }
    in.readBytes(content, filled, end - filled);
    filled = end;
  }

  private void startFrame() {
    headerBytes = 0;
    length = 0;
    content = NOTHING;
    filled = 0;
  }

  private void count(long change) {
    bytes += change;
    traffic.heldInBytes += change;
  }
}
