package repmesh.node.net;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.DERUTCTime;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x509.Time;
import org.bouncycastle.asn1.x509.V1TBSCertificateGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.node.crypto.Der;
import repmesh.node.crypto.Ed25519;

/**
 * A reporter's key, dressed as the certificate that TLS wants. Peers look only at the key in it, so
 * its name and dates mean nothing.
 */
final class Identity extends X509ExtendedKeyManager {
  private static final String ALIAS = "reporter";

  private final PrivateKey privateKey;
  private final X509Certificate certificate;

  Identity(Ed25519 key) throws GeneralSecurityException, IOException {
    privateKey = Der.privateKey(key.seed());
    certificate =
        (X509Certificate)
            CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(selfSigned(key)));
  }

  @Override
  public String chooseEngineClientAlias(String[] types, Principal[] issuers, SSLEngine engine) {
    return ALIAS;
  }

  @Override
  public String chooseEngineServerAlias(String type, Principal[] issuers, SSLEngine engine) {
    return ALIAS;
  }

  @Override
  public String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
    return ALIAS;
  }

  @Override
  public String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
    return ALIAS;
  }

  @Override
  public String @Nullable [] getClientAliases(String type, Principal[] issuers) {
    return new String[] {ALIAS};
  }

  @Override
  public String @Nullable [] getServerAliases(String type, Principal[] issuers) {
    return new String[] {ALIAS};
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return new X509Certificate[] {certificate};
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return privateKey;
  }

  private static byte[] selfSigned(Ed25519 key) throws IOException {
    var keyInfo = SubjectPublicKeyInfo.getInstance(Der.ofKey(key.key()));
    var name = new X500Name("CN=repmesh");
    var fields = new V1TBSCertificateGenerator();
    fields.setSerialNumber(new ASN1Integer(1));
    fields.setSignature(keyInfo.getAlgorithm());
    fields.setIssuer(name);
    fields.setSubject(name);
    fields.setStartDate(new Time(new DERUTCTime("700101000000Z")));
    fields.setEndDate(new Time(new DERUTCTime("491231235959Z")));
    fields.setSubjectPublicKeyInfo(keyInfo);
    var body = fields.generateTBSCertificate();
    var signature = new DERBitString(key.sign(body.getEncoded()));
    return new DERSequence(new ASN1Encodable[] {body, keyInfo.getAlgorithm(), signature})
        .getEncoded();
  }
}
