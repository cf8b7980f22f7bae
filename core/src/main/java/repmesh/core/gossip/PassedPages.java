package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Page;

/**
 * Shortens a replay. Of saved pages in a row that have expired, or whose verdicts the evidence has
 * loaded, only the first and the last are heard. An earlier run has checked the chain between them.
 */
final class PassedPages {
  private static final class Stretch {
    final long first;
    final boolean isExpired;
    long last;
    byte @Nullable [] lastRecord;

    Stretch(long first, boolean isExpired) {
      this.first = first;
      this.last = first;
      this.isExpired = isExpired;
    }
  }

  private final HeardLogs logs;
  private final Gossip.Listener listener;
  private final Consumer<byte[]> hear;
  private final Int2ObjectMap<Stretch> open = new Int2ObjectOpenHashMap<>();

  PassedPages(HeardLogs logs, Gossip.Listener listener, Consumer<byte[]> hear) {
    this.logs = logs;
    this.listener = listener;
    this.hear = hear;
  }

  /** Tells whether it has passed over the record for now. */
  boolean take(byte[] record) {
    Page.Label page = Page.peek(record);
    if (page == null) {
      hear.accept(record);
      return false;
    }
    int log = page.reporter();
    boolean isExpired = page.stampMillis() < logs.sinceMillis(log);
    boolean mayPass = isExpired || listener.mayPassOver(log, page.number());
    Stretch stretch = open.get(log);
    if (mayPass
        && stretch != null
        && stretch.last + 1 == page.number()
        && stretch.isExpired == isExpired) {
      stretch.last++;
      stretch.lastRecord = record;
      return true;
    }
    if (stretch != null) {
      close(log, open.remove(log));
    }
    if (mayPass) {
      open.put(log, new Stretch(page.number(), isExpired));
    }
    hear.accept(record);
    return false;
  }

  void finish() {
    open.forEach((log, stretch) -> close(log, stretch));
    open.clear();
  }

  private void close(int reporter, Stretch stretch) {
    if (stretch.lastRecord != null) {
      hear.accept(stretch.lastRecord);
      HeardLog log = logs.of(reporter);
      log.join(stretch.first, stretch.last);
      logs.changed(log);
    }
  }
}
