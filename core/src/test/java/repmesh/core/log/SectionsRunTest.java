package repmesh.core.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;

class SectionsRunTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anyRunIsReadAsItWasWrittenAndIsNoLongerThanPlain() {
    for (int trial = 0; trial < 500; trial++) {
      List<byte[]> words =
          List.of(bytes(0), bytes(7), bytes(8), bytes(40), bytes(1_500), new byte[30]);
      var all = new ArrayList<Sections>();
      for (int left = random.nextInt(6); left > 0; left--) {
        var out = new ByteWriter();
        random
            .ints(random.nextInt(8), 0, 7)
            .forEach(at -> out.raw(at < 6 ? words.get(at) : bytes(3)));
        all.add(new Sections(out.toBytes()));
      }

      byte[] written = write(all);

      assertThat(read(written))
          .map(Sections::hash)
          .isEqualTo(all.stream().map(Sections::hash).toList());
      assertThat(written.length).isLessThanOrEqualTo(plain(all).length);
    }
  }

  @Test
  void equalSectionsAreSentOnce() {
    var sections = new Sections(bytes(400));

    assertThat(write(List.of(sections, sections, sections)).length).isLessThan(430);
  }

  @Test
  void plainSectionsOfEarlierReleasesAreRead() {
    var sections = new Sections(bytes(Sections.MAX_BYTES));

    assertThat(read(plain(List.of(sections, sections))))
        .map(Sections::hash)
        .containsOnly(sections.hash());
  }

  @Test
  void aFewBytesNeverStandForMany() {
    var out = new ByteWriter();
    out.number(2);
    out.bytes(bytes(2_000));
    for (int number : new int[] {Sections.MAX_BYTES + 2_000, 0, 0, 1_000, 0, 0, 1_000, 0}) {
      out.number(number);
    }
    out.raw(bytes(1_000));

    assertThatThrownBy(() -> new ByteReader(out.toBytes()).list(2, new SectionsRun()::read))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void damagedBytesAreReadOrMalformed() {
    var sections = new Sections(bytes(60));
    byte[] written =
        write(List.of(sections, sections.with(Sections.Tag.STATUS, bytes(5)), sections));
    for (int trial = 0; trial < 5_000; trial++) {
      byte[] damaged = written.clone();
      damaged[random.nextInt(60, damaged.length)] = (byte) random.nextInt();
      try {
        assertThat(read(damaged)).hasSize(3);
      } catch (MalformedException _) {
        // The only failure that is allowed.
      }
    }
  }

  private byte[] bytes(int count) {
    var bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] write(List<Sections> all) {
    return ByteWriter.encode(out -> out.list(all, new SectionsRun()::write));
  }

  private static byte[] plain(List<Sections> all) {
    return ByteWriter.encode(out -> out.list(all, Sections::write));
  }

  private static List<Sections> read(byte[] bytes) {
    return ByteReader.decode(bytes, in -> in.list(8, new SectionsRun()::read));
  }
}
