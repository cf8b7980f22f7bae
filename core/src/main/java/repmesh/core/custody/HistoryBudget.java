package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Self;
import repmesh.core.log.Allowance;
import repmesh.core.log.Page;

/**
 * Bounds how much of a log is fetched at full speed on the word of its witnesses alone, who may all
 * be liars. No honest log is longer than its allowance times the age of the mesh. What has been
 * spent is kept on the disk with the pages, so a restart gives a liar nothing more.
 */
final class HistoryBudget {
  private final Self self;
  private final MeshAge age;
  private final Int2LongMap spentMillis = new Int2LongOpenHashMap();

  HistoryBudget(Self self, MeshAge age) {
    this.self = self;
    this.age = age;
  }

  /** Pays for the page if its log has enough left. */
  boolean admits(Page page) {
    int log = page.header().reporter();
    long spent =
        Allowance.toWrite(self.roster(), log).paidUntil(spent(log), 0, Intake.itemsIn(page));
    if (spent > age.millis()) {
      age.askAround();
      return false;
    }
    spentMillis.put(log, spent);
    return true;
  }

  /** Call it before the sync of the pages that were admitted. */
  void save(int log) {
    if (spent(log) > 0) {
      self.disk().save(name(log), ByteWriter.encode(out -> out.number(spent(log))));
    }
  }

  private long spent(int log) {
    if (!spentMillis.containsKey(log)) {
      byte[] saved = self.disk().load(name(log));
      spentMillis.put(log, saved == null ? 0 : ByteReader.decode(saved, ByteReader::number));
    }
    return spentMillis.get(log);
  }

  private static String name(int log) {
    return "history-" + log;
  }
}
