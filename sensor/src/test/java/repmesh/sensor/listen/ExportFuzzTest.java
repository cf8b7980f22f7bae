package repmesh.sensor.listen;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.detect.Detectors;
import repmesh.sensor.detect.Networks;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Sampling;

/** Any bytes at all, through the decoders and the detectors. Also a target for Jazzer. */
public class ExportFuzzTest {
  private static final Prefix ROUTER = Prefix.parse("192.0.2.1/32");
  private static final ExportFuzzTest FOR_JAZZER = new ExportFuzzTest();

  private final ExportDecoder decoder = new ExportDecoder(Sampling.UNSTATED, _ -> {});
  private final Detectors detectors = new Detectors(Networks.usual());

  public static void fuzzerTestOneInput(byte[] bytes) {
    FOR_JAZZER.take(bytes);
  }

  @Test
  void noDamageStopsTheSensorOrGivesAnImpossibleFlow() {
    List<byte[]> good = Exports.ofEachKind().stream().map(Exports::bytes).toList();
    var random = new Random(1);
    for (int i = 0; i < 100_000; i++) {
      byte[] bytes = good.get(i % good.size()).clone();
      for (int edits = random.nextInt(1, 5); edits > 0; edits--) {
        bytes[random.nextInt(bytes.length)] =
            (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(-1, 3));
      }
      take(random.nextInt(8) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes);
    }
    assertThat(decoder.records()).isGreaterThan(10_000);
    assertThat(decoder.losses(0, 0).malformed()).isGreaterThan(10_000);
  }

  private void take(byte[] bytes) {
    long before = decoder.records();
    decoder.decode(
        new Datagram(ROUTER, 2_055, ByteBuffer.wrap(bytes), 1_800_000_000_000L),
        sighting -> {
          if (sighting instanceof Flow flow) {
            assertThat(flow.packets() | flow.bytes() | flow.durationMillis()).isNotNegative();
            assertThat(flow.port()).isBetween(0, 65_535);
          }
          detectors.see(sighting);
        });
    assertThat(detectors.conclude())
        .allMatch(entry ->
            entry.prefix().isReportable()
                && entry.confidence() <= Detectors.MOST_FORGEABLE_CONFIDENCE);
    assertThat(decoder.records() - before).isLessThanOrEqualTo(bytes.length / 8);
  }
}
