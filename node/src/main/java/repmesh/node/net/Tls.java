package repmesh.node.net;

import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Key;
import repmesh.node.crypto.Ed25519;

/**
 * Mutual TLS 1.3 between reporters. The protocol's version and the mesh's id are the application
 * protocol's name (ALPN), so the handshake itself fails if the two ends differ in either.
 */
public final class Tls {
  static {
    // No session is ever resumed, so a ticket would only cost time and memory.
    System.setProperty("jdk.tls.server.newSessionTicketCount", "0");
    Ed25519.speedUpTls();
  }

  private final SSLContext context;
  private final String protocol;

  /** {@code admitted} is called on the threads that do handshakes. */
  public Tls(Ed25519 key, String version, Hash mesh, Predicate<Key> admitted) {
    protocol = version + "/" + mesh;
    try {
      context = SSLContext.getInstance("TLSv1.3");
      context.init(
          new KeyManager[] {new Identity(key)},
          new TrustManager[] {new PinnedKeys(admitted)},
          null);
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("this Java runtime lacks TLS 1.3 with Ed25519", e);
    }
    context.getServerSessionContext().setSessionCacheSize(1);
    context.getClientSessionContext().setSessionCacheSize(1);
  }

  /** The handshake's arithmetic runs on {@code worker}. Timing it out is left to the link. */
  public SslHandler newHandler(boolean dialling, Executor worker) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(dialling);
    engine.setSSLParameters(parameters());
    var handler = new MeteredTls(engine, worker);
    handler.setHandshakeTimeoutMillis(0);
    return handler;
  }

  /** Who is at the other end of a finished handshake. */
  Key peerKey(SSLEngine engine) throws SSLException {
    if (!protocol.equals(engine.getApplicationProtocol())) {
      throw new SSLHandshakeException("the peer named no protocol");
    }
    return PinnedKeys.keyOf(engine.getSession().getPeerCertificates()[0]);
  }

  private SSLParameters parameters() {
    var parameters =
        new SSLParameters(new String[] {"TLS_AES_128_GCM_SHA256"}, new String[] {"TLSv1.3"});
    parameters.setNamedGroups(new String[] {"x25519"});
    parameters.setSignatureSchemes(new String[] {"ed25519"});
    parameters.setApplicationProtocols(new String[] {protocol});
    parameters.setNeedClientAuth(true);
    return parameters;
  }
}
