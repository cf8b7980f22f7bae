package repmesh.core.host;

import java.util.NavigableMap;
import java.util.TreeMap;

/** Scratch room that is itself in memory, for simulations. */
public final class MemoryScratch implements Scratch {
  private final long memoryBytes;
  private final NavigableMap<Long, long[]> chunks = new TreeMap<>();
  private long nextPosition;

  public MemoryScratch(long memoryBytes) {
    this.memoryBytes = memoryBytes;
  }

  @Override
  public long memoryBytes() {
    return memoryBytes;
  }

  @Override
  public long append(long[] chunk) {
    chunks.put(nextPosition, chunk.clone());
    return nextPosition++;
  }

  @Override
  public boolean read(long position, long[] chunk) {
    long[] held = chunks.get(position);
    if (held != null) {
      System.arraycopy(held, 0, chunk, 0, chunk.length);
    }
    return held != null;
  }

  @Override
  public void dropBefore(long position) {
    chunks.headMap(position).clear();
  }

  public int chunkCount() {
    return chunks.size();
  }
}
