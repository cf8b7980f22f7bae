package repmesh.sensor.read;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** The header of a table. */
final class TableHeader {
  private final Map<String, Integer> places = new HashMap<>();
  private final Function<String, List<String>> splitter;
  private final List<String> names;

  /** A column answers to its name in lower case, unless {@code synonyms} gives that another. */
  TableHeader(
      String header, Function<String, List<String>> splitter, Map<String, String> synonyms) {
    this.splitter = splitter;
    names =
        splitter.apply(header).stream()
            .map(name -> name.strip().toLowerCase(Locale.ROOT))
            .map(name -> synonyms.getOrDefault(name, name))
            .toList();
    for (int i = 0; i < names.size(); i++) {
      places.putIfAbsent(names.get(i), i);
    }
  }

  List<String> names() {
    return names;
  }

  boolean has(String name) {
    return places.containsKey(name);
  }

  List<String> missingOf(List<String> wanted) {
    return wanted.stream().filter(name -> !has(name)).toList();
  }

  /** Whether these columns come before all others, so that no other cell can shift them. */
  boolean beginWith(List<String> first) {
    List<Integer> found = first.stream().map(places::get).filter(Objects::nonNull).toList();
    return found.stream().allMatch(place -> place < found.size());
  }

  Row row(String line) {
    return row(line, true);
  }

  Row row(String line, boolean mayHaveMore) {
    List<String> cells = splitter.apply(line);
    if (cells.size() < names.size() || (cells.size() > names.size() && !mayHaveMore)) {
      throw new BadLine("it has %d fields, not %d".formatted(cells.size(), names.size()));
    }
    return name -> {
      Integer place = places.get(name);
      String cell = place == null ? "" : cells.get(place).strip();
      return cell.isEmpty() || cell.equals("-") ? null : cell;
    };
  }

  boolean beginsWith(String name) {
    return names.indexOf(name) == 0;
  }
}
