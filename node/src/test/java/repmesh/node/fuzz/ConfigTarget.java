package repmesh.node.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import repmesh.node.config.ConfigException;
import repmesh.node.config.Settings;

/** A config file, or a setting from the command line, is taken or refused in words. */
final class ConfigTarget implements Target {
  private static final String LEAST =
      """
      key_file = "k"
      roster_file = "r"
      data_dir = "d"
      [api]
      tokens = ["0123456789abcdef"]
      """;

  @Override
  public void take(byte[] input) {
    var text = new String(input, UTF_8);
    mayRefuse(() -> Settings.parse(text).check(Path.of("/")));
    mayRefuse(() -> Settings.parse(LEAST).override(text.lines().toList()).check(Path.of("/")));
  }

  @Override
  public List<byte[]> seeds() throws IOException {
    return List.of(
        Files.readAllBytes(Path.of("../deploy/repmesh.toml")),
        LEAST.getBytes(UTF_8),
        "threshold=0.3\nverdict_life_seconds=60\nblock_hold_seconds=600".getBytes(UTF_8),
        "peers.listen=[::1]:7300\napi.listen=127.0.0.1:7400".getBytes(UTF_8),
        "allowlist=[\"10.0.0.0/8\", \"2001:db8::/32\"]".getBytes(UTF_8));
  }

  private static void mayRefuse(Runnable reading) {
    try {
      reading.run();
    } catch (ConfigException _) {
      // As it should.
    }
  }
}
