package repmesh.core.testing;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Spool;
import repmesh.core.testing.MemoryFolder.Place;

/** One run's view of the records that a {@link MemoryFolder} has spooled. */
final class MemorySpool implements Spool {
  private final MemoryFolder folder;
  private final Runnable onReplay;
  private final NavigableMap<Place, MemoryFolder.Spooled> known = new TreeMap<>();
  private final Deque<MemoryFolder.Spooled> earlier;

  MemorySpool(MemoryFolder folder, List<MemoryFolder.Spooled> earlier, Runnable onReplay) {
    this.folder = folder;
    this.earlier = new ArrayDeque<>(earlier);
    this.onReplay = onReplay;
  }

  /** The folder has lost the others under its running node. */
  void keepOnly(List<MemoryFolder.Spooled> left) {
    known
        .keySet()
        .retainAll(new TreeSet<>(left.stream().map(MemoryFolder.Spooled::place).toList()));
  }

  @Override
  public boolean put(long segment, int reporter, long number, byte[] record) {
    if (folder.isSpoolFull()) {
      return false;
    }
    var spooled = new MemoryFolder.Spooled(segment, new Place(reporter, number), record);
    known.put(spooled.place(), spooled);
    folder.write(content -> content.spooled().add(spooled));
    return true;
  }

  @Override
  public long floor(int reporter, long number) {
    Place place = known.floorKey(new Place(reporter, number));
    return place != null && place.group() == reporter ? place.number() : 0;
  }

  @Override
  public byte @Nullable [] get(int reporter, long number) {
    MemoryFolder.Spooled spooled = known.get(new Place(reporter, number));
    return spooled == null || folder.mayHidePages() ? null : spooled.record();
  }

  @Override
  public byte @Nullable [] nextOfEarlierRuns() {
    if (folder.mayHidePages()) {
      earlier.clear();
    }
    MemoryFolder.Spooled next = folder.isReplayHung() ? null : earlier.poll();
    if (next == null) {
      return null;
    }
    known.put(next.place(), next);
    onReplay.run();
    return next.record();
  }

  @Override
  public boolean hasMoreOfEarlierRuns() {
    return !earlier.isEmpty();
  }

  @Override
  public void dropBefore(long segment, long ifShortOfRoom) {
    known.values().removeIf(it -> it.segment() < segment);
    earlier.removeIf(it -> it.segment() < segment);
    folder.write(content -> content.spooled().removeIf(it -> it.segment() < segment));
  }
}
