package repmesh.node.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.node.crypto.Curve.BASE;
import static repmesh.node.crypto.Curve.NEUTRAL;
import static repmesh.node.crypto.Curve.TORSION;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import repmesh.core.roster.Key;
import repmesh.core.roster.Verifier;

/** Every engine gets the same cases, and must give the one answer that the rule gives. */
class Ed25519Test {
  private static final HexFormat HEX = HexFormat.of();
  private static final long SECRET = 123_456_789;
  private static final long NONCE = 987_654_321;
  private static final byte[] KEY = BASE.times(SECRET).encoded();
  private static final byte[] MESSAGE = {1, 2, 3};

  static Stream<Engine> engines() {
    return Stream.concat(Stream.of(new PortableEngine()), Stream.ofNullable(NativeEngine.load()));
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
  void theNativeLibraryLoadsWhereItIsMeantTo() {
    assertThat(NativeEngine.load()).isNotNull();
  }

  @ParameterizedTest
  @MethodSource("engines")
  void signsAsInRfc8032(Engine engine) {
    byte[] seed = HEX.parseHex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60");
    Key key = Ed25519.fromSeed(seed).key();

    byte[] signature = engine.signing(seed).apply(new byte[0]);

    assertThat(key).hasToString("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
    assertThat(HEX.formatHex(signature))
        .isEqualTo(
            "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
                + "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b");
    assertThat(new CachingVerifier(engine).verify(key, new byte[0], signature)).isTrue();
  }

  @ParameterizedTest
  @MethodSource("engines")
  void anyFlippedBitIsRefusedAndLeavesTheVerifierSound(Engine engine) {
    Verifier verifier = new CachingVerifier(engine);
    byte[] good = plainSignature();
    for (int bit = 0; bit < 512; bit++) {
      byte[] bad = good.clone();
      bad[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThat(verifier.verify(new Key(KEY), MESSAGE, bad)).as("bit %d", bit).isFalse();
      assertThat(verifier.verify(new Key(KEY), MESSAGE, good)).isTrue();
    }
    assertThat(verifier.verify(new Key(KEY), new byte[] {1, 2}, good)).isFalse();
  }

  @ParameterizedTest
  @MethodSource("engines")
  void anRWithAPartOfSmallOrderIsRefused(Engine engine) {
    assertThat(TORSION.times(8)).isEqualTo(NEUTRAL).isNotEqualTo(TORSION.times(4));
    for (int multiple = 0; multiple < 8; multiple++) {
      byte[] mixed = BASE.times(NONCE).plus(TORSION.times(multiple)).encoded();
      byte[] small = TORSION.times(multiple).encoded();

      assertThat(accepts(engine, KEY, Curve.sign(SECRET, KEY, NONCE, mixed, MESSAGE)))
          .isEqualTo(multiple == 0);
      assertThat(accepts(engine, KEY, Curve.sign(SECRET, KEY, 0, small, MESSAGE))).isFalse();
    }
  }

  @ParameterizedTest
  @MethodSource("engines")
  void aKeyWithAPartOfSmallOrderIsRefused(Engine engine) {
    // The part drops out of the equation for about one nonce in eight, so many are tried.
    for (int nonce = 1; nonce <= 32; nonce++) {
      byte[] r = BASE.times(nonce).encoded();
      byte[] mixed = BASE.times(5).plus(TORSION.times(1 + nonce % 7)).encoded();
      byte[] small = TORSION.times(nonce % 8).encoded();

      assertThat(accepts(engine, mixed, Curve.sign(5, mixed, nonce, r, MESSAGE))).isFalse();
      assertThat(accepts(engine, small, Curve.sign(0, small, nonce, r, MESSAGE))).isFalse();
    }
  }

  @ParameterizedTest
  @MethodSource("engines")
  void encodingsThatAreNotCanonicalAreRefused(Engine engine) {
    byte[] signature = plainSignature();
    BigInteger s = Curve.decode(Arrays.copyOfRange(signature, 32, 64));
    System.arraycopy(Curve.encode(s.add(Curve.ORDER)), 0, signature, 32, 32);
    assertThat(accepts(engine, KEY, signature)).isFalse();

    byte[] r = BASE.times(NONCE).encoded();
    for (BigInteger y :
        new BigInteger[] {Curve.P.add(BigInteger.ONE), BigInteger.ONE.setBit(255)}) {
      byte[] neutral = Curve.encode(y);
      assertThat(accepts(engine, KEY, Curve.sign(SECRET, KEY, 0, neutral, MESSAGE))).isFalse();
      assertThat(accepts(engine, neutral, Curve.sign(0, neutral, NONCE, r, MESSAGE))).isFalse();
    }
  }

  @ParameterizedTest
  @MethodSource("engines")
  void rubbishIsRefusedWithoutAnException(Engine engine) {
    var random = new Random(1);
    for (int i = 0; i < 200; i++) {
      byte[] key = new byte[Key.BYTES];
      byte[] signature = new byte[i % 2 == 0 ? 64 : i];
      random.nextBytes(key);
      random.nextBytes(signature);
      assertThat(accepts(engine, key, signature)).isFalse();
      assertThat(accepts(engine, KEY, signature)).isFalse();
    }
  }

  private static byte[] plainSignature() {
    return Curve.sign(SECRET, KEY, NONCE, BASE.times(NONCE).encoded(), MESSAGE);
  }

  private static boolean accepts(Engine engine, byte[] key, byte[] signature) {
    return new CachingVerifier(engine).verify(new Key(key), MESSAGE, signature);
  }
}
