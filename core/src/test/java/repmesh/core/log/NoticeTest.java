package repmesh.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

class NoticeTest {
  @Property(tries = 300)
  void anyTimesComeBack(@ForAll List<@LongRange(max = ByteReader.MAX_NUMBER) Long> times) {
    List<Notice> notices =
        IntStream.range(0, times.size()).mapToObj(n -> notice(n, times.get(n))).toList();
    assertThat(ByteReader.decode(encode(notices), Notice::readAll)).isEqualTo(notices);
  }

  @Test
  void noticesWithinTwoSecondsOfEachOtherTakeSixBytesEach() {
    List<Notice> notices =
        IntStream.range(0, 100)
            .mapToObj(n -> notice(n, 1_800_000_000_000L + n * 777 % 2_000))
            .toList();
    assertThat(encode(notices)).hasSizeLessThan(610);
  }

  @Test
  void theSeatsOfAListComeBack() {
    List<Notice> notices = List.of(new Notice(Prefix.v4(0, 24), true, 5, ByteReader.MAX_NUMBER));
    assertThat(ByteReader.decode(encode(notices), Notice::readAll)).isEqualTo(notices);
  }

  private static Notice notice(int number, long quorumMillis) {
    return new Notice(Prefix.v4(number << 8, 24), number % 2 == 0, quorumMillis);
  }

  private static byte[] encode(List<Notice> notices) {
    return ByteWriter.encode(out -> Notice.writeAll(notices, out));
  }
}
