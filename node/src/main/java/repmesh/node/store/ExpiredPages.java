package repmesh.node.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.PageIndex;
import repmesh.node.store.Volumes.Volume;

/**
 * Deletes each log's first pages, and their index. Every page goes by its own stamp, never by a
 * file's date or this machine's clock. The mark that they have expired is durable before any goes,
 * so a power cut leaves no gap, and the next pass finishes the work. Where there is an archive, a
 * page goes only once that has it.
 */
final class ExpiredPages {
  /** Each is read through, and the other chores wait meanwhile. */
  private static final int VOLUMES_PER_TURN = 32;

  /** See {@link repmesh.core.host.Disk#expire}. */
  record Order(long beforeMillis, Map<Integer, Long> lastPages) {
    static final Order NONE = new Order(0, Map.of());
  }

  /** What must happen to a volume's pages, up to that one, before they go. */
  interface Keeper {
    Keeper NONE = (_, _) -> true;

    /** False if the volume has changed meanwhile. */
    boolean keep(Volume volume, long throughPage) throws IOException;
  }

  private final JournalFiles files;
  private final Vault vault;
  private final Volumes volumes;

  /** What is left of the pass over all logs. There is one for each step of the time. */
  private final Deque<Integer> logs = new ArrayDeque<>();

  private long passMillis;

  ExpiredPages(JournalFiles files, Vault vault, Volumes volumes) {
    this.files = files;
    this.vault = vault;
    this.volumes = volumes;
  }

  /** It asks for the order before each volume, since that may be withdrawn. */
  void deleteSome(Supplier<Order> orders, Keeper keeper) throws IOException {
    Order first = orders.get();
    if (logs.isEmpty() && first.beforeMillis > 0 && first.beforeMillis != passMillis) {
      passMillis = first.beforeMillis;
      logs.addAll(first.lastPages.keySet());
      // A quiet node's journal could hold pages for months. The next pass finds them in volumes.
      files.closeSoon();
    }
    for (int left = VOLUMES_PER_TURN; left > 0 && !logs.isEmpty(); ) {
      if (orders.get().beforeMillis == 0) {
        return;
      }
      // One that fails waits for the next pass, and so holds up no other.
      int log = logs.remove();
      Volume volume = firstOf(log);
      if (volume != null) {
        left--;
        if (deleteFrom(volume, orders, keeper)) {
          logs.addFirst(log);
        }
      }
      left -= deleteIndex(log);
    }
  }

  /** Tells whether the log's first volume is to be looked at again. */
  private boolean deleteFrom(Volume volume, Supplier<Order> orders, Keeper keeper)
      throws IOException {
    Order order = orders.get();
    int log = volume.reporter();
    long lastPage = order.lastPages.getOrDefault(log, 0L);
    var mayGo = new TreeMap<Long, Boolean>();
    volumes.visit(
        volume,
        SharedRunKeys.wholePages((item, _) -> {
          long number = item.label().number();
          boolean isDue = number <= lastPage && isBefore(item.content(), order);
          mayGo.merge(number, isDue, Boolean::logicalAnd);
        }));
    if (mayGo.isEmpty()) {
      // Only a later page can show its age. It counts as missing, so the next volume is the first.
      volumes.scrub(volume);
      return !volume.equals(firstOf(log));
    }
    long through = mayGo.keySet().stream().takeWhile(mayGo::get).reduce(0L, Math::max);
    // The page that the core has proved may be a later record, in the journal.
    byte[] later = through == 0 ? null : vault.getUnshelved(log, through);
    if (through == 0 || (later != null && !isBefore(later, order))) {
      return false;
    }
    // A copy can take long, and meanwhile the journal or the spool may bring earlier volumes.
    if (!keeper.keep(volume, through)
        || orders.get().beforeMillis < order.beforeMillis
        || !volume.equals(firstOf(log))) {
      return true;
    }
    volumes.markExpired(log, through);
    volumes.deleteBefore(volume);
    if (through < mayGo.lastKey()) {
      eraseThrough(volume, through);
      return false;
    }
    volumes.delete(volume);
    return true;
  }

  /** Returns how many volumes it has read. */
  private int deleteIndex(int log) throws IOException {
    long lastPlace = PageIndex.lastPlaceThrough(volumes.expiredThrough(log));
    int count = 0;
    for (Volume volume = new Volume(PageIndex.FIRST_SHELF + log, 0);
        (volume = next(volume)) != null && volumes.firstPageOf(volume) <= lastPlace;
        count++) {
      eraseThrough(volume, lastPlace);
    }
    return count;
  }

  /** Deletes the pages of a volume up to that one, and the volume if it has no others. */
  private void eraseThrough(Volume volume, long page) throws IOException {
    var ends = new TreeMap<Long, Long>();
    var hasOthers = new AtomicBoolean();
    volumes.visit(
        volume,
        (item, offset) -> {
          var before = ends.lastEntry();
          boolean touches = before != null && before.getValue() >= offset;
          if (item.label().isPage() && item.label().number() <= page) {
            ends.put(touches ? before.getKey() : offset, offset + item.size());
            return;
          }
          hasOthers.compareAndSet(false, item.label().isPage());
          // A record from before the upgrade is read as a byte longer than it is.
          if (touches) {
            ends.put(before.getKey(), offset);
          }
        });
    if (!hasOthers.get()) {
      volumes.delete(volume);
    } else if (!ends.isEmpty()) {
      volumes.erase(volume, ends);
    }
  }

  private @Nullable Volume firstOf(int log) {
    return next(new Volume(log, 0));
  }

  private @Nullable Volume next(Volume volume) {
    Volume next = volumes.after(volume);
    return next != null && next.reporter() == volume.reporter() ? next : null;
  }

  private static boolean isBefore(byte[] page, Order order) {
    try {
      return StoreFormat.read(page).stampMillis() < order.beforeMillis;
    } catch (MalformedException _) {
      return false;
    }
  }
}
