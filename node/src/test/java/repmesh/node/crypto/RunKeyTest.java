package repmesh.node.crypto;

import static java.math.BigInteger.ONE;
import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.roster.RunSigner.BYTES;
import static repmesh.core.roster.RunSigner.CARRIED_BYTES;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.bouncycastle.crypto.CryptoException;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.engines.RSAEngine;
import org.bouncycastle.crypto.params.RSAKeyParameters;
import org.bouncycastle.crypto.signers.ISO9796d2PSSSigner;
import org.bouncycastle.util.BigIntegers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Key;
import repmesh.core.roster.RunKey;
import repmesh.core.roster.RunSigner;
import repmesh.core.roster.Verifier;

/** Every engine gets the same cases, and must give the one answer that the rule gives. */
class RunKeyTest {
  private static final Ed25519 OWNER = Ed25519.fromSeed(new byte[Ed25519.SEED_BYTES]);
  private static final Hash MESH = Hash.of(new byte[] {7});
  private static final byte[] MESSAGE = {1, 2, 3};
  private static final byte[] CARRIED = drawn(CARRIED_BYTES, new Random(1));

  /**
   * Anyone can take roots modulo a prime. It is low, so that a signature and its sum with it fit.
   */
  private static final BigInteger PRIME =
      Stream.iterate(
              ONE.shiftLeft(Iso9796.BITS - 1).nextProbablePrime(), BigInteger::nextProbablePrime)
          .filter(it -> it.mod(Iso9796.EXPONENT).intValue() == 2)
          .findFirst()
          .orElseThrow();

  private static final BigInteger ROOT = Iso9796.EXPONENT.modInverse(PRIME.subtract(ONE));
  private static final RunKey KEY = keyOf(bytesOf(PRIME));
  private static final byte[] SIGNATURE =
      Iso9796.signer(KEY.modulus(), RunKeyTest::rootOf).sign(CARRIED, MESSAGE);

  static Stream<Engine> engines() {
    return Ed25519Test.engines();
  }

  @ParameterizedTest
  @MethodSource("engines")
  void whatOneEngineSignsAllOpen(Engine engine) {
    RunSigner signer = engine.rsa().generate();
    RunKey key = keyOf(signer.modulus());

    for (byte[] carried : List.of(CARRIED, new byte[CARRIED_BYTES])) {
      byte[] signature = signer.sign(carried, MESSAGE);
      engines()
          .map(other -> new CachingVerifier(other).open(OWNER.key(), MESH, key, signature))
          .map(Objects::requireNonNull)
          .forEach(opened -> {
            assertThat(opened.carried()).isEqualTo(carried);
            assertThat(opened.signs(MESSAGE)).isTrue();
          });
    }
  }

  @Test
  void itIsTheLibrarysSchemeAsThatStands() throws CryptoException {
    byte[] all = Arrays.copyOf(CARRIED, CARRIED_BYTES + MESSAGE.length);
    System.arraycopy(MESSAGE, 0, all, CARRIED_BYTES, MESSAGE.length);

    assertThat(signPlainly(all)).isEqualTo(SIGNATURE);
  }

  @ParameterizedTest
  @MethodSource("engines")
  void aSignatureThatCarriesLessIsRefused(Engine engine) throws CryptoException {
    byte[] signature = signPlainly(MESSAGE);

    assertThat(new CachingVerifier(engine).open(OWNER.key(), MESH, KEY, signature)).isNull();
  }

  @ParameterizedTest
  @MethodSource("engines")
  void anyFlippedBitIsRefusedAndLeavesTheVerifierSound(Engine engine) {
    Verifier verifier = new CachingVerifier(engine);
    byte[] key = ByteWriter.encode(KEY::write);
    for (int bit = 0; bit < Byte.SIZE * BYTES; bit++) {
      assertThat(accepts(verifier, KEY, flipped(SIGNATURE, bit))).as("bit %d", bit).isFalse();
    }
    for (int bit = 0; bit < Byte.SIZE * key.length; bit++) {
      RunKey other = RunKey.readIfNext(new ByteReader(flipped(key, bit)));
      assertThat(other != null && accepts(verifier, other, SIGNATURE)).as("bit %d", bit).isFalse();
    }
    assertThat(accepts(verifier, KEY, SIGNATURE)).isTrue();
    Verifier.Opened opened = verifier.open(OWNER.key(), MESH, KEY, SIGNATURE);
    assertThat(Objects.requireNonNull(opened).signs(new byte[] {1, 2})).isFalse();
  }

  /** A liar can sign any block, so its padding reaches the library's parser. */
  @Test
  void noBlockNearATrueOneThrowsOrAltersWhatIsCarried() {
    byte[] block = bytesOf(new BigInteger(1, SIGNATURE).modPow(Iso9796.EXPONENT, PRIME));
    var random = new Random(2);
    var blocks = new ArrayList<byte[]>();
    // The scheme ignores the first bit. Only the signer could make the signature with it set.
    for (int bit = 0; bit < Byte.SIZE * BYTES; bit++) {
      blocks.add(flipped(block, bit == Byte.SIZE - 1 ? 0 : bit));
    }
    for (int trailer = 0; trailer < 1 << Character.SIZE; trailer++) {
      byte[] other = drawn(BYTES, random);
      other[BYTES - 2] = (byte) (trailer >> Byte.SIZE);
      other[BYTES - 1] = (byte) trailer;
      blocks.add(other);
    }

    assertThat(blocks)
        .noneMatch(each -> {
          Verifier.Opened opened = Iso9796.open(each, byte[]::clone);
          return opened != null && opened.signs(MESSAGE);
        });
  }

  @ParameterizedTest
  @MethodSource("engines")
  void aSignatureHasOneEncoding(Engine engine) {
    Verifier verifier = new CachingVerifier(engine);
    var number = new BigInteger(1, SIGNATURE);

    assertThat(
            List.of(
                bytesOf(number.add(PRIME)),
                bytesOf(PRIME.subtract(number)),
                BigIntegers.asUnsignedByteArray(BYTES + 1, number),
                Arrays.copyOf(SIGNATURE, BYTES - 1),
                new byte[0]))
        .noneMatch(it -> accepts(verifier, KEY, it));
  }

  @ParameterizedTest
  @MethodSource("engines")
  void anyOddModulusOfFullLengthWorksAndNoOtherThrows(Engine engine) {
    var random = new Random(3);
    BigInteger top = ONE.shiftLeft(Iso9796.BITS - 1);
    var moduli =
        new ArrayList<>(
            List.of(
                BigInteger.ZERO,
                ONE,
                top,
                top.add(ONE),
                top.subtract(ONE),
                top.add(top).subtract(ONE),
                Iso9796.EXPONENT.pow(1292)));
    Stream.generate(() -> new BigInteger(Iso9796.BITS, random)).limit(200).forEach(moduli::add);
    Verifier verifier = new CachingVerifier(engine);

    for (BigInteger modulus : moduli) {
      RunKey key = keyOf(bytesOf(modulus));
      for (BigInteger number :
          List.of(
              BigInteger.ZERO,
              ONE,
              modulus,
              modulus.subtract(ONE).abs(),
              new BigInteger(Iso9796.BITS - 1, random))) {
        assertThat(accepts(verifier, key, bytesOf(number))).isFalse();
      }
    }
  }

  @ParameterizedTest
  @MethodSource("engines")
  void aRunKeyIsOfOneOwnerAndOneMesh(Engine engine) {
    Verifier verifier = new CachingVerifier(engine);

    assertThat(accepts(verifier, KEY, SIGNATURE)).isTrue();
    assertThat(verifier.open(Ed25519.generate().key(), MESH, KEY, SIGNATURE)).isNull();
    assertThat(verifier.open(OWNER.key(), Hash.NONE, KEY, SIGNATURE)).isNull();
  }

  @Test
  void anOwnersTwoKeysAreCheckedOnceWhateverOthersSend() {
    var checks = new AtomicInteger();
    Verifier verifier = new CachingVerifier(new Counting(new PortableEngine(), checks));
    Ed25519 liar = Ed25519.generate();
    RunKey earlier = RunKey.sign(OWNER, MESH, KEY.modulus(), liar.key());

    for (int round = 0; round < 20; round++) {
      RunKey liars = RunKey.sign(liar, MESH, KEY.modulus(), Ed25519.generate().key());
      assertThat(verifier.open(liar.key(), MESH, liars, SIGNATURE)).isNotNull();
      assertThat(accepts(verifier, liars, SIGNATURE)).isFalse();
      assertThat(accepts(verifier, KEY, SIGNATURE)).isTrue();
      assertThat(accepts(verifier, earlier, SIGNATURE)).isTrue();
    }

    assertThat(checks).hasValue(2 + 2 * 20);
  }

  private record Counting(Engine engine, AtomicInteger checks) implements Engine {
    @Override
    public UnaryOperator<byte[]> signing(byte[] seed) {
      return engine.signing(seed);
    }

    @Override
    public BiPredicate<byte[], byte[]> verifying(Key key) {
      return (message, signature) ->
          checks.incrementAndGet() > 0 && engine.verifying(key).test(message, signature);
    }

    @Override
    public Rsa rsa() {
      return engine.rsa();
    }
  }

  private static boolean accepts(Verifier verifier, RunKey key, byte[] signature) {
    Verifier.Opened opened = verifier.open(OWNER.key(), MESH, key, signature);
    return opened != null && opened.signs(MESSAGE);
  }

  private static byte[] signPlainly(byte[] message) throws CryptoException {
    var scheme = new ISO9796d2PSSSigner(new RSAEngine(), new SHA256Digest(), 0, true);
    scheme.init(true, new RSAKeyParameters(true, PRIME, ROOT, true));
    scheme.update(message, 0, message.length);
    return scheme.generateSignature();
  }

  private static RunKey keyOf(byte[] modulus) {
    return RunKey.sign(OWNER, MESH, modulus, OWNER.key());
  }

  private static byte[] rootOf(byte[] block) {
    return bytesOf(new BigInteger(1, block).modPow(ROOT, PRIME));
  }

  private static byte[] bytesOf(BigInteger number) {
    return BigIntegers.asUnsignedByteArray(BYTES, number);
  }

  private static byte[] flipped(byte[] bytes, int bit) {
    byte[] other = bytes.clone();
    other[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    return other;
  }

  private static byte[] drawn(int length, Random random) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
