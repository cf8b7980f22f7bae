package repmesh.node.config;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where the API speaks TLS, and the files by which it proves its name.
 *
 * @param certificateFile the node's certificate in PEM, then any that lead to the authority
 */
public record ApiTls(InetSocketAddress listen, Path certificateFile, Path keyFile) {
  private static final Pattern PKCS_8 =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([A-Za-z0-9+/=\\s]+)-----END PRIVATE KEY-----");

  /** Reads both files, and throws {@link ConfigException} unless they belong together. */
  public KeyStore.PrivateKeyEntry read() {
    List<X509Certificate> chain = CertificateFile.read(certificateFile);
    PublicKey certified = chain.getFirst().getPublicKey();
    PrivateKey key = TextFile.readSecret("TLS key", keyFile, pem -> parse(pem, certified));
    return new KeyStore.PrivateKeyEntry(key, chain.toArray(X509Certificate[]::new));
  }

  private PrivateKey parse(String text, PublicKey certified) {
    Matcher pem = PKCS_8.matcher(text);
    if (!pem.find()) {
      throw new ConfigException(
          "not a PKCS #8 key without a password; convert it with: openssl pkey -in OLD -out NEW");
    }
    try {
      var encoded = new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(pem.group(1)));
      PrivateKey key = KeyFactory.getInstance(certified.getAlgorithm()).generatePrivate(encoded);
      if (arePair(key, certified)) {
        return key;
      }
    } catch (GeneralSecurityException | IllegalArgumentException _) {
      // A key of another kind than the certificate's is the same mistake as another key.
    }
    throw new ConfigException(
        "not the key of the first certificate in %s; give the key that it was issued for"
            .formatted(certificateFile));
  }

  private static boolean arePair(PrivateKey key, PublicKey certified)
      throws GeneralSecurityException {
    String scheme =
        switch (key.getAlgorithm()) {
          case "RSA" -> "SHA256withRSA";
          case "EC" -> "SHA256withECDSA";
          default -> key.getAlgorithm();
        };
    Signature signer = Signature.getInstance(scheme);
    signer.initSign(key);
    Signature verifier = Signature.getInstance(scheme);
    verifier.initVerify(certified);
    return verifier.verify(signer.sign());
  }
}
