package repmesh.node.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.util.function.BooleanSupplier;

/**
 * Says how much is read from a client in one turn of the loop. One that may not report gets a
 * single small read, so whatever it packs into its bytes, it holds up the others only briefly.
 */
final class SocketReads extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int SMALL_BYTES = 4 << 10;
  private static final int LARGE_BYTES = 64 << 10;
  private static final int MOST_READS = 16;

  private final BooleanSupplier mayReport;

  private SocketReads(BooleanSupplier mayReport) {
    super(MOST_READS);
    this.mayReport = mayReport;
  }

  static void limit(Channel channel, BooleanSupplier mayReport) {
    channel.config().setRecvByteBufAllocator(new SocketReads(mayReport));
    channel.pipeline().addFirst(new Throttle());
  }

  @Override
  @SuppressWarnings("deprecation") // Netty has no other type to return.
  public Handle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return mayReport.getAsBoolean() && lastBytesRead() >= SMALL_BYTES
            ? LARGE_BYTES
            : SMALL_BYTES;
      }

      @Override
      public boolean continueReading() {
        return mayReport.getAsBoolean() && super.continueReading();
      }
    };
  }

  /** Netty's decoders ask for more whenever a read gave them no message, even if reading is off. */
  private static final class Throttle extends ChannelOutboundHandlerAdapter {
    @Override
    public void read(ChannelHandlerContext context) {
      if (context.channel().config().isAutoRead()) {
        context.read();
      }
    }
  }
}
