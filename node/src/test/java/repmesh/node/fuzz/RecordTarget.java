package repmesh.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import repmesh.core.bytes.MalformedException;
import repmesh.core.certification.Claim;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Prefix;

/** Every record that a peer or a disk can hold. What is read can be written and read again. */
final class RecordTarget implements Target {
  @Override
  public void take(byte[] input) {
    for (Class<?> type : Decoders.RECORDS) {
      Object value = Decoders.read(type, input);
      if (value != null) {
        byte[] again = Decoders.write(value);
        assertThat(Decoders.read(type, again))
            .as("%s", type)
            .isNotNull()
            .extracting(Decoders::write)
            .isEqualTo(again);
        open(value);
      }
    }
  }

  @Override
  public List<byte[]> seeds() {
    var frames = new HostileFrames(Recipe.parse("papers=8"), Map.of());
    var seeds = new ArrayList<byte[]>();
    for (Class<?> type : Decoders.RECORDS) {
      seeds.add(Decoders.write(frames.example(type)));
      assertThat(Decoders.read(type, seeds.getLast())).as("a seed for %s", type).isNotNull();
    }
    return seeds;
  }

  /** Decodes what a record keeps encoded. */
  private static void open(Object value) {
    switch (value) {
      // The API shows a prefix as text, and a client must be able to ask for what it was shown.
      case Prefix prefix -> assertThat(Prefix.parse(prefix.toString())).isEqualTo(prefix);
      case Claim claim -> assertThat(claim.findings()).hasSize(claim.findingCount());
      case Page page ->
          assertThat(catchThrowable(page::entries))
              .matches(thrown -> thrown == null || thrown instanceof MalformedException);
      default -> {}
    }
  }
}
