package repmesh.sensor.read;

import java.util.HashMap;
import java.util.Map;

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

  Row row(String line) {
    String[] cells = line.split(separator, -1);
    if (cells.length < count) {
      throw new BadLine("it has %d fields, not %d".formatted(cells.length, count));
    }
    return name -> {
      Integer place = places.get(name);
      String cell = place == null ? "" : cells[place].strip();
      return cell.isEmpty() || cell.equals("-") ? null : cell;
    };
  }
}
