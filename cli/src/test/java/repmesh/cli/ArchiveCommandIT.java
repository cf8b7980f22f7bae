package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.cli.Mesh.within;
import static repmesh.cli.Run.repmesh;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Signatures;
import repmesh.core.log.Allowance;
import repmesh.core.log.Ancestry;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageStore;
import repmesh.core.log.Sections;
import repmesh.core.log.SignedHead;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.log.entry.RequestKey;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.lab.cluster.Layout;
import repmesh.node.config.RosterFile;
import repmesh.node.crypto.Ed25519;
import repmesh.node.store.FileDisk;

/** A real log takes an hour to fill a volume, so the node is given two, of a row that it lacks. */
class ArchiveCommandIT {
  @RegisterExtension static final Mesh MESH = new Mesh(Layout.uneven(3, 3));

  private static final int AUTHOR = 3;
  private static final int LOST_PAGE = 11;

  @TempDir Path folder;
  private final List<Ed25519> keys = Stream.generate(Ed25519::generate).limit(AUTHOR + 1).toList();

  @Test
  void oldPagesLeaveARunningNodeAndTheirEntriesCanBeReadBack() throws IOException {
    Path roster = writeRoster("old");
    String name = MESH.node(0).name();
    Path data = MESH.cluster().member(name).data();
    MESH.faults().kill(List.of(name));
    plantLog(data, RosterFile.read(roster).roster().meshId());
    MESH.restart(List.of(MESH.node(0)));
    within(Duration.ofSeconds(60)).until(() -> hasThirdVolume(data));

    Path archive = folder.resolve("archive");
    Path config = MESH.cluster().folder().config(name);
    assertThat(repmesh("archive", "move", archive, "--config", config).succeeds().out())
        .startsWith("Moved 0 pages");
    assertThat(
            repmesh("archive", "move", archive, "--config", config, "--older-than-days=0")
                .succeeds()
                .out())
        .startsWith("Moved 0 pages");
    age(data, Duration.ofHours(2));
    assertThat(
            repmesh("archive", "move", archive, "--config", config, "--older-than-days=0", "--json")
                .succeeds()
                .out())
        .contains("\"pages\":4096");

    Run read =
        repmesh("archive", "read", archive, "n3", "--roster", roster, "--from=4096", "--limit=2")
            .succeeds();
    assertThat(read.out().lines()).containsExactly(line(4097), line(4098));
    assertThat(read.err()).contains("entries 4096 to 4096 are not in this archive");
    repmesh("archive", "read", archive, "n3", "--roster", writeRoster("another"))
        .failsWith(1, "did not seal it");
    repmesh("roster", "rotate", roster, "--name", "n3", "--key", Ed25519.generate().key())
        .succeeds();
    RosterFile.write(roster, RosterFile.read(roster).signedBy(keys.getFirst()));
    Run rotated = repmesh("archive", "read", archive, "n3", "--roster", roster);
    assertThat(rotated.err()).contains("Give " + keys.get(AUTHOR).key(), "has no page");
  }

  @Test
  void aNodeWithRetainDaysArchivesByItself() throws IOException {
    Path roster = writeRoster("old");
    String name = MESH.node(1).name();
    Path data = MESH.cluster().member(name).data();
    Path archive = Files.createDirectory(folder.resolve("archive"));
    MESH.faults().kill(List.of(name));
    plantLog(data, RosterFile.read(roster).roster().meshId());
    MESH.restart(List.of(MESH.node(1)));
    within(Duration.ofSeconds(60)).until(() -> hasThirdVolume(data));
    MESH.faults().kill(List.of(name));
    age(data, Duration.ofDays(3));

    Files.writeString(
        MESH.cluster().folder().config(name),
        "archive_dir = '%s'\nretain_days = 2\n".formatted(archive),
        StandardOpenOption.APPEND);
    MESH.restart(List.of(MESH.node(1)));

    within(Duration.ofSeconds(60))
        .until(() ->
            repmesh("archive", "read", archive, "n3", "--roster", roster, "--from=8192")
                .out()
                .contains(line(8192)));
  }

  private static void age(Path data, Duration age) throws IOException {
    try (var files = Files.walk(data)) {
      for (Path volume :
          files.filter(it -> it.toString().contains("/vault/" + AUTHOR + "/")).toList()) {
        Files.setLastModifiedTime(volume, FileTime.from(Instant.now().minus(age)));
      }
    }
  }

  private static String line(int seq) {
    return """
    {"seq":%d,"kind":"verdict","prefix":"10.0.%d.%d/32","stance":"attack","category":"scan",\
    "confidence":0.8}\
    """
        .formatted(seq, seq >> 8, seq & 255);
  }

  private static boolean hasThirdVolume(Path data) throws IOException {
    try (var stores = Files.newDirectoryStream(data, "store-*")) {
      return Files.exists(stores.iterator().next().resolve("vault/" + AUTHOR + "/3.part"));
    }
  }

  private Path writeRoster(String mesh) {
    Ed25519 enrolment = keys.getFirst();
    List<Roster.Applicant> founders =
        IntStream.range(0, keys.size())
            .mapToObj(
                i -> new Roster.Applicant(keys.get(i).key(), "n" + i, "s", "127.0.0.1:" + (i + 1)))
            .toList();
    var roster = Roster.found(new Charter(mesh, List.of(enrolment.key()), 1), founders);
    Path file = folder.resolve(mesh + ".json");
    RosterFile.write(file, SignedRoster.unsigned(roster).signedBy(enrolment));
    return file;
  }

  /**
   * Page n holds entry n. The first volume has a gap, so it stays on the node. The third has over
   * an hour. Every other page was only heard, and so lacks its requests.
   */
  private void plantLog(Path data, Hash mesh) throws IOException {
    try (var disk = FileDisk.open(data, Runnable::run)) {
      var signatures = new Signatures(mesh, keys.get(AUTHOR), Ed25519.verifier());
      PageHeader last = PageHeader.origin(AUTHOR);
      Ancestry ancestry = Ancestry.NONE;
      for (int n = 1; n <= 9600; n++) {
        var entry = new Entry(Kind.ATTACK, Prefix.v4((10 << 24) + n, 32), Category.SCAN, 80);
        byte[] content = Page.encode(List.of(entry));
        var requests = List.of(new StoredPage.Request(new RequestKey(1, n), 0, 1));
        long stamp = n * 10_000L;
        last =
            new PageHeader(
                AUTHOR,
                n,
                last.stampMillis(),
                stamp,
                new Allowance.Usage(stamp, stamp, stamp, stamp),
                n,
                1,
                last.head().hash(),
                ancestry.next(),
                Hash.of(content),
                StoredPage.hashOf(requests),
                new byte[0]);
        ancestry = ancestry.after(last.head());
        var signed = SignedHead.sign(signatures, AUTHOR, stamp, last.head(), Sections.NONE.hash());
        if (n != LOST_PAGE) {
          new PageStore(disk.vault())
              .put(
                  new StoredPage(
                      new Page(last, content, signed), n % 2 == 0 ? requests : List.of()));
        }
      }
    }
  }
}
