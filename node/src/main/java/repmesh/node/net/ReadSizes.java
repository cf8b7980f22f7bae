package repmesh.node.net;

import io.netty.channel.ChannelConfig;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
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

  /** Reads of one socket before the others get theirs. */
  private static final int USUAL_READS = 2;

  /** Enough for a certificate, which would else take a late node a turn for each two reads. */
  private static final int URGENT_READS = 16;

  private final BooleanSupplier mayReadMuch;
  private final BooleanSupplier mayReadOn;

  /** Is told after each read whether that filled its buffer. */
  private final Consumer<Boolean> onRead;

  ReadSizes(BooleanSupplier mayReadMuch, BooleanSupplier mayReadOn, Consumer<Boolean> onRead) {
    super(URGENT_READS);
    this.mayReadOn = mayReadOn;
    this.mayReadMuch = mayReadMuch;
    this.onRead = onRead;
  }

  @Override
  @SuppressWarnings("deprecation") // Netty has no other type to return.
  public Handle newHandle() {
    return new MaxMessageHandle() {
      private int reads;

      @Override
      public void reset(ChannelConfig config) {
        super.reset(config);
        reads = 0;
      }

      @Override
      public boolean continueReading(UncheckedBooleanSupplier mayHaveMore) {
        return (reads < USUAL_READS || mayReadOn.getAsBoolean())
            && super.continueReading(mayHaveMore);
      }

      @Override
      public void lastBytesRead(int bytes) {
        super.lastBytesRead(bytes);
        reads++;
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
