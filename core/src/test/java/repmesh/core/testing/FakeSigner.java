package repmesh.core.testing;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Key;
import repmesh.core.roster.RunSigner;
import repmesh.core.roster.Signer;
import repmesh.testing.FakeRunSigner;

/** A key whose signatures are hashes: quick, and unforgeable only by accident. */
public record FakeSigner(Key key) implements Signer {
  public static final FakeRunSigner.Checking VERIFIER =
      (key, message, signature) -> Arrays.equals(new FakeSigner(key).sign(message), signature);

  public static FakeSigner numbered(long number) {
    byte[] bytes = Hash.of(ByteWriter.encode(out -> out.fixed64(number))).toBytes();
    return new FakeSigner(ByteReader.decode(bytes, Key::read));
  }

  @Override
  public byte[] sign(byte[] message) {
    var out = new ByteWriter();
    key.write(out);
    out.raw(message);
    return Arrays.copyOf(Hash.of(out.toBytes()).toBytes(), SIGNATURE_BYTES);
  }

  @Override
  public RunSigner newRunSigner(RandomGenerator random) {
    return new FakeRunSigner(this, random);
  }
}
