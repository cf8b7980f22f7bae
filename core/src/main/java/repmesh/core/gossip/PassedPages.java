package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Page;

/**
 * Shortens a replay. Of a stretch of saved pages that have expired, or whose verdicts the evidence
 * has loaded, only the ends are heard. An earlier run has checked the chain between them.
 */
final class PassedPages {
  /** Of one log. A refill brings pages backwards, between those that are new. */
  private static final int MOST_OPEN = 8;

  private static final int LOGS_PER_STEP = 500;

  private static final class Stretch {
    final boolean isExpired;
    long first;
    long last;

    // Null once it has been heard.
    byte @Nullable [] firstRecord;
    byte @Nullable [] lastRecord;

    Stretch(long number, boolean isExpired) {
      this.first = number;
      this.last = number;
      this.isExpired = isExpired;
    }
  }

  private final HeardLogs logs;
  private final Gossip.Listener listener;
  private final Consumer<byte[]> hear;

  /** The one that has grown last comes last. */
  private final Int2ObjectMap<List<Stretch>> open = new Int2ObjectOpenHashMap<>();

  /** By log, a page that the listener does not need, and the next that it may. */
  private final Int2ObjectMap<long[]> needless = new Int2ObjectOpenHashMap<>();

  private long count;

  PassedPages(HeardLogs logs, Gossip.Listener listener, Consumer<byte[]> hear) {
    this.logs = logs;
    this.listener = listener;
    this.hear = hear;
  }

  /** Of the records that it has passed over. */
  long count() {
    return count;
  }

  /** Tells whether it has passed over the record for now. */
  boolean take(byte[] record) {
    Page.Label page = Page.peek(record);
    if (page != null && logs.followsPages(page.reporter())) {
      int log = page.reporter();
      boolean isExpired = page.stampMillis() < logs.sinceMillis(log);
      if (isExpired || isNeedless(log, page.number())) {
        List<Stretch> stretches = open.computeIfAbsent(log, _ -> new ArrayList<>());
        if (extend(stretches, page.number(), isExpired, record)) {
          count++;
          return true;
        }
        if (stretches.size() == MOST_OPEN) {
          close(log, stretches.removeFirst());
        }
        stretches.add(new Stretch(page.number(), isExpired));
      }
    }
    hear.accept(record);
    return false;
  }

  /** Hears the ends of some logs' stretches, and tells whether none is left. */
  boolean finishStep() {
    for (int log : open.keySet().intStream().limit(LOGS_PER_STEP).toArray()) {
      open.remove(log).forEach(stretch -> close(log, stretch));
    }
    return open.isEmpty();
  }

  /** The listener is asked once for each stretch, since it may have to look at the disk. */
  private boolean isNeedless(int log, long number) {
    long[] span = needless.computeIfAbsent(log, _ -> new long[2]);
    if (number < span[0] || number >= span[1]) {
      span[0] = number;
      span[1] = listener.firstNeeded(log, number);
    }
    return number < span[1];
  }

  private static boolean extend(
      List<Stretch> stretches, long number, boolean isExpired, byte[] record) {
    for (int i = stretches.size() - 1; i >= 0; i--) {
      Stretch stretch = stretches.get(i);
      if (stretch.isExpired == isExpired
          && (number == stretch.last + 1 || number == stretch.first - 1)) {
        if (number > stretch.last) {
          stretch.last = number;
          stretch.lastRecord = record;
        } else {
          stretch.first = number;
          stretch.firstRecord = record;
        }
        if (i < stretches.size() - 1) {
          stretches.add(stretches.remove(i));
        }
        return true;
      }
    }
    return false;
  }

  private void close(int reporter, Stretch stretch) {
    if (stretch.firstRecord != null) {
      hear.accept(stretch.firstRecord);
    }
    if (stretch.lastRecord != null) {
      hear.accept(stretch.lastRecord);
    }
    HeardLog log = logs.of(reporter);
    log.join(stretch.first, stretch.last);
    logs.changed(log);
  }
}
