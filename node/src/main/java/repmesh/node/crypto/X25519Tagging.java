package repmesh.node.crypto;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Tagging;
import repmesh.core.roster.Key;

/**
 * HMAC-SHA256 under the hash of an X25519 secret, cut to 64 bits. A tag can be guessed only by
 * sending it to its addressee, who charges for each try. Each tagger is for one thread at a time.
 */
public final class X25519Tagging implements Tagging {
  private static final String ALGORITHM = "HmacSHA256";

  @Override
  public Key publicKey(byte[] privateKey) {
    byte[] key = new byte[Key.BYTES];
    X25519.generatePublicKey(privateKey, 0, key, 0);
    return new Key(key);
  }

  @Override
  public @Nullable Tagger agree(byte[] privateKey, Key theirs) {
    byte[] secret = new byte[X25519.POINT_SIZE];
    if (!X25519.calculateAgreement(privateKey, 0, theirs.toBytes(), 0, secret, 0)) {
      return null;
    }
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(Hash.of(secret).toBytes(), ALGORITHM));
      return message -> ByteBuffer.wrap(mac.doFinal(message)).getLong();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + ALGORITHM, e);
    }
  }
}
