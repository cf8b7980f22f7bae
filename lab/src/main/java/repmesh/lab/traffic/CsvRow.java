package repmesh.lab.traffic;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import repmesh.core.bytes.MalformedException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.ObjectReader;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;
import tools.jackson.dataformat.csv.CsvSchema;

/** A row of a CSV file with a header. A bad cell is refused by file, row and column. */
record CsvRow(Path file, int number, Map<String, String> cells) {
  private static final ObjectReader READER =
      CsvMapper.builder()
          .enable(CsvReadFeature.SKIP_EMPTY_LINES, CsvReadFeature.TRIM_SPACES)
          .build()
          .readerForMapOf(String.class)
          .with(CsvSchema.emptySchema().withHeader());

  /** A file that is absent or empty has no rows. */
  static void forEach(Path file, Consumer<CsvRow> visitor) throws IOException {
    if (!Files.exists(file) || Files.size(file) == 0) {
      return;
    }
    try (MappingIterator<Map<String, String>> rows = READER.readValues(file)) {
      for (int number = 2; rows.hasNextValue(); number++) {
        visitor.accept(new CsvRow(file, number, rows.nextValue()));
      }
    } catch (JacksonException e) {
      throw new IllegalArgumentException(file + " is not CSV: " + e.getOriginalMessage(), e);
    }
  }

  String text(String column) {
    return cells.getOrDefault(column, "");
  }

  long millis(String column) {
    return get(column, "a time in milliseconds", CsvRow::parseMillis);
  }

  <T> T get(String column, String expected, Function<String, T> parser) {
    try {
      return parser.apply(text(column));
    } catch (IllegalArgumentException | MalformedException e) {
      throw new IllegalArgumentException(
          "%s, row %d: %s should be %s, not \"%s\""
              .formatted(file, number, column, expected, text(column)),
          e);
    }
  }

  private static long parseMillis(String text) {
    double millis = Double.parseDouble(text);
    if (!(millis >= 0 && millis <= Integer.MAX_VALUE)) {
      throw new IllegalArgumentException();
    }
    return Math.round(millis);
  }
}
