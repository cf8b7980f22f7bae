package repmesh.lab.arena;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A study's answer. A cell is text or a number; an infinite time shows as "never". */
public final class StudyTable {
  private final String title;
  private final List<String> columns;
  private final List<List<Object>> rows = new ArrayList<>();
  private final List<String> broken = new ArrayList<>();

  StudyTable(String title, String... columns) {
    this.title = title;
    this.columns = List.of(columns);
  }

  void add(Object... cells) {
    rows.add(List.of(cells).stream().map(StudyTable::rounded).toList());
  }

  /** Notes a promise that did not hold. */
  void require(boolean held, String otherwise) {
    if (!held) {
      broken.add(otherwise);
    }
  }

  public List<String> broken() {
    return List.copyOf(broken);
  }

  List<String> columns() {
    return columns;
  }

  List<List<Object>> rows() {
    return rows;
  }

  /** Each row by the names of its columns, in snake case. */
  public List<Map<String, Object>> records() {
    var records = new ArrayList<Map<String, Object>>();
    for (List<Object> row : rows) {
      var record = new LinkedHashMap<String, Object>();
      for (int i = 0; i < columns.size(); i++) {
        String name = columns.get(i).toLowerCase(Locale.ROOT).replace("%", "percent");
        record.put(name.replaceAll("[^a-z0-9]+", "_"), row.get(i));
      }
      records.add(record);
    }
    return records;
  }

  /** Markdown that also reads well in a terminal. */
  @Override
  public String toString() {
    int[] widths = columns.stream().mapToInt(String::length).toArray();
    for (List<Object> row : rows) {
      for (int i = 0; i < widths.length; i++) {
        widths[i] = Math.max(widths[i], row.get(i).toString().length());
      }
    }
    var text = new StringBuilder(title + "\n\n" + line(columns, widths));
    text.append(line(IntStream.of(widths).mapToObj("-"::repeat).toList(), widths));
    rows.forEach(row -> text.append(line(row, widths)));
    return text.toString();
  }

  static <T> double mean(List<T> results, ToDoubleFunction<T> figure) {
    return results.stream().mapToDouble(figure).average().orElseThrow();
  }

  static <T> double most(List<T> results, ToDoubleFunction<T> figure) {
    return results.stream().mapToDouble(figure).max().orElseThrow();
  }

  static <T> double least(List<T> results, ToDoubleFunction<T> figure) {
    return results.stream().mapToDouble(figure).min().orElseThrow();
  }

  private static Object rounded(Object cell) {
    if (!(cell instanceof Double number)) {
      return cell;
    }
    double scale = number < 1 ? 1000 : 100;
    return number.isInfinite() ? "never" : Math.round(number * scale) / scale;
  }

  private static String line(List<?> cells, int[] widths) {
    return IntStream.range(0, widths.length)
        .mapToObj(i -> ("%-" + widths[i] + "s").formatted(cells.get(i)))
        .collect(Collectors.joining(" | ", "| ", " |\n"));
  }
}
