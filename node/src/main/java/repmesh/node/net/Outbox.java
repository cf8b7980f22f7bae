package repmesh.node.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;

/** Frames on their way to one peer. A frame is a 4-byte length and that many bytes. */
final class Outbox {
  static final int HEADER_BYTES = Integer.BYTES;

  /** What a queued frame costs beyond its content, so that tiny ones are bounded too. */
  static final int OVERHEAD_BYTES = 32;

  private final Traffic traffic;
  private final ArrayDeque<byte[]> frames = new ArrayDeque<>(2);
  private long bytes;

  /** How much of the first frame has been taken, its header included. */
  private int taken;

  Outbox(Traffic traffic) {
    this.traffic = traffic;
  }

  void add(byte[] frame) {
    frames.add(frame);
    count(frame.length + OVERHEAD_BYTES);
  }

  boolean isEmpty() {
    return frames.isEmpty();
  }

  int frameCount() {
    return frames.size();
  }

  long bytes() {
    return bytes;
  }

  /** Takes the next stretch of the stream, which may end within a frame. */
  ByteBuf take(ByteBufAllocator allocator, int maxBytes) {
    int size = (int) Math.min(bytes, maxBytes);
    ByteBuf out = allocator.heapBuffer(size, size);
    while (!frames.isEmpty() && out.writableBytes() >= HEADER_BYTES) {
      byte[] frame = frames.getFirst();
      if (taken == 0) {
        out.writeInt(frame.length);
        taken = HEADER_BYTES;
      }
      int from = taken - HEADER_BYTES;
      int length = Math.min(frame.length - from, out.writableBytes());
      out.writeBytes(frame, from, length);
      taken += length;
      if (from + length == frame.length) {
        dropFirst(1);
      }
    }
    return out;
  }

  void dropFirst(int count) {
    for (int i = 0; i < count; i++) {
      count(-frames.removeFirst().length - OVERHEAD_BYTES);
      taken = 0;
    }
  }

  void clear() {
    dropFirst(frames.size());
  }

  private void count(long change) {
    bytes += change;
    traffic.heldOutBytes += change;
  }
}
