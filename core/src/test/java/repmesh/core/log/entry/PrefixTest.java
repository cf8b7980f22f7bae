package repmesh.core.log.entry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;

class PrefixTest {
  @ParameterizedTest
  @CsvSource({
    "198.51.100.0/24, 198.51.100.0/24",
    "255.255.255.255/32, 255.255.255.255/32",
    "2001:DB8:0:0:0:0:0:0/32, 2001:db8::/32",
    "2001:0db8:0:1:1:1:1:1/128, 2001:db8:0:1:1:1:1:1/128",
    "2001:db8:0:0:1:0:0:1/128, 2001:db8::1:0:0:1/128",
    "2001:0:0:1:0:0:0:1/128, 2001:0:0:1::1/128",
    "0::1/128, ::1/128"
  })
  void itPrintsInTheUsualForm(String written, String printed) {
    assertThat(Prefix.parse(written)).hasToString(printed);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "198.51.100.0",
        "/24",
        "198.51.100.0/",
        "198.51.100.1/24",
        "198.0.0.0/15",
        "198.51.100.0/33",
        "198.51.100.0/024",
        "198.51.100.0/-1",
        "198.51.256.0/24",
        "198.051.100.0/24",
        "198.51.100/24",
        " 198.51.100.0/24",
        "example.com/24",
        "2000::/31",
        "2001:db8::/129",
        "2001:db8::1/127",
        "2001:db8::1::/128",
        "fe80::%1/64",
        ":/64",
        "::ffff:c633:6400/120",
        "::ffff:198.51.100.0/120"
      })
  void anythingElseIsRefused(String text) {
    assertThatThrownBy(() -> Prefix.parse(text)).isInstanceOf(MalformedException.class);
  }

  @Test
  void anIpv6AddressMayEndInADottedQuadAndAMappedOneIsIpv4() {
    assertThat(Prefix.parseOrAddress("64:ff9b::1.2.3.4")).hasToString("64:ff9b::102:304/128");
    assertThat(Prefix.parse("64:ff9b::1.2.3.0/120")).hasToString("64:ff9b::102:300/120");
    assertThat(Prefix.parseAnyLengthOrAddress("::FFFF:203.0.113.9")).hasToString("203.0.113.9/32");
    for (String text :
        List.of("64:ff9b::1.2.3", "64:ff9b::1.2.3.256", "1.2.3.4::", "::ffff:1.2.3")) {
      assertThatThrownBy(() -> Prefix.parseOrAddress(text)).isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void everyLengthSurvivesTextAndBytes() {
    var random = new Random(1);
    for (int i = 0; i < 2_000; i++) {
      boolean v6 = random.nextBoolean();
      int length = v6 ? random.nextInt(32, 129) : random.nextInt(16, 33);
      Prefix prefix = first(length, v6, new BigInteger(128, random));

      assertThat(Prefix.parse(prefix.toString())).isEqualTo(prefix);
      assertThat(ByteReader.decode(ByteWriter.encode(prefix::write), Prefix::read))
          .isEqualTo(prefix);
    }
  }

  @Test
  void itContainsExactlyTheLongerPrefixesThatShareItsBits() {
    var random = new Random(1);
    for (int i = 0; i < 2_000; i++) {
      var address = new BigInteger(128, random);
      int wide = random.nextInt(129);
      int narrow = random.nextInt(129);
      int flipped = random.nextInt(128);
      Prefix other = first(narrow, true, address.flipBit(127 - flipped));

      assertThat(first(wide, true, address).contains(other))
          .isEqualTo(wide <= narrow && flipped >= wide);
    }
    assertThat(Prefix.parseAnyLength("::/0").contains(Prefix.parse("0.0.0.0/32"))).isFalse();
  }

  @Test
  void bytesThatAreTooWideTooLongOrHaveHostBitsAreRefused() {
    for (byte[] bytes : new byte[][] {{8, 10}, {17, 10, 0, 1}, {24, 10}, {(byte) 255}}) {
      assertThatThrownBy(() -> ByteReader.decode(bytes, Prefix::read))
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void theOrderIsByFamilyThenAddressThenLength() {
    assertThat(
            Stream.of(
                    "10.0.0.0/16",
                    "10.0.0.0/24",
                    "200.0.0.0/16",
                    "::1/128",
                    "::8000:0:0:0/128",
                    "8000::/32")
                .map(Prefix::parse)
                .toList())
        .isSorted();
  }

  private static Prefix first(int length, boolean v6, BigInteger address) {
    BigInteger bits = address.shiftRight(128 - length).shiftLeft(128 - length);
    return new Prefix(v6, bits.shiftRight(64).longValue(), bits.longValue(), length);
  }
}
