package repmesh.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DefaultHeaders.NameValidator;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;
import java.util.function.Supplier;

/**
 * Parses only what its connection is ready for. A parsed request takes up to a hundred times the
 * memory of its text, so the rest waits as bytes, and is no more than one read brought.
 */
final class RequestDecoder extends HttpRequestDecoder {
  static final int MOST_HEADERS = 100;

  /** What is to be done with the input that is next. */
  enum Input {
    PARSE,
    HOLD,
    DISCARD
  }

  private final HeaderCount headers;
  private final Supplier<Input> next;
  private final Runnable onHold;
  private boolean isHolding;

  RequestDecoder(Supplier<Input> next, Runnable onHold) {
    this(new HeaderCount(), next, onHold);
  }

  private RequestDecoder(HeaderCount headers, Supplier<Input> next, Runnable onHold) {
    super(
        new HttpDecoderConfig()
            .setHeadersFactory(headers.in(DefaultHttpHeadersFactory.headersFactory()))
            .setTrailersFactory(headers.in(DefaultHttpHeadersFactory.trailersFactory())));
    this.headers = headers;
    this.next = next;
    this.onHold = onHold;
  }

  /** Whether input waits here, in which case no more may be read. */
  boolean isHolding() {
    return isHolding;
  }

  /** Goes on with the input that waits. Not to be called from within a read. */
  void resume(ChannelHandlerContext context) {
    if (isHolding && next.get() != Input.HOLD) {
      isHolding = false;
      try {
        channelRead(context, Unpooled.EMPTY_BUFFER);
      } catch (Exception e) {
        context.fireExceptionCaught(e);
      }
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    switch (next.get()) {
      case PARSE -> super.decode(context, in, out);
      case DISCARD -> in.skipBytes(in.readableBytes());
      case HOLD -> {
        isHolding = true;
        onHold.run();
      }
    }
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    headers.count = 0;
    return super.createMessage(initialLine);
  }

  /** Counts while the head is parsed, since one that never ends is charged to no budget. */
  private static final class HeaderCount {
    private int count;

    DefaultHttpHeadersFactory in(DefaultHttpHeadersFactory factory) {
      NameValidator<CharSequence> usual = factory.getNameValidator();
      return factory.withNameValidator(name -> {
        if (++count > MOST_HEADERS) {
          throw new IllegalArgumentException("too many headers");
        }
        usual.validateName(name);
      });
    }
  }
}
