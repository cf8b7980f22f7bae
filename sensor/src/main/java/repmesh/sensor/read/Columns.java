package repmesh.sensor.read;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The header of a table whose cells never hold its separator. */
final class Columns {
  private final Map<String, Integer> places = new HashMap<>();
  private final String separator;
  private final int count;

  /** A column answers to its own name, unless {@code synonyms} gives it another. */
  Columns(String header, String separator, Map<String, String> synonyms) {
    this.separator = separator;
    String[] names = header.split(separator, -1);
    for (int i = 0; i < names.length; i++) {
      String name = names[i].strip();
      places.put(synonyms.getOrDefault(name, name), i);
    }
    count = names.length;
  }

  /** Whether these columns come before all others, so that no other cell can shift them. */
  boolean beginWith(List<String> names) {
    List<Integer> found = names.stream().map(places::get).filter(Objects::nonNull).toList();
    return found.stream().allMatch(place -> place < found.size());
  }

  Row row(String line) {
    return row(line, true);
  }

  Row row(String line, boolean mayHaveMore) {
    String[] cells = line.split(separator, -1);
    if (cells.length < count || (cells.length > count && !mayHaveMore)) {
      throw new BadLine("it has %d fields, not %d".formatted(cells.length, count));
    }
    return name -> {
      Integer place = places.get(name);
      String cell = place == null ? "" : cells[place].strip();
      return cell.isEmpty() || cell.equals("-") ? null : cell;
    };
  }
}
