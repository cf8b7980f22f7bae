package repmesh.lab.sim.world;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Tagging;
import repmesh.core.roster.Key;
import repmesh.core.roster.RunKey;
import repmesh.core.roster.RunSigner;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;

/**
 * Fast signatures: a checksum keyed with a secret that only this class and the key's signer know. A
 * hostile peer is handed its own signer and no other, so it cannot forge.
 */
final class Keys implements Verifier, Tagging {
  private final Map<Key, Long> secrets = new HashMap<>();
  private final RandomGenerator random;

  Keys(RandomGenerator random) {
    this.random = random;
  }

  /** A new key, which shows {@code onlooker} all that it signs. */
  Signer create(BiConsumer<Key, byte[]> onlooker) {
    byte[] bytes = new byte[Key.BYTES];
    random.nextBytes(bytes);
    var key = new Key(bytes);
    long secret = random.nextLong();
    secrets.put(key, secret);
    return new Signer() {
      @Override
      public Key key() {
        return key;
      }

      @Override
      public RunSigner newRunSigner(RandomGenerator random) {
        return new SimulatedRunSigner(this, random);
      }

      @Override
      public byte[] sign(byte[] message) {
        onlooker.accept(key, message);
        return signature(secret, message);
      }
    };
  }

  @Override
  public boolean verify(Key key, byte[] message, byte[] signature) {
    Long secret = secrets.get(key);
    return secret != null && Arrays.equals(signature, signature(secret, message));
  }

  @Override
  public @Nullable Opened open(Key owner, Hash mesh, RunKey key, byte[] signature) {
    return key.isSignedBy(owner, mesh, this)
        ? new SimulatedRunSigner.Opened(this, owner, key, signature)
        : null;
  }

  /** Any two keys give their sum, which no liar in here works out for others. */
  @Override
  public Key publicKey(byte[] privateKey) {
    return new Key(privateKey);
  }

  @Override
  public Tagger agree(byte[] privateKey, Key theirs) {
    long secret =
        ByteBuffer.wrap(privateKey).getLong() + ByteBuffer.wrap(theirs.toBytes()).getLong();
    return message -> checksum(secret, message);
  }

  private static byte[] signature(long secret, byte[] message) {
    return ByteBuffer.allocate(Signer.SIGNATURE_BYTES).putLong(checksum(secret, message)).array();
  }

  private static long checksum(long secret, byte[] message) {
    var in = ByteBuffer.wrap(message);
    long sum = secret + message.length;
    while (in.hasRemaining()) {
      sum = HashCommon.murmurHash3(sum ^ (in.remaining() >= Long.BYTES ? in.getLong() : in.get()));
    }
    return sum ^ secret;
  }
}
