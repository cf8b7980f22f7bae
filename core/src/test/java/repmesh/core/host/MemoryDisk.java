package repmesh.core.host;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A disk whose syncs complete when the test says so. */
public final class MemoryDisk implements Disk {
  private final MemoryShelf vault = new MemoryShelf();

  private final Map<String, byte[]> values = new HashMap<>();
  private final List<Runnable> syncs = new ArrayList<>();
  public int loads;
  public boolean mayHidePages;

  public void completeSyncs() {
    List<Runnable> due = List.copyOf(syncs);
    syncs.clear();
    due.forEach(Runnable::run);
  }

  @Override
  public Shelf vault() {
    return vault;
  }

  @Override
  public void save(String name, byte[] value) {
    values.put(name, value);
  }

  @Override
  public byte @Nullable [] load(String name) {
    loads++;
    return values.get(name);
  }

  @Override
  public void syncWithin(long millis, Runnable done) {
    syncs.add(done);
  }

  @Override
  public @Nullable String failure() {
    return null;
  }

  @Override
  public boolean mayHidePages() {
    return mayHidePages;
  }

  public static final class MemoryShelf implements Shelf {
    private final Map<Integer, TreeMap<Long, byte[]>> logs = new HashMap<>();

    public NavigableMap<Long, byte[]> of(int reporter) {
      return logs.computeIfAbsent(reporter, _ -> new TreeMap<>());
    }

    @Override
    public void put(int reporter, long number, byte[] page) {
      of(reporter).put(number, page);
    }

    @Override
    public byte @Nullable [] get(int reporter, long number) {
      return of(reporter).get(number);
    }

    @Override
    public long highest(int reporter) {
      return of(reporter).isEmpty() ? 0 : of(reporter).lastKey();
    }

    @Override
    public long ceiling(int reporter, long from) {
      Long number = of(reporter).ceilingKey(from);
      return number == null ? 0 : number;
    }

    @Override
    public long firstMissing(int reporter, long from) {
      long number = from;
      while (of(reporter).containsKey(number)) {
        number++;
      }
      return number;
    }
  }
}
