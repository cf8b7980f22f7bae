package repmesh.node.net;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Says how much to read from a socket at a time. Every ready socket is read before the core's next
 * turn, so once much has been read since the last, the rest get only a little, unless they bring
 * urgent answers. A node that is far behind thus still answers small messages soon.
 */
final class ReadSizes extends DefaultMaxMessagesRecvByteBufAllocator {
  static final int SMALL_BYTES = 4 << 10;

  /** A whole TLS record, since each read may also send an acknowledgement. */
  private static final int FIRST_BYTES = 17 << 10;

  private static final int LARGE_BYTES = 64 << 10;

  private final BooleanSupplier mayReadMuch;

  /** Is told after each read whether that filled its buffer. */
  private final Consumer<Boolean> onRead;

  ReadSizes(BooleanSupplier mayReadMuch, Consumer<Boolean> onRead) {
    super(2);
    this.mayReadMuch = mayReadMuch;
    this.onRead = onRead;
  }

  @Override
  @SuppressWarnings("deprecation") // Netty has no other type to return.
  public Handle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public void lastBytesRead(int bytes) {
        super.lastBytesRead(bytes);
        onRead.accept(bytes == attemptedBytesRead());
      }

      @Override
      public int guess() {
        if (!mayReadMuch.getAsBoolean()) {
          return SMALL_BYTES;
        }
        return lastBytesRead() >= FIRST_BYTES ? LARGE_BYTES : FIRST_BYTES;
      }
    };
  }
}
