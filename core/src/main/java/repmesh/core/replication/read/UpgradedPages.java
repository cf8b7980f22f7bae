package repmesh.core.replication.read;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.legacy.LegacyMembers;
import repmesh.core.log.PageStore;
import repmesh.core.roster.Reporter;

/**
 * How far this disk held each log at the upgrade. A stolen key can still sign in the old format, so
 * a page's format does not show that it was here then.
 */
final class UpgradedPages {
  private static final String FILE = "upgraded-pages";

  private final Int2LongMap lastByLog = new Int2LongOpenHashMap();

  UpgradedPages(Disk disk, PageStore pages, IntPredicate holdsWhole) {
    byte[] saved = disk.load(FILE);
    if (saved == null) {
      int[] logs = LegacyMembers.in(disk::load).reporters().filter(holdsWhole).toArray();
      saved = list(logs, pages);
      if (logs.length > 0) {
        disk.save(FILE, saved);
      }
    }
    var in = new ByteReader(saved);
    while (in.remaining() > 0) {
      lastByLog.put(Reporter.readNumber(in), in.number());
    }
  }

  /** 0 if it held none. */
  long lastPage(int log) {
    return lastByLog.get(log);
  }

  private static byte[] list(int[] logs, PageStore pages) {
    var out = new ByteWriter();
    IntStream.of(logs)
        .mapToObj(pages::lastLegacy)
        .filter(Objects::nonNull)
        .forEach(last -> {
          out.number(last.reporter());
          out.number(last.number());
        });
    return out.toBytes();
  }
}
