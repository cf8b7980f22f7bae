package repmesh.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;

class ItemCodeTest {
  @Property
  void anyItemsComeBackAsTheyWent(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    int shapes = random.nextInt(1, 5);
    var items = new ArrayList<News.Item>();
    for (int i = random.nextInt(200); i > 0; i--) {
      Kind kind = Kind.ALL.get(random.nextInt(4));
      int age =
          kind == Kind.ATTACK && random.nextBoolean()
              ? random.nextInt(600) * (seed % 2 == 0 ? 1_000 : 997)
              : 0;
      items.add(
          new News.Item(
              kind,
              prefix(new SplittableRandom(seed + random.nextInt(shapes)), random),
              random.nextInt(101),
              age));
    }
    assertThat(ByteReader.decode(encode(items), ItemCode::read))
        .containsExactlyInAnyOrderElementsOf(items);
  }

  @Test
  void aPageOfScatteredNetworksTakesLittleMoreThanThreeBytesEach() {
    var random = new SplittableRandom(1);
    List<News.Item> items =
        IntStream.range(0, 100)
            .mapToObj(_ ->
                new News.Item(
                    Kind.ATTACK, Prefix.v4(random.nextInt() << 8, 24), random.nextInt(60, 101)))
            .toList();
    assertThat(encode(items).length).isLessThan(325);
  }

  @Property
  void junkIsMalformedOrReadsAsValidItems(@ForAll byte[] junk) {
    try {
      assertThat(ItemCode.read(new ByteReader(junk)))
          .allMatch(item ->
              item.prefix().isReportable() && item.confidence() <= 100 && item.ageMillis() >= 0);
    } catch (MalformedException expected) {
      assertThat(expected).hasMessageNotContaining("null");
    }
  }

  /** Few addresses, confidences and ages, so that a flipped bit often leaves valid items. */
  @Property
  void whateverIsReadIsWhatAWriterWouldWrite(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var items = new ArrayList<News.Item>();
    for (int i = random.nextInt(1, 7); i > 0; i--) {
      Kind kind = random.nextBoolean() ? Kind.ATTACK : Kind.ALL.get(random.nextInt(4));
      int age = kind == Kind.ATTACK ? random.nextInt(3) * (seed % 2 == 0 ? 1_000 : 1) : 0;
      Prefix prefix =
          prefix(
              new SplittableRandom(seed + random.nextInt(2)),
              new SplittableRandom(seed + random.nextInt(3)));
      items.add(new News.Item(kind, prefix, random.nextInt(60, 64), age));
    }
    byte[] written = encode(items);
    for (int bit = 0; bit < written.length * Byte.SIZE; bit++) {
      byte[] changed = written.clone();
      changed[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      isMalformedOrInItsOneEncoding(changed);
      changed[random.nextInt(changed.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      isMalformedOrInItsOneEncoding(changed);
    }
  }

  private static void isMalformedOrInItsOneEncoding(byte[] bytes) {
    List<News.Item> items;
    var in = new ByteReader(bytes);
    try {
      items = ItemCode.read(in);
    } catch (MalformedException _) {
      return;
    }
    assertThat(encode(items)).isEqualTo(Arrays.copyOf(bytes, bytes.length - in.remaining()));
  }

  private static byte[] encode(List<News.Item> items) {
    return ByteWriter.encode(out -> ItemCode.write(items, out));
  }

  /** Addresses of all zeros and all ones are as likely as any other. */
  private static Prefix prefix(SplittableRandom shape, SplittableRandom random) {
    boolean v6 = shape.nextBoolean();
    int length = v6 ? shape.nextInt(32, 129) : shape.nextInt(16, 33);
    long bits = random.nextInt(4) == 0 ? random.nextInt(-1, 1) : random.nextLong();
    return new Prefix(
        v6,
        length >= 64 ? bits : bits & (-1L << (64 - length)),
        length <= 64 ? 0 : bits & (-1L << (128 - length)),
        length);
  }

  /** Or an honest author's page would be refused, and its log would stop. */
  @Property
  void whatIsWrittenIsInItsOneEncodingAndCostsNoMoreThanItsItems(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var items = new ArrayList<News.Item>();
    var notices = new ArrayList<Notice>();
    int shapes = random.nextInt(1, 200);
    for (int i = random.nextInt(200); i > 0; i--) {
      Prefix prefix = prefix(new SplittableRandom(seed + random.nextInt(shapes)), random);
      int age = random.nextBoolean() ? 0 : random.nextInt(Integer.MAX_VALUE);
      items.add(new News.Item(Kind.ATTACK, prefix, random.nextInt(101), age));
      if (seed % 2 == 0) {
        notices.add(new Notice(prefix, true, random.nextLong(1L << random.nextInt(56))));
      }
    }
    var news = new News(items, notices);
    byte[] bytes = ByteWriter.encode(news::write);

    assertThat(News.decode(bytes).items()).containsExactlyInAnyOrderElementsOf(items);
    assertThat(ByteWriter.encode(new News(items.reversed(), notices)::write)).isEqualTo(bytes);
    assertThat(Allowance.itemsIn(news.size(), bytes.length)).isEqualTo(news.size());
  }
}
