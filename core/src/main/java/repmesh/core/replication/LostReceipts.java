package repmesh.core.replication;

import java.util.BitSet;
import repmesh.core.host.Diagnostics;
import repmesh.core.host.Disk;
import repmesh.core.host.KeyFolder;
import repmesh.core.host.Machine;
import repmesh.core.roster.Directory;

/**
 * The logs for which this node may have given receipts that it no longer knows of, since a file
 * beside its key is lost, damaged or an old copy. It bears out no end of those until the others
 * have shown one.
 */
public final class LostReceipts {
  /** The files are written anew, so the next start could not tell without this. */
  private static final String NOTE = "lost-receipts";

  private final Disk disk;
  private final int self;
  private final BitSet logs = new BitSet();

  LostReceipts(
      Machine machine, TailFile tail, Directory directory, int self, Diagnostics diagnostics) {
    disk = machine.disk();
    this.self = self;
    KeyFolder folder = machine.keyFolder();
    byte[] note = disk.load(NOTE);
    boolean hasRun = folder.marks().load() != null || !tail.tail().pages().isEmpty();
    boolean hasLostList = hasRun && folder.keptPages().load() == null;
    if (hasLostList) {
      diagnostics.warn(
          "the list of kept pages in last-seal is missing or damaged; this node asks the others where each log ends");
    }
    if (hasLostList || tail.found() != TailFile.Found.OWN || (note != null && note.length > 0)) {
      loseAll(directory);
    }
  }

  void loseAll(Directory directory) {
    directory.reporters().forEach(author -> logs.set(author.number(), author.number() != self));
    disk.save(NOTE, new byte[] {1});
    disk.syncSoon(() -> {});
  }

  public boolean of(int log) {
    return logs.get(log);
  }

  /** The log's synced mark has all that was acknowledged on a lost receipt. */
  public void madeGood(int log) {
    logs.clear(log);
    if (logs.isEmpty()) {
      disk.save(NOTE, new byte[0]);
    }
  }
}
