package repmesh.core.bytes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DecodeCacheTest {
  @Test
  void bytesThatCollideAreEachDecodedAsThemselves() {
    var cache = new DecodeCache<>(3, in -> in.raw(in.remaining()));
    var random = new SplittableRandom(1);
    for (int i = 0; i < 2_000; i++) {
      var bytes = new byte[random.nextInt(20)];
      if (bytes.length > 0) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(2);
      }
      assertThat(cache.read(amidOthers(bytes, random.nextLong()))).isEqualTo(bytes);
    }
  }

  @Test
  void equalBytesGiveOneObjectWhereverTheyLie() {
    var cache = new DecodeCache<>(8, in -> in.raw(in.remaining()));
    byte[] bytes = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11};

    assertThat(cache.read(amidOthers(bytes, 1))).isSameAs(cache.read(new ByteReader(bytes)));
  }

  @Test
  void malformedBytesFailEachTime() {
    var cache = new DecodeCache<>(1, ByteReader::flag);
    assertThat(cache.read(new ByteReader(new byte[] {1}))).isTrue();

    for (int i = 0; i < 2; i++) {
      assertThatThrownBy(() -> cache.read(new ByteReader(new byte[] {2})))
          .isInstanceOf(MalformedException.class);
    }
  }

  private static ByteReader amidOthers(byte[] bytes, long other) {
    var out = new ByteWriter();
    out.fixed64(other);
    out.bytes(bytes);
    out.fixed64(other);
    var in = new ByteReader(out.toBytes());
    in.fixed64();
    return in.section();
  }
}
