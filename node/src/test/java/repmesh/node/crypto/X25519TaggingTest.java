package repmesh.node.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import org.bouncycastle.crypto.macs.SipHash;
import org.bouncycastle.crypto.params.KeyParameter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.host.Tagging;
import repmesh.core.roster.Key;

/** The keys and the secret are those of RFC 7748, section 6.1. */
class X25519TaggingTest {
  private static final byte[] ALICE =
      hex("77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a");
  private static final byte[] BOB =
      hex("5dab087e624a8a4b79e17f8b83800ee66f3bb1292618b6fd1c2f8b27ff88e0eb");
  private static final byte[] SECRET =
      hex("4a5d9d5ba4ce2de1728e3bf480350f25e07e21c947d19e3376f09b3c1e161742");
  private static final byte[] MESSAGE = "a receipt".getBytes(UTF_8);

  private final Tagging tagging = new X25519Tagging();

  @Test
  void bothEndsGiveTheSipHashUnderTheHashOfTheirSecret() throws GeneralSecurityException {
    var mac = new SipHash(2, 4);
    mac.init(new KeyParameter(MessageDigest.getInstance("SHA-256").digest(SECRET), 0, 16));
    mac.update(MESSAGE, 0, MESSAGE.length);
    long expected = mac.doFinal();

    assertThat(tag(ALICE, BOB)).isEqualTo(expected);
    assertThat(tag(BOB, ALICE)).isEqualTo(expected);
  }

  @Test
  void aTagDoesNotDependOnEarlierOnes() {
    Tagging.Tagger tagger = requireNonNull(tagging.agree(ALICE, tagging.publicKey(BOB)));
    tagger.tag(SECRET);

    assertThat(tagger.tag(MESSAGE)).isEqualTo(tag(BOB, ALICE));
  }

  @Test
  void aThirdNodeGivesAnotherTag() {
    assertThat(tag(SECRET, BOB)).isNotEqualTo(tag(ALICE, BOB));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0000000000000000000000000000000000000000000000000000000000000000",
        "0100000000000000000000000000000000000000000000000000000000000000",
        "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800"
      })
  void aKeyOfSmallOrderGivesNoTagger(String key) {
    assertThat(tagging.agree(ALICE, Key.parse(key))).isNull();
  }

  private long tag(byte[] own, byte[] theirs) {
    return requireNonNull(tagging.agree(own, tagging.publicKey(theirs))).tag(MESSAGE);
  }

  private static byte[] hex(String digits) {
    return HexFormat.of().parseHex(digits);
  }
}
