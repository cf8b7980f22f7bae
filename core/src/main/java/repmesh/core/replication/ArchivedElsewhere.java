package repmesh.core.replication;

import java.util.Map;
import java.util.TreeMap;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.roster.Reporter;

/**
 * For each log, a stretch that no holder gave, and enough of them had archived. A new disk passes
 * that word on, or it would end with the last of the old disks.
 */
public final class ArchivedElsewhere {
  private static final String FILE = "archived-elsewhere";

  private final Disk disk;
  private final Map<Integer, KeptPages.Stretch> byLog = new TreeMap<>();
  private boolean hasChanged;

  ArchivedElsewhere(Disk disk) {
    this.disk = disk;
    byte[] saved = disk.load(FILE);
    var in = new ByteReader(saved == null ? new byte[0] : saved);
    while (in.remaining() > 0) {
      var stretch = new KeptPages.Stretch(Reporter.readNumber(in), in.number(), in.number());
      byLog.put(stretch.log(), stretch);
    }
  }

  /**
   * Logs are archived from the start, so of two stretches that do not touch it keeps the earlier.
   */
  public void add(int log, long first, long last) {
    KeptPages.Stretch known = byLog.get(log);
    if (known != null && first > known.last() + 1) {
      return;
    }
    KeptPages.Stretch next =
        known == null || last + 1 < known.first()
            ? new KeptPages.Stretch(log, first, last)
            : new KeptPages.Stretch(
                log, Math.min(first, known.first()), Math.max(last, known.last()));
    hasChanged |= !next.equals(byLog.put(log, next));
  }

  /** The last of those pages that begin with this one and are not on this disk, or 0. */
  public long through(int log, long from) {
    KeptPages.Stretch known = byLog.get(log);
    if (known == null || from < known.first() || from > known.last()) {
      return 0;
    }
    long held = disk.vault().ceiling(log, from);
    return held == from ? 0 : Math.min(known.last(), held == 0 ? known.last() : held - 1);
  }

  void save() {
    if (hasChanged) {
      hasChanged = false;
      var out = new ByteWriter();
      for (KeptPages.Stretch stretch : byLog.values()) {
        out.number(stretch.log());
        out.number(stretch.first());
        out.number(stretch.last());
      }
      disk.save(FILE, out.toBytes());
      disk.syncSoon(() -> {});
    }
  }
}
