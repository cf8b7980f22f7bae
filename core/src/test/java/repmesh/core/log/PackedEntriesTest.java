package repmesh.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;

class PackedEntriesTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anyBytesAreReadOrRefusedAsPlainEntriesAre() {
    int refused = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      int count = random.nextInt(1, 5);
      byte[] content = Page.encode(Stream.generate(this::entry).limit(count).toList());
      if (random.nextBoolean()) {
        content[random.nextInt(content.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      }
      var in = new ByteReader(content);

      Optional<List<Entry>> plain =
          unlessMalformed(
              () -> Stream.generate(() -> PackedEntries.read(in)).limit(count).toList());

      assertThat(unlessMalformed(() -> PackedEntries.decode(content, count))).isEqualTo(plain);
      refused += plain.isEmpty() ? 1 : 0;
    }
    assertThat(refused).isBetween(2_000, 10_000);
  }

  private Entry entry() {
    Prefix prefix =
        random.nextInt(4) > 0
            ? Prefix.v4(random.nextInt(), 32).widenedTo(random.nextInt(16, 33))
            : new Prefix(true, random.nextLong(), random.nextLong(), 128)
                .widenedTo(random.nextInt(32, 129));
    return new Entry(
        Kind.values()[random.nextInt(Kind.values().length)],
        prefix,
        Category.values()[random.nextInt(Category.values().length)],
        random.nextInt(Entry.CERTAIN + 1));
  }

  private static Optional<List<Entry>> unlessMalformed(Supplier<List<Entry>> read) {
    try {
      return Optional.of(read.get());
    } catch (MalformedException _) {
      return Optional.empty();
    }
  }
}
