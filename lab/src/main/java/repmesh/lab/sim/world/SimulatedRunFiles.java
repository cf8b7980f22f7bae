package repmesh.lab.sim.world;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.RunFiles;

/** The evidence's runs on a {@link SimulatedDisk}, which decides what it loses. */
final class SimulatedRunFiles implements RunFiles {
  private final NavigableMap<Long, List<byte[]>> files = new TreeMap<>();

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

  /** Cuts the newest files short, so large a part of them. */
  void lose(double part) {
    files.reversed().values().stream()
        .limit((long) Math.ceil(part * files.size()))
        .forEach(records -> records.subList(records.size() / 2, records.size()).clear());
  }
}
