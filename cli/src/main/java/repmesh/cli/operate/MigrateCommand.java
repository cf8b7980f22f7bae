package repmesh.cli.operate;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import repmesh.cli.print.Result;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;
import repmesh.core.migration.HeadsMerge;
import repmesh.core.migration.MergedHeads;
import repmesh.core.migration.NodeHeads;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.SignedRoster;
import repmesh.node.FolderMigration;
import repmesh.node.config.Config;
import repmesh.node.config.ConfigException;
import repmesh.node.config.RosterFile;
import repmesh.node.config.TextFile;
import repmesh.node.crypto.Ed25519;

/** {@code repmesh migrate}: the offline step of an upgrade that stops the whole mesh. */
@Command(
    name = "migrate",
    description = {
      "Find where the logs of a stopped mesh end, before an upgrade.",
      "Run heads at each node, merge those files, and copy the result to last-seal/merged-heads"
          + " beside every key. Each node converts its folders at its first start."
    })
public final class MigrateCommand {
  @Command(description = "Write where a stopped node's logs end. Its folders stay as they are.")
  void heads(
      @Parameters(paramLabel = "FILE", description = "The file to make.") Path file,
      @Option(
              names = "--config",
              required = true,
              paramLabel = "FILE",
              description = "The node's settings.")
          Path config,
      @Mixin Result result)
      throws IOException {
    NodeHeads heads = FolderMigration.headsOf(Config.load(config));
    create(file, heads::write);
    result.print(
        "%s has the ends of %d logs that are not final yet.".formatted(file, heads.chains().size()),
        Map.of("file", file.toString(), "logs", heads.chains().size()));
  }

  @Command(description = "Merge the nodes' heads. It stops if they may be on different branches.")
  void merge(
      @Parameters(paramLabel = "FILE", arity = "1..*", description = "What heads has written.")
          List<Path> files,
      @Option(
              names = "--roster",
              required = true,
              paramLabel = "FILE",
              description = "The newest roster.")
          Path rosterFile,
      @Option(
              names = "--out",
              required = true,
              paramLabel = "FILE",
              description = "The file to make.")
          Path out,
      @Option(
              names = "--split",
              paramLabel = "NUMBER",
              description =
                  "A reporter whose key has forked. Its log is taken only as far as all files agree.")
          @Nullable Set<Integer> split,
      // It lets an upgrade go on after disks are lost for good. It is off because the heads may
      // then lack an acknowledged page: journal/converting-once.md.
      @Option(
              names = "--without-absent",
              description =
                  "Go on though three seats or more gave no file. What only they have may be lost.")
          boolean withoutAbsent,
      @Mixin Result result) {
    SignedRoster roster = RosterFile.read(rosterFile);
    roster.check(Ed25519.verifier());
    var merge = new HeadsMerge(roster.roster(), Ed25519.verifier());
    files.forEach(file -> merge.add(file.toString(), read(file)));
    MergedHeads merged = merge.result(split == null ? Set.of() : split);
    List<String> absent = merge.absentSeats();
    RefusedException.unless(
        withoutAbsent || !merge.mayLackPages(),
        "an acknowledged page may be only at %s. Give their files, or add --without-absent if those disks are lost"
            .formatted(String.join(", ", absent)));
    create(out, merged::write);
    result.print(
        "%s has the ends of %d logs. Copy it to last-seal/merged-heads beside every key.%s"
            .formatted(
                out,
                merged.ends().size(),
                absent.isEmpty()
                    ? ""
                    : " It lacks whatever only these seats have: " + String.join(", ", absent)),
        Map.of("file", out.toString(), "logs", merged.ends().size(), "absent", absent));
  }

  private static NodeHeads read(Path file) {
    try {
      return ByteReader.decode(Files.readAllBytes(file), NodeHeads::read);
    } catch (IOException e) {
      throw TextFile.failure("read the heads", file, e);
    } catch (MalformedException e) {
      throw new ConfigException(
          "%s is not what repmesh migrate heads writes: %s".formatted(file, e.getMessage()));
    }
  }

  /** It replaces no file, since a slip could name a key. */
  private static void create(Path file, Consumer<ByteWriter> content) {
    try {
      Files.write(file, ByteWriter.encode(content), CREATE_NEW, SYNC);
    } catch (IOException e) {
      throw TextFile.failure("write the heads", file, e);
    }
  }
}
