package repmesh.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** One or more X.509 certificates in PEM. */
public final class CertificateFile {
  private CertificateFile() {}

  /** For a client that trusts the file's certificates, and those that they have signed. */
  public static SSLContext trust(Path file) {
    try {
      var store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (X509Certificate authority : read(file)) {
        store.setCertificateEntry("authority-" + store.size(), authority);
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      var context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("this Java runtime lacks TLS", e);
    }
  }

  static List<X509Certificate> read(Path file) {
    return TextFile.read("certificate file", file, CertificateFile::parse);
  }

  private static List<X509Certificate> parse(String pem) {
    try {
      var certificates =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(pem.getBytes(UTF_8)));
      if (!certificates.isEmpty()) {
        return certificates.stream().map(X509Certificate.class::cast).toList();
      }
    } catch (CertificateException _) {
      // The parser's words would not help.
    }
    throw new ConfigException("not a certificate; give a file that starts with BEGIN CERTIFICATE");
  }
}
