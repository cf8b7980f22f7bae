package repmesh.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Verifier;
import repmesh.node.config.Config;
import repmesh.node.config.ConfigException;
import repmesh.node.config.RosterFile;
import repmesh.node.config.TextFile;
import repmesh.node.logbook.Logbook;

/**
 * The newest roster that this node has learned, kept beside its key so that it outlives the data
 * folder. Captured seats can be most of an old roster, and a node that went back to one could not
 * tell them from the mesh.
 */
final class RosterCopy implements AutoCloseable {
  private static final Logbook LOG = Logbook.of(RosterCopy.class);

  private final Path file;

  /** The text of the roster from which the next start would begin. The writer owns it. */
  private String kept;

  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().name("roster-copy").factory());

  /** {@code atStart} is from {@link #orGiven}. */
  RosterCopy(Config config, SignedRoster atStart) {
    this.kept = RosterFile.format(atStart);
    this.file = fileOf(config);
  }

  /** The copy, if it is a newer version of the roster that the operator gave. */
  static SignedRoster orGiven(Config config, SignedRoster given, Verifier verifier) {
    Path file = fileOf(config);
    if (!Files.exists(file)) {
      return given;
    }
    SignedRoster copy = RosterFile.read(file);
    if (!copy.roster().charter().equals(given.roster().charter())
        || copy.roster().version() <= given.roster().version()) {
      return given;
    }
    try {
      copy.check(verifier);
      copy.roster().checkSucceeds(given.roster());
      return copy;
    } catch (RefusedException e) {
      throw new ConfigException(
          "%s: %s; delete it, and make sure that roster_file is the newest"
              .formatted(file, e.getMessage()));
    }
  }

  /** Does not wait for the disk. */
  void keep(SignedRoster roster) {
    writer.execute(() -> write(roster));
  }

  @Override
  public void close() {
    writer.close();
  }

  private void write(SignedRoster roster) {
    String text = RosterFile.format(roster);
    if (text.equals(kept)) {
      return;
    }
    try {
      makeFolder();
      RosterFile.write(file, roster);
      kept = text;
    } catch (ConfigException e) {
      LOG.warn(
          "{}. Put version {} in roster_file yourself, or after a loss of its data this node starts"
              + " from an old roster",
          e.getMessage(),
          roster.roster().version());
    }
  }

  private void makeFolder() {
    try {
      Files.createDirectories(file.getParent());
    } catch (IOException e) {
      throw TextFile.failure("make the folder of", file, e);
    }
  }

  /** In a folder of its own, so that the node need not be able to replace its key or its config. */
  private static Path fileOf(Config config) {
    Path key = config.keyFile();
    return key.resolveSibling("newest-roster").resolve(key.getFileName() + ".json");
  }
}
