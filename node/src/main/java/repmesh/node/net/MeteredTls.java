package repmesh.node.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.security.Provider;
import java.security.Security;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;

/**
 * TLS that bounds the work which yields no plaintext. Every other limit counts frames or requests,
 * and so never sees such work: key updates, tickets, empty records, a handshake in tiny pieces.
 * Beyond a bound it throws {@link MalformedException}, and decodes nothing more.
 */
public final class MeteredTls extends SslHandler {
  /** A handshake takes under ten records, unless its sender splits them. */
  static final int HANDSHAKE_RECORDS = 48;

  /** Records without plaintext that may come at once after the handshake. */
  static final int SPARE_RECORDS = 8;

  private static final long SPARE_RECORD_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The end of a handshake derives about ten keys, and an update that is answered derives six. */
  private static final int DERIVATIONS_PER_RECORD = 24;

  /** Input piles up while a step of the handshake waits for its worker. */
  private static final int WAITING_BYTES = 128 << 10;

  private static final ScopedValue<MeteredTls> DECODING = ScopedValue.newInstance();

  static {
    Security.insertProviderAt(new DerivationCounter(), 1);
  }

  private int handshakeRecords;
  private long paidUntilNanos = System.nanoTime();
  private int derivations;
  private boolean gavePlaintext;
  private @Nullable String offence;

  /** The handshake's arithmetic runs on {@code worker}. */
  public MeteredTls(SSLEngine engine, Executor worker) {
    super(engine, worker);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) throws Exception {
    context.pipeline().addAfter(context.name(), null, new PlaintextDetector());
    super.handlerAdded(context);
  }

  /** Netty takes at most one record in each call. */
  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws SSLException {
    if (offence != null) {
      in.skipBytes(in.readableBytes());
      return;
    }
    int waitingBytes = in.readableBytes();
    boolean wasSecured = handshakeFuture().isSuccess();
    derivations = 0;
    gavePlaintext = false;
    try {
      ScopedValue.where(DECODING, this)
          .call(() -> {
            super.decode(context, in, out);
            return in;
          });
    } catch (SSLException e) {
      if (offence == null) {
        throw e;
      }
    }
    if (in.readableBytes() == waitingBytes) {
      check(waitingBytes <= WAITING_BYTES, "it sent on without waiting for the handshake");
    } else if (!wasSecured) {
      check(++handshakeRecords <= HANDSHAKE_RECORDS, "its handshake has too many records");
    } else if (!gavePlaintext) {
      check(takeSpareRecord(), "it sent too many TLS records that carry no data");
    }
    if (offence != null) {
      throw new MalformedException(offence);
    }
  }

  private boolean takeSpareRecord() {
    long nowNanos = System.nanoTime();
    paidUntilNanos = nowNanos + Math.max(0, paidUntilNanos - nowNanos) + SPARE_RECORD_NANOS;
    return paidUntilNanos - nowNanos <= SPARE_RECORDS * SPARE_RECORD_NANOS;
  }

  private void check(boolean holds, String otherwise) {
    if (!holds && offence == null) {
      offence = otherwise;
    }
  }

  private final class PlaintextDetector extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object plaintext) {
      gavePlaintext = true;
      context.fireChannelRead(plaintext);
    }
  }

  /**
   * Stops TLS in the middle of a record. RFC 8446 allows one key update in a record, but the JDK
   * works through 3,000, and a sender that is cut off afterwards only dials again. A record's type
   * is encrypted, so the one sign of that work is that the JDK asks the providers for a key
   * derivation each time. This provider offers none, and counts the questions.
   */
  private static final class DerivationCounter extends Provider {
    private static final long serialVersionUID = 1;

    DerivationCounter() {
      super("repmesh-tls-meter", "1", "Counts the keys that one TLS record derives");
    }

    @Override
    public @Nullable Service getService(String type, String algorithm) {
      if (type.equals("KDF") && DECODING.isBound()) {
        MeteredTls tls = DECODING.get();
        tls.check(++tls.derivations <= DERIVATIONS_PER_RECORD, "it packs key updates in a record");
        if (tls.offence != null) {
          throw new MalformedException(tls.offence);
        }
      }
      return null;
    }
  }
}
