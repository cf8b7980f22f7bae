package repmesh.cli.enrol;

import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import repmesh.cli.print.Result;
import repmesh.core.roster.Key;
import repmesh.node.config.KeyFile;
import repmesh.node.crypto.Ed25519;

/** {@code repmesh key}: private keys, for nodes and for enrolment alike. */
@Command(name = "key", description = "Make a private key, or show its id.")
public final class KeyCommand {
  @Command(name = "new", description = "Write a new private key, and print its id.")
  void create(
      @Parameters(paramLabel = "FILE", description = "Must not exist yet.") Path file,
      @Mixin Result result) {
    Ed25519 key = Ed25519.generate();
    KeyFile.write(file, key);
    result.note(
        "Wrote %s, and %s, which says that the key is unused. A node needs both, so move them together."
            .formatted(file, file.resolveSibling("last-seal").resolve(key.key().toString())));
    print(result, key.key());
  }

  @Command(description = "Print the id of a private key: its public half.")
  void show(
      @Parameters(paramLabel = "FILE", description = "A key file.") Path file,
      @Mixin Result result) {
    print(result, KeyFile.read(file).key());
  }

  private static void print(Result result, Key id) {
    result.print(id.toString(), Map.of("id", id.toString()));
  }
}
