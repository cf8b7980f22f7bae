package repmesh.core.testing;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.RunFiles;

/** It loses nothing by itself. A test may edit the files. */
public record MemoryRunFiles(NavigableMap<Long, List<byte[]>> files) implements RunFiles {
  public MemoryRunFiles() {
    this(new TreeMap<>());
  }

  @Override
  public List<Long> earlier() {
    return List.copyOf(files.keySet());
  }

  @Override
  public byte @Nullable [] read(long file, int record) {
    List<byte[]> records = files.getOrDefault(file, List.of());
    return record < records.size() ? records.get(record) : null;
  }

  @Override
  public void append(long file, byte[] record) {
    files.computeIfAbsent(file, _ -> new ArrayList<>()).add(record);
  }

  @Override
  public void dropBefore(long file) {
    files.headMap(file).clear();
  }
}
