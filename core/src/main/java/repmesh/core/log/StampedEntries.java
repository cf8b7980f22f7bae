package repmesh.core.log;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import repmesh.core.log.entry.Entry;

/** Entries of a log, each with the stamp of its page. It equals any list of the same entries. */
public final class StampedEntries extends AbstractList<Entry> implements RandomAccess {
  private final List<Entry> entries = new ArrayList<>();
  private final LongArrayList stampsMillis = new LongArrayList();

  public void append(Entry entry, long stampMillis) {
    entries.add(entry);
    stampsMillis.add(stampMillis);
  }

  public long stampMillis(int index) {
    return stampsMillis.getLong(index);
  }

  @Override
  public Entry get(int index) {
    return entries.get(index);
  }

  @Override
  public int size() {
    return entries.size();
  }
}
