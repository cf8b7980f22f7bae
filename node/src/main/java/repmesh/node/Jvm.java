package repmesh.node;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** How to run the JVM of a node. */
public final class Jvm {
  private Jvm() {}

  /**
   * The flags in {@code node.flags}, which {@code ./repmesh node} uses too, and the class cache if
   * {@code ./repmesh} found a current one for this class path. Later flags win.
   */
  public static List<String> nodeFlags() {
    try (InputStream in = Objects.requireNonNull(Jvm.class.getResourceAsStream("node.flags"))) {
      Stream<String> listed = new String(in.readAllBytes(), StandardCharsets.UTF_8).lines();
      Stream<String> cache = Stream.ofNullable(System.getProperty("repmesh.classCache"));
      return Stream.concat(
              listed.filter(line -> line.startsWith("-")), cache.map("-XX:AOTCache="::concat))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
