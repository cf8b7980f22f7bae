package repmesh.core.host;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Scratch room that is itself in memory, for simulations. */
public final class MemoryScratch implements Scratch {
  private final long memoryBytes;
  private final List<long[]> chunks = new ArrayList<>();
  private long firstPosition;

  public MemoryScratch(long memoryBytes) {
    this.memoryBytes = memoryBytes;
  }

  @Override
  public long memoryBytes() {
    return memoryBytes;
  }

  @Override
  public long append(long[] words, int length) {
    chunks.add(Arrays.copyOf(words, length));
    return firstPosition + chunks.size() - 1;
  }

  @Override
  public boolean read(long position, long[] words, int length) {
    if (position < firstPosition) {
      return false;
    }
    System.arraycopy(chunks.get((int) (position - firstPosition)), 0, words, 0, length);
    return true;
  }

  @Override
  public void dropBefore(long position) {
    chunks.subList(0, (int) (position - firstPosition)).clear();
    firstPosition = position;
  }

  public int chunkCount() {
    return chunks.size();
  }
}
