package repmesh.cli.operate;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import repmesh.cli.client.RunningNode;
import repmesh.cli.print.Result;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.SignedRoster;
import repmesh.node.api.EntryJson;
import repmesh.node.config.InvitationFile;
import repmesh.node.config.RosterFile;
import repmesh.node.crypto.Ed25519;
import repmesh.node.store.Archive;
import repmesh.node.store.ArchivedLog;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code repmesh archive}: old pages, off the node's disk. */
@Command(name = "archive", description = "Move old pages off a node, and read them back.")
public final class ArchiveCommand {
  @Spec private CommandSpec command;

  @Command(description = "Have a running node move its old pages to a folder on its machine.")
  void move(
      @Parameters(paramLabel = "FOLDER", description = "The archive; made if it is missing.")
          Path folder,
      @Option(
              names = "--older-than-days",
              defaultValue = "30",
              paramLabel = "DAYS",
              description =
                  "Leave what was stored more recently, and always the last hour. Default: ${DEFAULT-VALUE}.")
          int days,
      @Mixin RunningNode node,
      @Mixin Result result)
      throws IOException, InterruptedException {
    if (days < 0) {
      throw new ParameterException(command.commandLine(), "--older-than-days is 0 or more.");
    }
    var json = new JsonMapper();
    String target = folder.toAbsolutePath().toString();
    String request =
        json.writeValueAsString(Map.of("folder", target, "older_than_seconds", days * 86_400L));
    JsonNode moved = json.readTree(node.client().postAndWait("/v1/archive", request));
    long pages = moved.path("pages").asLong();
    long bytes = moved.path("bytes").asLong();
    result.print(
        "Moved %,d pages, %,d bytes, to %s.".formatted(pages, bytes, target),
        Map.of("pages", pages, "bytes", bytes, "folder", target));
  }

  @Command(description = "Print a reporter's archived entries, one JSON object a line.")
  void read(
      @Parameters(paramLabel = "FOLDER", description = "The archive.") Path folder,
      @Parameters(paramLabel = "REPORTER", description = "Its id or its name.") String reporter,
      @Option(
              names = "--roster",
              required = true,
              paramLabel = "FILE",
              description = "The roster, against which every signature is checked.")
          Path rosterFile,
      @Option(names = "--invitation", paramLabel = "FILE", description = "If it is a guest.")
          @Nullable Path invitationFile,
      @Option(names = "--from", defaultValue = "1", description = "The first entry's number.")
          long fromSeq,
      @Option(names = "--limit", description = "The most entries. Default: all.")
          @Nullable Long limit)
      throws IOException {
    Directory directory = directory(rosterFile, invitationFile);
    Archive archive = Archive.open(folder);
    List<Reporter> keys = find(reporter, directory);
    for (Reporter earlier : keys.subList(0, keys.size() - 1)) {
      if (archive.holds(earlier.number())) {
        command
            .commandLine()
            .getErr()
            .printf(
                "NOT READ: the log of an earlier key. Give %s in place of %s.%n",
                earlier.key(), reporter);
      }
    }
    var log = new ArchivedLog(archive, keys.getLast().number(), directory, Ed25519.verifier());
    log.read(
        fromSeq,
        limit == null ? Long.MAX_VALUE : limit,
        (entry, seq) -> command.commandLine().getOut().println(EntryJson.line(seq, entry)),
        gap -> command.commandLine().getErr().println("repmesh: " + gap));
    if (!archive.holds(log.reporter())) {
      throw new IOException(folder + " has no page of the key " + keys.getLast().key());
    }
  }

  private static Directory directory(Path rosterFile, @Nullable Path invitationFile) {
    SignedRoster signed = RosterFile.read(rosterFile);
    signed.check(Ed25519.verifier());
    var directory = new Directory(signed.roster());
    if (invitationFile == null) {
      return directory;
    }
    Invitation invitation = InvitationFile.read(invitationFile);
    invitation.check(signed.roster(), Ed25519.verifier());
    return directory.with(List.of(invitation));
  }

  /** The keys that have had that name, the latest last. */
  private List<Reporter> find(String idOrName, Directory directory) {
    List<Reporter> found =
        directory.reporters().stream()
            .filter(r -> r.name().equals(idOrName) || r.key().toString().equalsIgnoreCase(idOrName))
            .sorted(Comparator.comparingInt(Reporter::number))
            .toList();
    if (found.isEmpty()) {
      throw new ParameterException(
          command.commandLine(), "The roster has no reporter " + idOrName + ".");
    }
    return found;
  }
}
