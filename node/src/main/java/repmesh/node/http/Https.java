package repmesh.node.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import repmesh.node.net.MeteredTls;

/**
 * TLS for clients on other machines. Anyone can start a handshake, so their arithmetic has a thread
 * of its own, where it holds up no verdict and no event.
 */
public final class Https {
  private static final int WAITING_HANDSHAKES = 1_024;
  private static final int KEPT_SESSIONS = 256;
  private static final long IDLE_THREAD_SECONDS = 10;

  private final SslContext context;
  private final ThreadPoolExecutor handshakes =
      new ThreadPoolExecutor(
          1,
          1,
          IDLE_THREAD_SECONDS,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(WAITING_HANDSHAKES),
          Thread.ofPlatform().name("api-handshakes").daemon().factory());

  public Https(KeyStore.PrivateKeyEntry identity) throws SSLException {
    context =
        SslContextBuilder.forServer(
                identity.getPrivateKey(), (X509Certificate[]) identity.getCertificateChain())
            .sslProvider(SslProvider.JDK)
            .protocols("TLSv1.3")
            .sessionCacheSize(KEPT_SESSIONS)
            .build();
    handshakes.allowCoreThreadTimeOut(true);
  }

  SslHandler newHandler(ByteBufAllocator allocator) {
    return new MeteredTls(context.newEngine(allocator), handshakes);
  }
}
