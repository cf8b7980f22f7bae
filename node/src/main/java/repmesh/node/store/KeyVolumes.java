package repmesh.node.store;

import java.util.ArrayList;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.KeyRetention;
import repmesh.node.store.Volumes.Volume;

/**
 * Finds the volumes that hold a log's {@link KeyRetention}. A page that is missing, unreadable or
 * still in the journal counts for no time, so a doubt keeps more.
 */
final class KeyVolumes {
  private KeyVolumes() {}

  /** The number of the first of them, or 0 if all the log's volumes do not fill the window. */
  static long first(Volumes volumes, int reporter) {
    var present = new ArrayList<Volume>();
    for (Volume next = volumes.after(new Volume(reporter, 0));
        next != null && next.reporter() == reporter;
        next = volumes.after(next)) {
      present.add(next);
    }
    long millis = 0;
    for (Volume volume : present.reversed()) {
      for (long page = volumes.lastPageOf(volume); page >= volumes.firstPageOf(volume); page--) {
        millis += millisOf(volumes, reporter, page);
        if (millis >= KeyRetention.MILLIS) {
          return volume.number();
        }
      }
    }
    return 0;
  }

  private static long millisOf(Volumes volumes, int reporter, long number) {
    byte[] page = volumes.get(reporter, number);
    try {
      return page == null ? 0 : KeyRetention.millisOf(StoreFormat.read(page).header());
    } catch (MalformedException _) {
      return 0;
    }
  }
}
