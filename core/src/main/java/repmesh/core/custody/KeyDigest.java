package repmesh.core.custody;

import it.unimi.dsi.fastutil.longs.LongCollection;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.Header;
import repmesh.core.log.RequestKey;
import repmesh.core.table.Salt;

/**
 * Fingerprints of all the request keys that a node remembered when its log ended at some page. Kept
 * beside the key, they show that a request is new without the pages up to that one, which may be
 * out of reach.
 */
final class KeyDigest {
  private final Hash page;
  private final Salt salt;
  private final int[] fingerprints;

  private KeyDigest(ByteReader in) {
    page = Hash.read(in);
    salt = new Salt(in.fixed64());
    fingerprints = new int[in.remaining() / Integer.BYTES];
    Arrays.setAll(fingerprints, _ -> in.u8() << 24 | in.u8() << 16 | in.u8() << 8 | in.u8());
    Arrays.sort(fingerprints);
  }

  /** Null if there is none. */
  static @Nullable KeyDigest read(byte @Nullable [] bytes) {
    try {
      return bytes == null ? null : ByteReader.decode(bytes, KeyDigest::new);
    } catch (MalformedException _) {
      return null;
    }
  }

  /** {@code keys} have been mixed with the salt. */
  static byte[] encode(Header last, Salt salt, LongCollection keys) {
    var out = new ByteWriter();
    last.hash().write(out);
    out.fixed64(salt.secret());
    keys.forEach((long key) -> {
      for (int shift = 24; shift >= 0; shift -= 8) {
        out.u8((int) (key >>> shift) & 0xff);
      }
    });
    return out.toBytes();
  }

  /** By its hash, so the digest of another branch or an older log says nothing. */
  boolean endsAt(Hash header) {
    return page.equals(header);
  }

  boolean mayHave(RequestKey key) {
    return Arrays.binarySearch(fingerprints, (int) salt.mix(key.high())) >= 0;
  }
}
