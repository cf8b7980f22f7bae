package repmesh.core.evidence;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;

/**
 * Touches the memory that a page's items will need, and changes nothing. Waiting for memory is most
 * of what a verdict costs. Loads that do not wait for each other overlap, so each step of the way
 * is taken for all the items before the next.
 */
final class Prefetch {
  /** More would push the first out of the processor's cache again. */
  private static final int MOST_ITEMS = 1_024;

  private static final int LINE_BYTES = 64;

  private final long salt;
  private final long[] keys = new long[MOST_ITEMS];
  private final Prefix[] prefixes = new Prefix[MOST_ITEMS];
  private final Drawer[] places = new Drawer[MOST_ITEMS];
  private final Dossier[] dossiers = new Dossier[MOST_ITEMS];

  Prefetch(long salt) {
    this.salt = salt;
  }

  void touch(List<News.Item> items, @Nullable Drawer[] drawers) {
    int count = Math.min(items.size(), MOST_ITEMS);
    int cold = 0;
    int warm = count;
    for (int i = 0; i < count; i++) {
      Prefix prefix = items.get(i).prefix();
      long key = Drawer.keyOf(prefix, salt);
      Drawer drawer = drawers[Layout.place(key, 0, drawers.length)];
      if (drawer != null) {
        int at = drawer.mayHold(key) ? --warm : cold++;
        keys[at] = key;
        prefixes[at] = prefix;
        places[at] = drawer;
      }
    }
    // Storing the sum keeps the loads from being compiled away.
    keys[0] = touchCellars(cold) + touchDossiers(warm, count);
  }

  /** Memory that is read from end to end comes many times faster than at random. */
  void touchAll(@Nullable Drawer drawer) {
    if (drawer != null && drawer.cellar != null) {
      keys[0] = drawer.cellar.touchAll();
    }
  }

  /** Loads each cache line. */
  static long touchAll(long[] words) {
    long sum = 0;
    for (int i = 0; i < words.length; i += LINE_BYTES / Long.BYTES) {
      sum += words[i];
    }
    return sum;
  }

  private long touchCellars(int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      Cellar cellar = places[i].cellar;
      sum += cellar == null ? 0 : cellar.touch(keys[i]);
    }
    return sum;
  }

  private long touchDossiers(int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += places[i].touch(prefixes[i]);
    }
    int found = 0;
    for (int i = from; i < to; i++) {
      Dossier dossier = places[i].find(prefixes[i]);
      if (dossier != null) {
        dossiers[found++] = dossier;
      }
    }
    for (int i = 0; i < found; i++) {
      Folder folder = dossiers[i].folder;
      sum += folder == null ? 0 : folder.touch();
    }
    return sum;
  }
}
