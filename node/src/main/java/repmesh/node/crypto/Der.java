package repmesh.node.crypto;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.roster.Key;

/** The standard encodings of Ed25519 keys (RFC 8410): a fixed header, then 32 bytes. */
public final class Der {
  static final String ALGORITHM = "Ed25519";

  private static final byte[] PUBLIC = HexFormat.of().parseHex("302a300506032b6570032100");
  private static final byte[] PRIVATE = HexFormat.of().parseHex("302e020100300506032b657004220420");

  private Der() {}

  public static byte[] ofKey(Key key) {
    return wrap(PUBLIC, key.toBytes());
  }

  /** Throws {@link MalformedException} if it is some other kind of key. */
  public static Key toKey(byte[] der) {
    return new Key(unwrap(PUBLIC, der));
  }

  public static byte[] ofSeed(byte[] seed) {
    return wrap(PRIVATE, seed);
  }

  /** Throws {@link MalformedException} if it is some other kind of key. */
  public static byte[] toSeed(byte[] der) {
    return unwrap(PRIVATE, der);
  }

  public static PrivateKey privateKey(byte[] seed) throws GeneralSecurityException {
    return KeyFactory.getInstance(ALGORITHM).generatePrivate(new PKCS8EncodedKeySpec(ofSeed(seed)));
  }

  static PublicKey publicKey(Key key) throws GeneralSecurityException {
    return KeyFactory.getInstance(ALGORITHM).generatePublic(new X509EncodedKeySpec(ofKey(key)));
  }

  private static byte[] wrap(byte[] header, byte[] raw) {
    byte[] der = Arrays.copyOf(header, header.length + raw.length);
    System.arraycopy(raw, 0, der, header.length, raw.length);
    return der;
  }

  private static byte[] unwrap(byte[] header, byte[] der) {
    ByteReader.require(
        der.length == header.length + Key.BYTES
            && Arrays.equals(der, 0, header.length, header, 0, header.length),
        "not an Ed25519 key");
    return Arrays.copyOfRange(der, header.length, der.length);
  }
}
