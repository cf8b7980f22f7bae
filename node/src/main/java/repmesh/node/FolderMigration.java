package repmesh.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.certification.EvidenceShares;
import repmesh.core.host.Disk;
import repmesh.core.legacy.LegacyKeyFiles;
import repmesh.core.legacy.LegacyValues;
import repmesh.core.migration.KeyFiles;
import repmesh.core.migration.MergedHeads;
import repmesh.core.migration.Migration;
import repmesh.core.migration.NodeHeads;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Key;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Rules;
import repmesh.core.roster.Verifier;
import repmesh.node.config.Config;
import repmesh.node.config.ConfigException;
import repmesh.node.config.ShadowFile;
import repmesh.node.config.SideFile;
import repmesh.node.config.TextFile;
import repmesh.node.crypto.Ed25519;
import repmesh.node.store.FileDisk;

/** Runs the {@link Migration} on one key's real files. */
public final class FolderMigration implements KeyFiles {
  /** A failed disk never finishes a sync. */
  private static final long SYNC_SECONDS = 120;

  private final Path keyFile;
  private final Key id;

  public FolderMigration(Path keyFile, Key id) {
    this.keyFile = keyFile;
    this.id = id;
  }

  /** Where a first start looks for the merged heads. */
  public static Path headsFile(Path keyFile) {
    return SideFile.beside(keyFile, "heads").resolveSibling("merged-heads");
  }

  /** Of a node that is stopped. The release that wrote its folders can still run on them. */
  public static NodeHeads headsOf(Config config) throws IOException {
    Verifier verifier = Ed25519.verifier();
    var own = Credentials.read(config, verifier);
    Key id = own.key().key();
    try (FileDisk disk = FileDisk.openToRead(config.dataDir())) {
      Directory directory = CoreStart.directoryAtStart(config, own, disk::load, verifier);
      NodeHeads heads =
          NodeHeads.of(
              directory,
              directory.placeOf(id).number(),
              config.under(directory.roster()).rules(),
              disk,
              new FolderMigration(config.keyFile(), id));
      if (disk.failure() != null) {
        throw new IOException(disk.failure());
      }
      return heads;
    }
  }

  /** Throws what {@link #run} would, and changes nothing. */
  void check(Directory directory, LegacyValues data) {
    try {
      Migration.check(directory, directory.placeOf(id).number(), data, this, heads());
    } catch (RefusedException e) {
      throw new ConfigException(String.valueOf(e.getMessage()));
    }
  }

  /**
   * @param coreThread on which the disks call back. It must be idle
   */
  void run(
      Directory directory,
      Rules rules,
      Verifier verifier,
      Disk data,
      Disk history,
      Executor coreThread) {
    check(directory, data::load);
    int self = directory.placeOf(id).number();
    if (hasRunAnEarlierRelease(data::load, self)) {
      EvidenceShares.noteUnknownQuota(history, System.currentTimeMillis());
      sync(history, coreThread);
    }
    new Migration(directory, self, rules, verifier, data, history, this, it -> sync(it, coreThread))
        .run(heads());
    // From here on earlier releases refuse the folder.
    fileOf(Name.TAIL).raiseVersion();
    SideFile.ofKeptPages(keyFile, id).replaceIfOther(LegacyKeyFiles.closedList());
  }

  /** The empty file that comes with a new key is of no release. */
  boolean hasRunAnEarlierRelease(LegacyValues data, int self) {
    byte[] lastSeal = SideFile.ofLastSeal(keyFile, id).read();
    return fileOf(Name.TAIL).isOfAnEarlierVersion()
        && ((lastSeal != null && lastSeal.length > 0) || Migration.hasOldTail(this, data, self));
  }

  @Override
  public byte @Nullable [] load(Name name) {
    return fileOf(name).read();
  }

  @Override
  public void replace(Name name, byte @Nullable [] value) {
    fileOf(name).replace(value);
  }

  private ShadowFile fileOf(Name name) {
    return switch (name) {
      case TAIL -> ShadowFile.ofTail(keyFile, id);
      case MARKS -> ShadowFile.of(keyFile, id, "marks");
      case KEPT_PAGES -> ShadowFile.of(keyFile, id, "kept-pages");
    };
  }

  private @Nullable MergedHeads heads() {
    Path file = headsFile(keyFile);
    try {
      return Migration.hasPresentMarks(this)
          ? null
          : ByteReader.decode(Files.readAllBytes(file), MergedHeads::read);
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException e) {
      throw TextFile.failure("read", file, e);
    } catch (MalformedException e) {
      throw new ConfigException(
          "cannot read %s: %s. Copy what repmesh migrate merge wrote"
              .formatted(file, e.getMessage()));
    }
  }

  private static void sync(Disk disk, Executor coreThread) {
    var synced = new CompletableFuture<Boolean>();
    coreThread.execute(() -> disk.sync(() -> synced.complete(true)));
    try {
      if (disk.failure() == null) {
        synced.orTimeout(SYNC_SECONDS, TimeUnit.SECONDS).join();
      }
    } catch (CompletionException _) {
      throw new ConfigException("cannot convert the node's folders: the disk does not sync");
    }
    if (disk.failure() != null) {
      throw new ConfigException("cannot convert the node's folders: " + disk.failure());
    }
  }
}
