package repmesh.lab.traffic;

import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;

/** Writes a trace as a folder of CSV files. */
public final class TraceWriter {
  /** Rows are appended in pieces, since there may be more sensors than open files. */
  private static final int PIECE_CHARS = 16_384;

  private record Span(Label label, long fromMillis, long untilMillis) {}

  private TraceWriter() {}

  /** Returns the number of events written. */
  public static long write(Trace trace, Path folder) throws IOException {
    writeSensors(trace, folder);
    var truth = new LinkedHashMap<Prefix, Span>();
    long count = writeEvents(trace, Files.createDirectories(folder.resolve("events")), truth);
    writeRows(
        folder.resolve("truth.csv"),
        "prefix,truth,from_ms,until_ms,tag",
        truth.entrySet().stream()
            .filter(known -> known.getValue().label().truth() != Label.Truth.UNKNOWN)
            .map(known -> truthRow(known.getKey(), known.getValue())));
    writeRows(
        folder.resolve("faults.csv"),
        "at_ms,action,targets,duration_ms",
        trace.faults().stream().map(TraceWriter::faultRow));
    return count;
  }

  /** Only {@code sensors.csv}, which is all that laying out a cluster needs. */
  public static void writeSensors(Trace trace, Path folder) throws IOException {
    writeRows(
        Files.createDirectories(folder).resolve("sensors.csv"),
        "sensor,site,role",
        trace.sensors().stream()
            .map(s -> row(s.number(), s.site().replace(Sensor.SITE_PREFIX, ""), s.role())));
  }

  private static long writeEvents(Trace trace, Path folder, Map<Prefix, Span> truth)
      throws IOException {
    List<StringBuilder> pieces = new ArrayList<>();
    for (Sensor sensor : trace.sensors()) {
      Files.writeString(file(folder, sensor.number()), "at_ms,kind,prefix,category,confidence\n");
      pieces.add(new StringBuilder());
    }
    long count = 0;
    for (Iterator<Event> events = trace.events(_ -> true); events.hasNext(); count++) {
      Event event = events.next();
      truth.merge(
          event.entry().prefix(),
          new Span(event.label(), event.atMillis(), event.atMillis() + 1),
          (first, last) -> new Span(first.label(), first.fromMillis(), last.untilMillis()));
      StringBuilder piece = pieces.get(event.sensor()).append(eventRow(event)).append('\n');
      if (piece.length() > PIECE_CHARS) {
        Files.writeString(file(folder, event.sensor()), piece, APPEND);
        piece.setLength(0);
      }
    }
    for (int sensor = 0; sensor < pieces.size(); sensor++) {
      Files.writeString(file(folder, sensor), pieces.get(sensor), APPEND);
    }
    return count;
  }

  private static Path file(Path folder, int sensor) {
    return folder.resolve(sensor + ".csv");
  }

  private static String eventRow(Event event) {
    Entry entry = event.entry();
    return row(
        event.atMillis(),
        word(entry.kind()),
        entry.prefix(),
        word(entry.category()),
        entry.confidence() / 100.0);
  }

  private static String truthRow(Prefix prefix, Span span) {
    Label label = span.label();
    return row(prefix, word(label.truth()), span.fromMillis(), span.untilMillis(), label.tag());
  }

  private static String faultRow(Fault fault) {
    String targets = fault.targets().stream().map(String::valueOf).collect(Collectors.joining(" "));
    return row(fault.atMillis(), fault.action().word(), targets, fault.durationMillis());
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static String row(Object... cells) {
    return Stream.of(cells).map(String::valueOf).collect(Collectors.joining(","));
  }

  private static void writeRows(Path file, String header, Stream<String> rows) throws IOException {
    Files.write(file, Stream.concat(Stream.of(header), rows).toList());
  }
}
