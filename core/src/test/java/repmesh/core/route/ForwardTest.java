package repmesh.core.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.bytes.MalformedException;
import repmesh.core.host.Tagging.Tagger;

class ForwardTest {
  private static final Tagger SHARED = message -> Hash.of(message).a();
  private static final byte[] FRAME = {41, 1};

  @Test
  void aRelayCanChangeNothingAndSendNothingBack() {
    TaggedFrame sent = TaggedFrame.of(SHARED, 1, 2, 500, FRAME);

    assertThat(sent.from(1).isGenuine(SHARED, 2)).isTrue();
    assertThat(sent.from(2).isGenuine(SHARED, 1)).isFalse();
    assertThat(sent.from(3).isGenuine(SHARED, 2)).isFalse();
    assertThat(new TaggedFrame(1, 501, sent.tag(), FRAME).isGenuine(SHARED, 2)).isFalse();
    assertThat(new TaggedFrame(1, 500, sent.tag(), new byte[] {41, 2}).isGenuine(SHARED, 2))
        .isFalse();
  }

  @Test
  void equalFramesTakeLittleMoreThanTheirTags() {
    assertThat(new Forward(true, frames(75, 50)).toFrame()).hasSizeLessThan(75 * 12 + 64);
  }

  @Test
  void whatIsTooMuchForOneMessageIsSplitInOrder() {
    for (List<TaggedFrame> frames : List.of(frames(3_000, 1), frames(100, 100_000))) {
      assertThatThrownBy(() -> reread(new Forward(true, frames)))
          .isInstanceOf(MalformedException.class);
      assertThat(Forward.all(true, frames).stream().flatMap(it -> reread(it).frames().stream()))
          .map(TaggedFrame::stampMillis)
          .isEqualTo(frames.stream().map(TaggedFrame::stampMillis).toList());
    }
  }

  private static Forward reread(Forward forward) {
    return ByteReader.decode(ByteWriter.encode(forward::write), Forward::read);
  }

  private static List<TaggedFrame> frames(int count, int bytes) {
    return IntStream.range(0, count)
        .mapToObj(i -> new TaggedFrame(i, 1_800_000_000_000L + i, i, new byte[bytes]))
        .toList();
  }
}
