package repmesh.lab.rig;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import repmesh.core.wire.MessageType;

/** A simulated seat's end of one connection to the real node. Messages are delayed both ways. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class SeatConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final String KEEP_ALIVE = "KeepAlive";

  /** A real peer drops what it cannot queue, and so bounds its memory. */
  private static final long MOST_UNSENT_BYTES = 4 << 20;

  /** Hears what happens on lines. */
  interface Listener {
    void up(SeatConnection line);

    void receive(SeatConnection line, byte[] frame);
  }

  final int seat;

  private final Channel channel;
  private final boolean dialled;
  private final long delayMillis;
  private final TimedExecutor wire;
  private final Listener listener;
  private boolean up;
  private boolean awaitsFlush;

  SeatConnection(
      int seat,
      Channel channel,
      boolean dialled,
      long delayMillis,
      TimedExecutor wire,
      Listener listener) {
    this.seat = seat;
    this.channel = channel;
    this.dialled = dialled;
    this.delayMillis = delayMillis;
    this.wire = wire;
    this.listener = listener;
  }

  void send(byte[] frame) {
    delay(() -> write(String.valueOf(MessageType.of(frame)), frame));
  }

  boolean isUp() {
    return up && channel.isActive();
  }

  void close() {
    channel.pipeline().firstContext().close();
  }

  /** The end that accepts speaks first, and a link is up from then. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent done && done.isSuccess() && !dialled) {
      write(KEEP_ALIVE, new byte[0]);
      comeUp();
    } else if (event instanceof IdleStateEvent idle && up) {
      if (idle.state() == IdleState.READER_IDLE) {
        close();
      } else {
        write(KEEP_ALIVE, new byte[0]);
      }
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    comeUp();
    if (frame.isReadable()) {
      byte[] bytes = ByteBufUtil.getBytes(frame);
      delay(() -> receive(bytes));
    } else {
      wire.pulse().fromNode.add(KEEP_ALIVE, 0);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close();
  }

  private void comeUp() {
    if (!up) {
      up = true;
      listener.up(this);
    }
  }

  private void delay(Runnable task) {
    wire.after(delayMillis, task);
  }

  private void receive(byte[] frame) {
    wire.pulse().fromNode.add(String.valueOf(MessageType.of(frame)), frame.length);
    listener.receive(this, frame);
  }

  private void write(String kind, byte[] frame) {
    if (channel.isActive() && channel.bytesBeforeWritable() < MOST_UNSENT_BYTES) {
      wire.pulse().toNode.add(kind, frame.length);
      ByteBuf out = channel.alloc().buffer(Integer.BYTES + frame.length);
      channel.write(out.writeInt(frame.length).writeBytes(frame), channel.voidPromise());
      // As at a real seat, the frames of one turn share a record.
      if (!awaitsFlush) {
        awaitsFlush = true;
        wire.after(0, this::flush);
      }
    }
  }

  private void flush() {
    awaitsFlush = false;
    channel.flush();
  }
}
