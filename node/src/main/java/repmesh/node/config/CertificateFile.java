package repmesh.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;

/** One or more X.509 certificates in PEM. */
public final class CertificateFile {
  private CertificateFile() {}

  public static List<X509Certificate> read(Path file) {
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
