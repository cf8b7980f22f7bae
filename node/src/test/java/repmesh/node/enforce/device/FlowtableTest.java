package repmesh.node.enforce.device;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class FlowtableTest {
  @Test
  void theKernelsDescriptionIsRead() {
    byte[] devices = attribute(0x8003, text(1, "wan"), text(1, "lan0"));
    byte[] all =
        attribute(
            0,
            text(1, "filter"),
            text(2, "fast"),
            number(7, 1),
            attribute(0x8003, number(1, 0), number(2, -50), devices));
    Flowtable read = Flowtable.read(ByteBuffer.wrap(all).position(4).slice());

    assertThat(read).isEqualTo(new Flowtable("fast", -50, List.of("wan", "lan0"), true));
    assertThat(read.complaint()).contains("fast", "flags offload");
  }

  @Test
  void eachDeviceIsFilteredBeforeItsFirstFlowtableAndOneThatCannotBeIsReported() {
    var usual = new Flowtable("usual", 0, List.of("wan", "lan"), false);
    var early = new Flowtable("early", -50, List.of("wan"), false);
    var odd = new Flowtable("odd", 0, List.of("a\";b"), false);

    assertThat(Flowtable.hooksBefore(List.of(usual, early, odd)))
        .isEqualTo(Map.of("wan", -51, "lan", -1));
    assertThat(usual.complaint()).isNull();
    assertThat(odd.complaint()).contains("odd");
  }

  private static byte[] text(int type, String text) {
    return attribute(type, (text + "\0").getBytes(US_ASCII));
  }

  private static byte[] number(int type, int number) {
    return attribute(type, ByteBuffer.allocate(4).putInt(number).array());
  }

  private static byte[] attribute(int type, byte[]... parts) {
    int length = 4 + Stream.of(parts).mapToInt(part -> part.length).sum();
    ByteBuffer out = ByteBuffer.allocate((length + 3) & ~3).order(ByteOrder.nativeOrder());
    out.putChar((char) length).putChar((char) type);
    Stream.of(parts).forEach(out::put);
    return out.array();
  }
}
