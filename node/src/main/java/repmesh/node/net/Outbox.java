package repmesh.node.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/** Frames on their way to one peer. A frame is a 4-byte length and that many bytes. */
final class Outbox {
  static final int HEADER_BYTES = Integer.BYTES;

  private final Traffic traffic;
  private final SendQueue waiting = new SendQueue();

  /** The frame that has been taken in part, and how much of it. */
  private byte @Nullable [] begun;

  private int taken;
  private long bytes;

  Outbox(Traffic traffic) {
    this.traffic = traffic;
  }

  void add(byte[] frame) {
    waiting.add(frame);
    recount();
  }

  boolean isEmpty() {
    return bytes == 0;
  }

  /** How many frames it has ever been given. */
  long added() {
    return waiting.added();
  }

  long bytes() {
    return bytes;
  }

  /** Takes the next stretch of the stream, which may end within a frame. */
  ByteBuf take(ByteBufAllocator allocator, int maxBytes) {
    int size = (int) Math.min(bytes, maxBytes);
    ByteBuf out = allocator.heapBuffer(size, size);
    while (out.writableBytes() >= HEADER_BYTES) {
      byte[] frame = begun != null ? begun : waiting.poll();
      if (frame == null) {
        break;
      }
      if (begun == null) {
        out.writeInt(frame.length);
        taken = 0;
      }
      int length = Math.min(frame.length - taken, out.writableBytes());
      out.writeBytes(frame, taken, length);
      taken += length;
      begun = taken < frame.length ? frame : null;
    }
    recount();
    return out;
  }

  /** See {@link SendQueue#dropOutdated}. */
  void dropOutdated() {
    traffic.messagesDropped += waiting.dropOutdated();
    recount();
  }

  /** Drops what has not been begun of the first so many frames that it was ever given. */
  void dropFirst(long count) {
    traffic.messagesDropped += waiting.dropFirst(count);
    recount();
  }

  void clear() {
    waiting.dropFirst(added());
    begun = null;
    recount();
  }

  private void recount() {
    long now = waiting.bytes() + (begun == null ? 0 : SendQueue.sizeOf(begun));
    traffic.heldOutBytes += now - bytes;
    bytes = now;
  }
}
