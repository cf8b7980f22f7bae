package repmesh.node;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;

/** How to run the JVM of a node. */
public final class Jvm {
  private Jvm() {}

  /** The flags in {@code node.flags}, which {@code ./repmesh node} uses too. Later flags win. */
  public static List<String> nodeFlags() {
    try (InputStream in = Objects.requireNonNull(Jvm.class.getResourceAsStream("node.flags"))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
