package repmesh.node.net;

import java.net.Socket;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import repmesh.core.bytes.MalformedException;
import repmesh.core.roster.Key;
import repmesh.node.crypto.Der;

/** Trusts a certificate for the key in it alone. TLS proves that the peer holds that key. */
final class PinnedKeys extends X509ExtendedTrustManager {
  private final Predicate<Key> admitted;

  PinnedKeys(Predicate<Key> admitted) {
    this.admitted = admitted;
  }

  /** Throws {@link MalformedException} unless it is an Ed25519 key. */
  static Key keyOf(Certificate certificate) {
    return Der.toKey(certificate.getPublicKey().getEncoded());
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    check(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    check(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    check(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    check(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    check(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    check(chain);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }

  private void check(X509Certificate[] chain) throws CertificateException {
    try {
      Key key = keyOf(chain[0]);
      if (!admitted.test(key)) {
        throw new CertificateException("unknown or retired key " + key);
      }
    } catch (MalformedException e) {
      throw new CertificateException(e.getMessage(), e);
    }
  }
}
