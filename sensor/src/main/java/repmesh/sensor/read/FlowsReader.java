package repmesh.sensor.read;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import repmesh.sensor.read.Flow.Fate;

/** The project's own CSV, for generated traffic and for any source with no reader of its own. */
public final class FlowsReader implements LogReader {
  /** The columns of a file that has no header. A header may reorder them, and add others. */
  public static final String HEADER = "at_ms,src,dst,dst_port,state,packets,bytes,duration_ms";

  private static final List<String> KNOWN = List.of(HEADER.split(","));
  private static final List<String> NEEDED = KNOWN.subList(0, KNOWN.indexOf("packets"));
  private static final Pattern BETWEEN_WORDS = Pattern.compile("[^a-z0-9_]+");
  private static final int MAX_RECORD_CHARS = 16_384;
  private static final int SPREADSHEET_DIGITS = 6;
  private static final int MAX_SYN_BYTES = 100;

  /** Unix times of these years in seconds, and where those in microseconds begin. */
  private static final long FIRST_SECOND = 1_000_000_000L;

  private static final long LAST_SECOND = 9_999_999_999L;
  private static final long FIRST_MICROSECOND = FIRST_SECOND * 1_000_000;

  private final Sampling sampling;
  private final Consumer<String> caveats;
  private Csv csv = Csv.COMMAS;
  private TableHeader columns = new TableHeader(HEADER, Csv.COMMAS::cells, Map.of());
  private @Nullable String header;

  /** False if commas in an added column, which an attacker may fill, would move the others. */
  private boolean mayHaveMore = true;

  private boolean hasFreeText;
  private List<String> lacking = List.of();

  /** The lines so far of a record that has a line break in a quoted cell. */
  private String unfinished = "";

  FlowsReader(int statedRate, Consumer<String> caveats) {
    sampling = new Sampling(statedRate, caveats);
    this.caveats = caveats;
  }

  @Override
  public boolean read(String line, Consumer<Sighting> out) {
    String record = unfinished.isEmpty() ? line : unfinished + line;
    unfinished = "";
    if (Csv.isFiller(record)) {
      return false;
    }
    Flow flow;
    boolean isTimed;
    try {
      BadLine.requireColumns(lacking);
      Row row = columns.row(record, mayHaveMore);
      flow = flow(row);
      isTimed = row.find("duration_ms") != null;
    } catch (BadLine e) {
      if (hasFreeText && record.length() < MAX_RECORD_CHARS && csv.endsInQuotes(record)) {
        unfinished = record + "\n";
      } else if (isHeader(record)) {
        readHeader(record);
      } else {
        throw e;
      }
      return false;
    }
    Flow estimate = sampling.estimate(flow, isTimed);
    out.accept(
        estimate.isTooLargeForAnInstant()
            ? estimate.untimed(Flow.LONGEST_LOGGED_MILLIS, caveats)
            : estimate);
    return true;
  }

  @Override
  public @Nullable String header() {
    return header;
  }

  @Override
  public boolean mayEndInFreeText() {
    return !KNOWN.contains(columns.names().getLast());
  }

  @Override
  public boolean mayHideACut() {
    return !columns.beginsWith("at_ms") || mayEndInFreeText();
  }

  @Override
  public boolean isInsideRecord() {
    return !unfinished.isEmpty();
  }

  private void readHeader(String line) {
    csv = Csv.like(line);
    columns = new TableHeader(line, csv::cells, Map.of());
    header = line;
    mayHaveMore = columns.beginWith(KNOWN) && mayEndInFreeText();
    hasFreeText = !KNOWN.containsAll(columns.names());
    lacking = columns.missingOf(NEEDED);
    BadLine.requireColumns(lacking);
    List<String> missing = columns.missingOf(KNOWN);
    if (!missing.isEmpty()) {
      caveats.accept(
          "the header has no %s, so password guessing and floods are misjudged or missed"
              .formatted(String.join(", ", missing)));
    }
  }

  /** An attacker may write a cell of a record, but cannot take its time out of it. */
  private static boolean isHeader(String line) {
    List<String> words = BETWEEN_WORDS.splitAsStream(line.toLowerCase(Locale.ROOT)).toList();
    return words.stream().filter(KNOWN::contains).count() > 1
        && Csv.like(line).cells(line).stream().noneMatch(cell -> cell.strip().matches("[0-9]+"))
        && words.stream().noneMatch(word -> word.matches("[0-9]{10,}"));
  }

  private static Flow flow(Row row) {
    long atMillis = row.neededCount("at_ms");
    if ((atMillis >= FIRST_SECOND && atMillis <= LAST_SECOND) || atMillis >= FIRST_MICROSECOND) {
      throw BadLine.of("at_ms", row.text("at_ms"), "a Unix time in milliseconds");
    }
    String time = row.text("at_ms");
    if (time.contains("E") && new BigDecimal(time).precision() <= SPREADSHEET_DIGITS) {
      throw BadLine.of("at_ms", time, "exact; a spreadsheet has rounded it");
    }
    long packets = row.count("packets");
    long bytes = row.count("bytes");
    return new Flow(
        atMillis,
        row.address("src"),
        row.address("dst"),
        row.port("dst_port"),
        fate(row.text("state"), packets, bytes, row.find("duration_ms") != null),
        packets,
        bytes,
        row.count("duration_ms"));
  }

  private static Fate fate(String state, long packets, long bytes, boolean isTimed) {
    return switch (state.toLowerCase(Locale.ROOT)) {
      case "completed" -> Fate.COMPLETED;
      case "refused" -> Fate.REFUSED;
      // A source that goes on with data either has its answers by another path, or wants none.
      case "unanswered" ->
          packets > TapSides.MOST_RETRIES && (bytes / packets > MAX_SYN_BYTES || !isTimed)
              ? Fate.ONE_WAY
              : Fate.REFUSED;
      case "aborted" -> Fate.ABORTED;
      default -> throw BadLine.of("state", state, "completed, refused, unanswered or aborted");
    };
  }
}
