package repmesh.core.pool;

import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.Cabinet;
import repmesh.core.evidence.Drawer;
import repmesh.core.log.Prefix;

/**
 * Sorts the verdicts of a replay by drawer, and files them thousands at a time. One drawer fits in
 * the processor's cache and all of them do not, and waiting for memory is most of what a verdict
 * costs. Only a node that finds no quorums yet can afford the delay.
 */
final class Trays {
  private static final int MOST_IN_A_TRAY = 8_192;
  private static final int WORDS = 2;

  private final Cabinet cabinet;
  private final Intake intake;

  /** Pairs of a packed prefix and a mark. */
  private final long[] @Nullable [] trays;

  private final int[] filled;
  private final int trayWords;
  private int inUse;
  private int nextToEmpty;

  Trays(Cabinet cabinet, Intake intake, long memoryBytes) {
    this.cabinet = cabinet;
    this.intake = intake;
    trays = new long[cabinet.drawerCount()][];
    filled = new int[trays.length];
    long tenthWords = memoryBytes / 10 / Long.BYTES;
    trayWords = WORDS * Math.clamp(tenthWords / trays.length / WORDS, 4, MOST_IN_A_TRAY);
  }

  void add(Prefix prefix, long mark, long nowMillis) {
    if (!Drawer.isPackable(prefix)) {
      intake.verdict(prefix, mark, nowMillis);
      return;
    }
    int drawer = cabinet.drawerOf(prefix);
    long[] tray = trays[drawer];
    if (tray == null) {
      tray = new long[trayWords];
      trays[drawer] = tray;
      inUse++;
    }
    tray[filled[drawer]++] = Drawer.pack(prefix, 0);
    tray[filled[drawer]++] = mark;
    if (filled[drawer] == trayWords) {
      empty(drawer, nowMillis);
    }
  }

  /** Empties one tray, so that no verdict waits long if the replay stops. */
  void tick(long nowMillis) {
    nextToEmpty = (nextToEmpty + 1) % trays.length;
    empty(nextToEmpty, nowMillis);
  }

  /** Files what waits on a prefix that is about to be read. */
  void emptyFor(Prefix prefix, long nowMillis) {
    empty(cabinet.drawerOf(prefix), nowMillis);
  }

  /** Files all that waits, and gives the memory back. */
  void putAway(long nowMillis) {
    for (int drawer = 0; inUse > 0; drawer++) {
      empty(drawer, nowMillis);
      inUse -= trays[drawer] == null ? 0 : 1;
      trays[drawer] = null;
    }
  }

  private void empty(int drawer, long nowMillis) {
    long[] tray = trays[drawer];
    if (tray == null) {
      return;
    }
    if (4 * filled[drawer] > trayWords) {
      cabinet.prefetch(drawer);
    }
    for (int i = 0; i < filled[drawer]; i += WORDS) {
      intake.verdict(Drawer.unpack(tray[i], 0), tray[i + 1], nowMillis);
    }
    filled[drawer] = 0;
    cabinet.trim(nowMillis);
  }
}
