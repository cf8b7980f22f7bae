package repmesh.sensor.read;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.sensor.read.Flow.Fate;

/** The project's own CSV, for generated traffic and for any source with no reader of its own. */
public final class FlowsReader implements LogReader {
  /** The columns of a file that has no header. A header may reorder them, and add others. */
  public static final String HEADER = "at_ms,src,dst,dst_port,state,packets,bytes,duration_ms";

  private Columns columns = new Columns(HEADER, ",", Map.of());
  private @Nullable String header;

  /** False if commas in an added column, which an attacker may fill, would move the others. */
  private boolean mayHaveMore = true;

  FlowsReader() {}

  @Override
  public boolean read(String line, Consumer<Sighting> out) {
    if (isHeader(line)) {
      header = line;
      columns = new Columns(line, ",", Map.of());
      mayHaveMore = columns.beginWith(List.of(HEADER.split(",")));
      return false;
    }
    Row row = columns.row(line, mayHaveMore);
    if (row.find("at_ms") == null) {
      throw new BadLine("at_ms is missing");
    }
    out.accept(
        new Flow(
            row.count("at_ms"),
            row.address("src"),
            row.address("dst"),
            row.port("dst_port"),
            fate(row.text("state")),
            row.count("packets"),
            row.count("bytes"),
            row.count("duration_ms")));
    return true;
  }

  @Override
  public @Nullable String header() {
    return header;
  }

  @Override
  public boolean mayEndInFreeText() {
    return header != null
        && !List.of(HEADER.split(",")).contains(List.of(header.split(",")).getLast().strip());
  }

  /** An attacker may write a cell of a record, but cannot take its time out of it. */
  private static boolean isHeader(String line) {
    if (!line.contains("at_ms")) {
      return false;
    }
    List<String> cells =
        Stream.of(line.split(",")).map(cell -> cell.replace("\"", "").strip()).toList();
    return cells.size() > 1
        && cells.contains("at_ms")
        && cells.stream().noneMatch(cell -> cell.matches("[0-9]+"));
  }

  private static Fate fate(String state) {
    return switch (state) {
      case "completed" -> Fate.COMPLETED;
      case "refused", "unanswered" -> Fate.REFUSED;
      case "aborted" -> Fate.ABORTED;
      default -> throw BadLine.of("state", state, "completed, refused, unanswered or aborted");
    };
  }
}
