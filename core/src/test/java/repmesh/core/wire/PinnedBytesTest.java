package repmesh.core.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.certification.Claim;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;

/**
 * Nodes of other versions send these bytes, so each must keep its meaning and its encoding. Add a
 * sample with each new message, and change none: docs/formats.md says what a version may add.
 */
class PinnedBytesTest {
  /** Three lines of {@code pinned-bytes.txt}. The class has {@code read} and {@code write}. */
  record Sample(String className, String hex, String fields) {
    @Override
    public String toString() {
      return className;
    }
  }

  static List<Sample> samples() throws IOException {
    try (InputStream in =
        Objects.requireNonNull(PinnedBytesTest.class.getResourceAsStream("pinned-bytes.txt"))) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.isEmpty())
          .gather(Gatherers.windowFixed(3))
          .map(lines -> new Sample(lines.get(0), lines.get(1), lines.get(2)))
          .toList();
    }
  }

  /** A later version may only append fields. */
  @ParameterizedTest
  @MethodSource("samples")
  void readsAndIsWrittenAsEver(Sample sample) throws ReflectiveOperationException {
    Object value = read(sample);

    assertThat(fieldsOf(value) + " ").startsWith(sample.fields + " ");
    assertThat(HexFormat.of().formatHex(bytesOf(value))).startsWith(sample.hex);
  }

  @Test
  void everyMessageHasASample() throws IOException, ReflectiveOperationException {
    var pinned = EnumSet.noneOf(MessageType.class);
    for (Sample sample : samples()) {
      if (read(sample) instanceof Message message) {
        pinned.add(message.type());
      }
    }
    assertThat(pinned).containsExactly(MessageType.values());
    assertThat(MessageType.PROTOCOL).isEqualTo("repmesh/23");
  }

  static Object read(Sample sample) throws ReflectiveOperationException {
    Class<?> type = Class.forName("repmesh.core." + sample.className);
    var in = new ByteReader(HexFormat.of().parseHex(sample.hex));
    in.skip(Message.class.isAssignableFrom(type) ? 1 : 0);
    return opened(type.getDeclaredMethod("read", ByteReader.class)).invoke(null, in);
  }

  static String fieldsOf(Object value) throws ReflectiveOperationException {
    var fields = new StringJoiner(" ");
    if (value instanceof Page page) {
      fields.add("entries=" + textOf(page.entries()));
    } else if (value instanceof Claim claim) {
      fields.add("findings=" + textOf(claim.findings()));
    }
    for (RecordComponent field : value.getClass().getRecordComponents()) {
      fields.add(field.getName() + "=" + textOf(opened(field.getAccessor()).invoke(value)));
    }
    return fields.toString();
  }

  private static String textOf(@Nullable Object value) throws ReflectiveOperationException {
    return switch (value) {
      case byte[] bytes -> bytes.length + ":" + Integer.toHexString(Arrays.hashCode(bytes));
      case int[] numbers -> Arrays.toString(numbers);
      case Hash hash -> hash.toString().substring(0, 8);
      case Prefix prefix -> prefix.toString();
      case Roster roster ->
          textOf(List.of(roster.charter(), roster.version(), roster.rows(), roster.settings()));
      case Optional<?> maybe -> textOf(maybe.orElse(null));
      case Record fields -> "{" + fieldsOf(fields) + "}";
      case Collection<?> items -> {
        var texts = new ArrayList<String>();
        for (Object item : items) {
          texts.add(textOf(item));
        }
        yield texts.toString();
      }
      case null, default -> String.valueOf(value);
    };
  }

  private static byte[] bytesOf(Object value) throws ReflectiveOperationException {
    if (value instanceof Message message) {
      return message.toFrame();
    }
    var out = new ByteWriter();
    opened(value.getClass().getDeclaredMethod("write", ByteWriter.class)).invoke(value, out);
    return out.toBytes();
  }

  private static Method opened(Method method) {
    method.setAccessible(true);
    return method;
  }
}
