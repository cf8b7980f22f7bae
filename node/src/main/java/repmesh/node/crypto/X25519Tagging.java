package repmesh.node.crypto;

import org.bouncycastle.crypto.macs.SipHash;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Tagging;
import repmesh.core.roster.Key;

/**
 * SipHash-2-4 under half the hash of an X25519 secret. A tag can be guessed only by sending it to
 * its addressee, who charges for each try. Each tagger is for one thread at a time.
 */
public final class X25519Tagging implements Tagging {
  private static final int KEY_BYTES = 16;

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
    var mac = new Mac();
    mac.init(new KeyParameter(Hash.of(secret).toBytes(), 0, KEY_BYTES));
    return mac;
  }

  private static final class Mac extends SipHash implements Tagger {
    @Override
    public long tag(byte[] message) {
      update(message, 0, message.length);
      return doFinal();
    }

    @Override
    public long loadAhead() {
      return k0 + m + wordCount;
    }
  }
}
