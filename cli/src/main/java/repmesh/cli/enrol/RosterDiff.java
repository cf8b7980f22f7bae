package repmesh.cli.enrol;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import repmesh.core.roster.Charter;
import repmesh.core.roster.EnrolmentKeys;
import repmesh.core.roster.Lineage;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.node.config.ConfigException;
import repmesh.node.config.RosterFile;
import repmesh.node.crypto.Ed25519;

/** What a roster changes. The earlier one must be properly signed, or it could hide a change. */
@Command
final class RosterDiff {
  @Option(
      names = "--against",
      paramLabel = "FILE",
      description =
          "A signed roster to compare with. By default FILE.before, which a change leaves.")
  private @Nullable Path against;

  /** Where a change keeps the signed roster that it replaces. */
  static Path before(Path file) {
    return file.resolveSibling(file.getFileName() + ".before");
  }

  /** A heading, and a line for each change. */
  List<String> of(Path file, Roster next) {
    return Stream.concat(changes(file, next).stream(), ForcedRoster.warning(next).stream())
        .toList();
  }

  private List<String> changes(Path file, Roster next) {
    Path base = against != null ? against : before(file);
    if (against == null && (next.version() == 1 || !Files.exists(base))) {
      return whole(next);
    }
    SignedRoster earlier = RosterFile.read(base);
    try {
      earlier.check(Ed25519.verifier());
      Lineage.check(next, earlier.roster());
    } catch (RefusedException e) {
      throw new ConfigException(
          "%s cannot be compared with %s: %s. Name the roster in force with --against"
              .formatted(file, base, e.getMessage()));
    }
    return between(earlier.roster(), next);
  }

  /** A signer who has no earlier roster must still see all that the signature will cover. */
  private static List<String> whole(Roster roster) {
    var lines =
        new ArrayList<>(
            List.of(
                roster.version() == 1
                    ? "It is the mesh's first roster. This is all of it:"
                    : "To see what it changes, give the roster in force with --against. This is all of it:"));
    roster.rows().forEach(row -> lines.add("  " + describe(row)));
    rules(roster).forEach(line -> lines.add("  " + line));
    return lines;
  }

  private static List<String> between(Roster earlier, Roster next) {
    var lines = new ArrayList<>(List.of("Since version %d:".formatted(earlier.version())));
    for (Reporter row : next.rows()) {
      if (row.number() >= earlier.rows().size()) {
        lines.add("+ " + describe(row));
      } else if (!row.equals(earlier.rows().get(row.number()))) {
        lines.add("- " + describe(earlier.rows().get(row.number())));
        lines.add("+ " + describe(row));
      }
    }
    List<String> was = rules(earlier);
    List<String> is = rules(next);
    was.stream().filter(line -> !is.contains(line)).forEach(line -> lines.add("- " + line));
    is.stream().filter(line -> !was.contains(line)).forEach(line -> lines.add("+ " + line));
    return lines;
  }

  private static String describe(Reporter row) {
    return "%s %s, site %s, at %s, key %s%s"
        .formatted(
            row.retired() ? "retired" : "seat",
            row.name(),
            row.site(),
            row.address(),
            row.key(),
            row.countsFromMillis() == 0
                ? ""
                : ", from " + Instant.ofEpochMilli(row.countsFromMillis()));
  }

  private static List<String> rules(Roster roster) {
    Charter keys = EnrolmentKeys.of(roster).present();
    return Stream.of(
            keys.enrolmentKeys().stream().map(key -> "enrolment key " + key),
            Stream.of("enrolment keys needed: " + keys.needed()),
            roster.settings().stream()
                .filter(line -> !line.startsWith("handover_") && !line.startsWith(Lineage.PREFIX)))
        .flatMap(Function.identity())
        .toList();
  }
}
