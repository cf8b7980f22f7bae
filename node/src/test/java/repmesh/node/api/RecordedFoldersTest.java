package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import repmesh.core.host.Disk;
import repmesh.core.host.Shelf;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.membership.SavedMembership;
import repmesh.core.migration.KeyFiles;
import repmesh.core.migration.Migration;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Key;
import repmesh.core.roster.Rules;
import repmesh.node.FolderMigration;
import repmesh.node.config.Config;
import repmesh.node.config.KeyFile;
import repmesh.node.config.RosterFile;
import repmesh.node.config.SideFile;
import repmesh.node.crypto.Ed25519;
import repmesh.node.store.DataFolder;
import repmesh.node.store.FileDisk;
import tools.jackson.databind.JsonNode;

/** Converts one node's real folders of each release, with no mesh. */
class RecordedFoldersTest {
  private static final int NODE = 2;

  @TempDir Path folder;

  @ParameterizedTest
  @FieldSource("repmesh.node.api.RecordedMesh#RELEASES")
  void everyAcknowledgedEntryIsThereAfterTheConversion(String release) throws IOException {
    JsonNode requests = RecordedMesh.unpack("disk-" + release, folder).get("requests");
    new Conversion(folder, Integer.MAX_VALUE).run();

    List<String> log =
        ownPages().stream()
            .flatMap(page -> page.entries().stream())
            .map(entry -> entry.prefix().toString())
            .toList();

    assertThat(
            requests
                .valueStream()
                .filter(it -> it.get("node").asInt() == NODE && it.has("first_seq")))
        .isNotEmpty()
        .allSatisfy(it ->
            assertThat(log.subList(it.get("first_seq").asInt() - 1, log.size()))
                .startsWith(
                    it.get("prefixes")
                        .valueStream()
                        .map(JsonNode::asString)
                        .toArray(String[]::new)));
  }

  @Test
  void aPageThatOnlyRestatesVerdictsAddsNoEntry() throws IOException {
    RecordedMesh.unpack("disk-9-44783acd", folder);

    assertThat(ownPages())
        .filteredOn(page -> page.stated().size() > page.entries().size())
        .isNotEmpty()
        .anyMatch(page -> page.entries().isEmpty());
  }

  @ParameterizedTest
  @FieldSource("repmesh.node.api.RecordedMesh#RELEASES")
  void aKillAtAnyWriteEndsInTheSameValues(String release) throws IOException {
    RecordedMesh.unpack("disk-" + release, folder);
    var whole = new Conversion(folder, Integer.MAX_VALUE);
    whole.run();
    assertThat(whole.writes).isPositive();

    for (int allowed = 0; allowed < whole.writes; allowed++) {
      Path copy = folder.resolve("killed-" + allowed);
      RecordedMesh.unpack("disk-" + release, copy);
      assertThatThrownBy(new Conversion(copy, allowed)::run).hasMessage("killed");
      var again = new Conversion(copy, Integer.MAX_VALUE);
      again.run();
      assertThat(again.values()).as("after %d writes", allowed).isEqualTo(whole.values());
    }
  }

  @Test
  void takingTheHeadsChangesNoFileAndIsRefusedOnceConverted() throws IOException {
    RecordedMesh.unpack("disk-9-44783acd", folder);
    Config config = Config.load(home(folder).resolve("node.toml"));
    Map<Path, String> before = files();

    assertThat(FolderMigration.headsOf(config).node()).isEqualTo(NODE);

    assertThat(files()).isEqualTo(before);
    new Conversion(folder, Integer.MAX_VALUE).run();
    assertThatThrownBy(() -> FolderMigration.headsOf(config))
        .hasMessageContaining("converted already");
  }

  private Map<Path, String> files() throws IOException {
    var content = new TreeMap<Path, String>();
    try (var files = Files.walk(home(folder))) {
      for (Path file :
          files.filter(Files::isRegularFile).filter(it -> !it.endsWith("lock")).toList()) {
        content.put(file, HexFormat.of().formatHex(Files.readAllBytes(file)));
      }
    }
    return content;
  }

  private List<Page> ownPages() throws IOException {
    try (var disk = FileDisk.openToRead(home(folder).resolve("data"))) {
      var pages = new PageStore(disk.vault());
      return LongStream.rangeClosed(1, disk.vault().highest(NODE))
          .mapToObj(number -> Objects.requireNonNull(pages.get(NODE, number)).page())
          .toList();
    }
  }

  private static Path home(Path mesh) {
    return mesh.resolve("nodes/sensor-" + NODE);
  }

  /** Stops before any write or sync beyond so many. */
  private static final class Conversion implements KeyFiles {
    private final Path mesh;
    private final Path data;
    private final Path history;
    private final KeyFiles files;
    private final int allowed;
    private int writes;

    Conversion(Path mesh, int allowed) {
      this.mesh = mesh;
      this.allowed = allowed;
      Path keyFile = home(mesh).resolve("node.key");
      Key id = KeyFile.read(keyFile).key();
      data = home(mesh).resolve("data");
      history = SideFile.historyFolder(keyFile, id);
      files = new FolderMigration(keyFile, id);
    }

    void run() throws IOException {
      try (var inData = FileDisk.open(data, Runnable::run);
          var inHistory = FileDisk.open(history, Runnable::run)) {
        Directory directory =
            new SavedMembership(
                    Migration.preview(inData::load, Ed25519.verifier())::load,
                    null,
                    Ed25519.verifier(),
                    RosterFile.read(mesh.resolve("roster.json")),
                    null)
                .directory();
        new Migration(
                directory,
                NODE,
                Rules.DEFAULT,
                Ed25519.verifier(),
                new Counted(inData, this::count),
                new Counted(inHistory, this::count),
                this,
                Conversion::sync)
            .run(null);
      }
    }

    List<String> values() throws IOException {
      var all = new ArrayList<String>();
      for (Path store : List.of(data, history)) {
        DataFolder.readValues(store)
            .forEach((name, value) -> all.add(name + " " + HexFormat.of().formatHex(value)));
      }
      for (Name name : Name.values()) {
        all.add(name + " " + HexFormat.of().formatHex(Objects.requireNonNull(load(name))));
      }
      return all;
    }

    @Override
    public byte @Nullable [] load(Name name) {
      return files.load(name);
    }

    @Override
    public void replace(Name name, byte @Nullable [] value) {
      count();
      files.replace(name, value);
    }

    private void count() {
      if (writes++ == allowed) {
        throw new IllegalStateException("killed");
      }
    }

    private static void sync(Disk disk) {
      var synced = new CompletableFuture<Boolean>();
      disk.sync(() -> synced.complete(true));
      synced.join();
    }
  }

  private record Counted(Disk disk, Runnable beforeWrite) implements Disk {
    @Override
    public Shelf vault() {
      return disk.vault();
    }

    @Override
    public void save(String name, byte[] value) {
      beforeWrite.run();
      disk.save(name, value);
    }

    @Override
    public byte @Nullable [] load(String name) {
      return disk.load(name);
    }

    @Override
    public void syncWithin(long millis, Runnable done) {
      beforeWrite.run();
      disk.syncWithin(millis, done);
    }

    @Override
    public @Nullable String failure() {
      return disk.failure();
    }
  }
}
