package repmesh.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The everyday slice of scripts/fuzz: seeds, blind changes to them, and all that it ever found. */
class FuzzRegressionTest {
  private static final Path FINDINGS = Path.of("src/test/resources/fuzz");
  private static final int CHANGED_INPUTS = 150;

  static Set<String> targets() {
    return Fuzzer.TARGETS.keySet();
  }

  @ParameterizedTest
  @MethodSource("targets")
  void badInputIsRefusedAndBreaksNothing(String name) throws IOException {
    Target target = Objects.requireNonNull(Fuzzer.TARGETS.get(name)).get();
    List<byte[]> seeds = target.seeds();
    assertThat(seeds).isNotEmpty();
    var inputs = new ArrayList<>(seeds);
    try (var findings = Files.newDirectoryStream(FINDINGS, name + "-*")) {
      for (Path finding : findings) {
        inputs.add(Files.readAllBytes(finding));
      }
    }
    var random = new SplittableRandom(1);
    for (int i = 0; i < CHANGED_INPUTS; i++) {
      inputs.add(changed(seeds.get(i % seeds.size()), random));
    }
    for (byte[] input : inputs) {
      assertThatCode(() -> target.take(input))
          .as(() -> HexFormat.of().formatHex(input))
          .doesNotThrowAnyException();
    }
  }

  private static byte[] changed(byte[] seed, SplittableRandom random) {
    int length = random.nextInt(4) == 0 ? random.nextInt(seed.length + 1) : seed.length;
    byte[] input = Arrays.copyOf(seed, Math.max(1, length));
    input[random.nextInt(input.length)] = (byte) random.nextInt();
    return input;
  }
}
