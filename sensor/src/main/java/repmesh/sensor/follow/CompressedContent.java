package repmesh.sensor.follow;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/** Reads a compressed file at any position. Going back further than a piece starts it afresh. */
final class CompressedContent {
  private static final int KEPT_BYTES = 2 * Splitter.PIECE_BYTES;

  private final FileChannel channel;
  private final byte[] window = new byte[2 * KEPT_BYTES];
  private @Nullable InputStream in;
  private long startBytes;
  private int filled;

  CompressedContent(FileChannel channel) {
    this.channel = channel;
  }

  /** Fills the buffer, which has room for a piece at most, unless the content ends first. */
  int read(ByteBuffer into, long positionBytes) throws IOException {
    if (in == null || positionBytes < startBytes) {
      close();
      in = Compression.open(channel);
      startBytes = 0;
      filled = 0;
    }
    while (startBytes + filled < positionBytes + into.remaining()) {
      if (filled == window.length) {
        System.arraycopy(window, KEPT_BYTES, window, 0, KEPT_BYTES);
        startBytes += KEPT_BYTES;
        filled = KEPT_BYTES;
      }
      int length = in.read(window, filled, window.length - filled);
      if (length < 0) {
        break;
      }
      filled += length;
    }
    int length = Math.clamp(startBytes + filled - positionBytes, 0, into.remaining());
    if (length > 0) {
      into.put(window, (int) (positionBytes - startBytes), length);
    }
    return length;
  }

  /** Leaves the channel open. */
  void close() throws IOException {
    if (in != null) {
      in.close();
      in = null;
    }
  }
}
