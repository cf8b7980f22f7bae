package repmesh.sensor.read;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.ObjectReader;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;
import tools.jackson.dataformat.csv.CsvSchema;

/** Splits records of CSV into cells. */
public final class Csv {
  static final Csv COMMAS = new Csv(',');
  private static final Csv SEMICOLONS = new Csv(';');
  private static final Csv TABS = new Csv('\t');
  private static final Csv BARS = new Csv('|');

  private final char separator;
  private final ObjectReader reader;

  private Csv(char separator) {
    this.separator = separator;
    reader =
        CsvMapper.shared()
            .reader(CsvSchema.emptySchema().withColumnSeparator(separator))
            .with(CsvReadFeature.TRIM_SPACES);
  }

  /** With the separator that a header has most of. */
  public static Csv like(String header) {
    return Stream.of(COMMAS, SEMICOLONS, TABS, BARS)
        .max(
            Comparator.comparingLong(csv -> header.chars().filter(c -> c == csv.separator).count()))
        .orElseThrow();
  }

  /** Whether a spreadsheet wrote the line for an empty row, or to name its separator. */
  static boolean isFiller(String line) {
    return (line.isEmpty() || !Character.isDigit(line.charAt(0)))
        && (line.startsWith("sep=") || line.chars().allMatch(c -> ",;|\" \t\r".indexOf(c) >= 0));
  }

  public char separator() {
    return separator;
  }

  List<String> cells(String record) {
    var cells = new ArrayList<String>();
    try (JsonParser in = reader.createParser(record)) {
      in.nextToken();
      while (in.nextToken() == JsonToken.VALUE_STRING) {
        cells.add(in.getString());
      }
    } catch (JacksonException _) {
      throw new BadLine("a quoted cell does not end with its closing quote");
    }
    return cells;
  }

  /** Whether the text ends inside a quoted cell, which the next line goes on with. */
  boolean endsInQuotes(String text) {
    return text.indexOf('"') >= 0 && !isWhole(text) && isWhole(text + '"');
  }

  private boolean isWhole(String text) {
    try {
      cells(text);
      return true;
    } catch (BadLine _) {
      return false;
    }
  }
}
