package repmesh.core.testing;

import java.util.stream.Stream;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Tagging;
import repmesh.core.roster.Key;

/** Tags are hashes of both public keys: quick, and unforgeable only by accident. */
public final class FakeTagging implements Tagging {
  @Override
  public Key publicKey(byte[] privateKey) {
    return new Key(privateKey);
  }

  @Override
  public Tagger agree(byte[] privateKey, Key theirs) {
    byte[] secret =
        ByteWriter.encode(
            out -> Stream.of(publicKey(privateKey), theirs).sorted().forEach(it -> it.write(out)));
    return message ->
        Hash.of(
                ByteWriter.encode(out -> {
                  out.raw(secret);
                  out.raw(message);
                }))
            .a();
  }
}
