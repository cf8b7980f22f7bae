package repmesh.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import repmesh.lab.cluster.Folder;
import repmesh.lab.cluster.Namespace;

/** A program that {@code scripts/fetch-daemons} has unpacked, running with a config. */
final class Daemon implements AutoCloseable {
  private static final Path ROOT = Path.of("../.daemons").toAbsolutePath().normalize();

  private final Path folder = Files.createTempDirectory("repmesh-daemon-");
  private final Process process;

  /** {@code command} runs in a folder of its own, which holds the file {@code config}. */
  Daemon(String command, String config) throws IOException {
    if (!Namespace.isInside()) {
      throw new IllegalStateException("a daemon must not touch this machine's network");
    }
    Files.writeString(folder.resolve("config"), config);
    process =
        new ProcessBuilder("setpriv", "--pdeathsig=KILL", "sh", "-c", prelude() + "exec " + command)
            .inheritIO()
            .start();
  }

  static void assumeUnpacked() {
    assumeTrue(Files.isDirectory(ROOT), "skipped: run scripts/fetch-daemons first");
  }

  /** The first block of that language in the guide, so that what it shows is what is tested. */
  static String documented(String language) throws IOException {
    List<String> lines = Files.readAllLines(Path.of("../docs/enforcing.md"));
    return lines.stream()
        .dropWhile(line -> !line.equals("```" + language))
        .skip(1)
        .takeWhile(line -> !line.equals("```"))
        .collect(Collectors.joining("\n", "", "\n"));
  }

  /** Runs a line of shell beside it. */
  String shell(String line) throws IOException {
    return Namespace.shell(prelude() + line);
  }

  @Override
  public void close() {
    process.destroy();
    process.onExit().join();
    Folder.deleteTree(folder);
  }

  private String prelude() throws IOException {
    try (Stream<Path> folders = Files.list(ROOT.resolve("usr/lib"))) {
      Path lib =
          folders.filter(path -> path.toString().contains("-linux-")).findAny().orElseThrow();
      return """
      cd '%1$s'
      export PATH='%2$s/usr/sbin:%2$s/sbin:%2$s/usr/bin':"$PATH"
      export LD_LIBRARY_PATH='%3$s' XTABLES_LIBDIR='%3$s/xtables'
      """
          .formatted(folder, ROOT, lib);
    }
  }
}
