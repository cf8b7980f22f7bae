package repmesh.core.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;

class CeilingTest {
  private static final long TURN = 7_200_000_000L;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anyCeilingIsReadBackFromItsDifferenceWithAnyOther() {
    for (int i = 0; i < 200; i++) {
      var base = new Ceiling(random.longs(random.nextInt(8), 0, 1L << 47).toArray());
      var next = new Ceiling(random.longs(random.nextInt(8), 0, 1L << 47).toArray());

      assertThat(read(next.section(TURN, base), base))
          .extracting(Ceiling::hash)
          .isEqualTo(next.hash());
      assertThat(read(next.section(TURN, null), null))
          .extracting(Ceiling::hash)
          .isEqualTo(next.hash());
    }
  }

  @Test
  void aDifferenceTakesAByteForEachLogHoweverLongTheyAre() {
    long[] pages = random.longs(3_000, 0, 100_000_000).toArray();
    var next = new Ceiling(Arrays.stream(pages).map(page -> page + random.nextInt(20)).toArray());

    assertThat(next.section(TURN, new Ceiling(pages))).hasSizeLessThan(3_050);
  }

  @Test
  void oneWhoseBaseIsUnknownIsNotRead() {
    byte[] section = new Ceiling(new long[] {2}).section(TURN, new Ceiling(new long[] {1}));

    assertThat(read(section, null)).isNull();
  }

  @Test
  void oneThatGoesBelowPageZeroIsRefused() {
    var base = new Ceiling(new long[] {1});
    byte[] section = new Ceiling(new long[] {0}).section(TURN, base);
    section[section.length - 1] = 3; // A step of -2.

    assertThatThrownBy(() -> read(section, base)).isInstanceOf(MalformedException.class);
  }

  private static @Nullable Ceiling read(byte[] section, @Nullable Ceiling known) {
    var in = new ByteReader(section);
    assertThat(in.number()).isEqualTo(TURN);
    return Ceiling.readDifference(in, _ -> known);
  }
}
