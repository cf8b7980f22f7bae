package repmesh.core.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.Body;
import repmesh.core.log.News;
import repmesh.core.log.WentBack;
import repmesh.core.roster.Signer;

class WireTest {
  private static final String SAMPLES = "repmesh.core.wire.Samples#messages";
  private static final Path GOLDEN = Path.of("src/test/resources/repmesh/core/wire/frames.txt");

  @Test
  void everyKindOfMessageHasASample() {
    assertThat(Samples.messages())
        .<Class<?>>map(Message::getClass)
        .containsOnly(Message.class.getPermittedSubclasses());
  }

  @ParameterizedTest
  @MethodSource(SAMPLES)
  void aMessageComesBackAsItWasSent(Message message) {
    assertThat(Wire.decode(Wire.encode(message))).usingRecursiveComparison().isEqualTo(message);
  }

  @ParameterizedTest
  @MethodSource(SAMPLES)
  void aFrameOfAnyOtherLengthIsMalformed(Message message) {
    byte[] frame = Wire.encode(message);
    for (int length = 0; length <= frame.length + 1; length++) {
      byte[] other = Arrays.copyOf(frame, length);
      if (length != frame.length) {
        assertThatThrownBy(() -> Wire.decode(other)).isInstanceOf(MalformedException.class);
      }
    }
  }

  @Test
  void newsAndEntriesComeBackAsTheyWereWritten() {
    assertThat(ByteReader.decode(ByteWriter.encode(Samples.NEWS::write), News::read))
        .isEqualTo(Samples.NEWS);
    assertThat(ByteReader.decode(ByteWriter.encode(Samples.BODY::write), Body::read))
        .isEqualTo(Samples.BODY);
  }

  /** No sample has the count, and every new page does. */
  @Test
  void theCountOfSetBacksDoesNotChangeUnnoticed() {
    News counted = News.NONE.knowingSetBacks(300);
    String uncounted = hex(News.NONE::write);

    assertThat(uncounted).endsWith("00");
    assertThat(hex(counted::write)).isEqualTo(uncounted.replaceFirst("00$", "36ac02"));
    assertThat(ByteReader.decode(ByteWriter.encode(counted::write), News::read)).isEqualTo(counted);
  }

  /** This can be no sample, since papers may end before their last lists. */
  @Test
  void norDoesAWordThatTheTimeWentBack() {
    var papers = new Message.Papers(new WentBack(7, 300, new byte[Signer.SIGNATURE_BYTES]));

    assertThat(HexFormat.of().formatHex(Wire.encode(papers)))
        .isEqualTo("0f000000000107ac02" + "00".repeat(Signer.SIGNATURE_BYTES));
    aMessageComesBackAsItWasSent(papers);
  }

  @Test
  void norDoTheLastNumbersOfAnEcho() {
    var echo = new Message.Echo(1, 2, 3, 4, 5, 6);

    assertThat(HexFormat.of().formatHex(Wire.encode(echo)))
        .isEqualTo("1100000000000000010203040506");
    aMessageComesBackAsItWasSent(echo);
  }

  @Test
  void theExamplesInTheSpecificationAreRight() {
    assertThat(hex(out -> out.number(300))).isEqualTo("ac02");
    assertThat(hex(Samples.V4::write)).isEqualTo("18c63364");
    assertThat(hex(Samples.V6::write)).isEqualTo("5120010db80000");
    assertThat(hex(Samples.ENTRIES.getFirst()::write)).isEqualTo("0018c633640250");
  }

  @Test
  void noFrameChangesUnnoticed() throws IOException {
    String frames =
        Samples.messages().stream()
            .map(m -> m.getClass().getSimpleName() + " " + hex(out -> out.raw(Wire.encode(m))))
            .collect(joining("\n", Wire.PROTOCOL + "\n", "\n"));
    Path actual = Files.writeString(Path.of("target/frames.txt"), frames);
    assertThat(frames)
        .as("If the change is meant, update docs/formats.md and copy %s to %s", actual, GOLDEN)
        .isEqualTo(Files.readString(GOLDEN, UTF_8));
  }

  private static String hex(Consumer<ByteWriter> write) {
    return HexFormat.of().formatHex(ByteWriter.encode(write));
  }
}
