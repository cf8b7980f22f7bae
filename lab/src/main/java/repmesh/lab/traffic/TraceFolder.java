package repmesh.lab.traffic;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;

/** A trace read whole from a folder of CSV files, so that a bad row stops it before it starts. */
public final class TraceFolder implements Trace {
  private final List<Sensor> sensors = new ArrayList<>();
  private final Map<Prefix, Label> labels = new HashMap<>();
  private final List<Event> events = new ArrayList<>();
  private final List<Fault> faults = new ArrayList<>();

  private TraceFolder() {}

  /** Throws {@link IllegalArgumentException}, naming the place, if the folder is not a trace. */
  public static TraceFolder read(Path folder) throws IOException {
    var trace = new TraceFolder();
    trace.sensors.addAll(readSensors(folder.resolve("sensors.csv")));
    CsvRow.forEach(folder.resolve("truth.csv"), trace::addTruth);
    for (Sensor sensor : trace.sensors) {
      CsvRow.forEach(eventsFile(folder, sensor), row -> trace.addEvent(sensor, row));
    }
    trace.events.sort(Comparator.comparingLong(Event::atMillis));
    CsvRow.forEach(folder.resolve("faults.csv"), trace::addFault);
    trace.faults.sort(Comparator.comparingLong(Fault::atMillis));
    return trace;
  }

  /** Reads a {@code sensors.csv} by itself, and fails as {@link #read} does. */
  public static List<Sensor> readSensors(Path file) throws IOException {
    var sensors = new ArrayList<Sensor>();
    CsvRow.forEach(
        file,
        row ->
            sensors.add(
                new Sensor(
                    row.get("sensor", "a number", Integer::parseInt),
                    siteName(row.text("site")),
                    row.get("role", "honest, sybil or a kind of liar", TraceFolder::word))));
    if (sensors.isEmpty()) {
      throw new IllegalArgumentException(file + " is missing or empty; a trace lists its sensors");
    }
    sensors.sort(Comparator.comparingInt(Sensor::number));
    for (int number = 0; number < sensors.size(); number++) {
      if (sensors.get(number).number() != number) {
        throw new IllegalArgumentException(file + " should list sensor " + number + " once");
      }
    }
    return sensors;
  }

  @Override
  public List<Sensor> sensors() {
    return List.copyOf(sensors);
  }

  @Override
  public List<Fault> faults() {
    return List.copyOf(faults);
  }

  @Override
  public long lengthMillis() {
    return events.isEmpty() ? 0 : events.getLast().atMillis() + 1;
  }

  @Override
  public Iterator<Event> events(IntPredicate chosen) {
    return events.stream().filter(event -> chosen.test(event.sensor())).iterator();
  }

  private static Path eventsFile(Path folder, Sensor sensor) {
    Path byNumber = folder.resolve("events").resolve(sensor.number() + ".csv");
    return Files.exists(byNumber) ? byNumber : byNumber.resolveSibling(sensor.name() + ".csv");
  }

  /** A prefix that was ever an attacker counts as one: a block outlives the attack. */
  private void addTruth(CsvRow row) {
    Label.Truth truth = row.get("truth", "attacker or benign", t -> constant(Label.Truth.class, t));
    labels.merge(
        prefix(row),
        new Label(row.text("tag").isEmpty() ? "untagged" : row.text("tag"), truth),
        (first, later) -> later.truth().compareTo(first.truth()) < 0 ? later : first);
  }

  private void addEvent(Sensor sensor, CsvRow row) {
    Kind kind =
        row.get(
            "kind",
            "attack, clear, confirm-attack or confirm-benign",
            t -> constant(Kind.class, t));
    Prefix prefix = prefix(row);
    Entry entry =
        kind.isVerdict()
            ? new Entry(
                kind,
                prefix,
                row.get("category", "a category, such as scan", TraceFolder::category),
                row.get("confidence", "0 to 1", TraceFolder::hundredths))
            : Entry.confirmation(prefix, kind == Kind.CONFIRM_ATTACK);
    events.add(
        new Event(
            row.millis("at_ms"), sensor.number(), entry, labels.getOrDefault(prefix, Label.NONE)));
  }

  private void addFault(CsvRow row) {
    faults.add(
        new Fault(
            row.millis("at_ms"),
            row.get(
                "action",
                "kill, pause, cut, wipe or restore-old-disk",
                text -> constant(Fault.Action.class, text)),
            row.get("targets", "sensor numbers or site:N, between spaces", this::targets),
            row.text("duration_ms").isEmpty() ? 0 : row.millis("duration_ms")));
  }

  private List<Integer> targets(String text) {
    return Stream.of(text.split(" +")).flatMap(t -> target(t).stream()).distinct().toList();
  }

  private List<Integer> target(String text) {
    List<Integer> found =
        sensors.stream()
            .filter(sensor ->
                text.startsWith("site:")
                    ? sensor.site().equals(siteName(text.substring("site:".length())))
                    : sensor.number() == Integer.parseInt(text))
            .map(Sensor::number)
            .toList();
    if (found.isEmpty()) {
      throw new IllegalArgumentException();
    }
    return found;
  }

  private static Prefix prefix(CsvRow row) {
    return row.get("prefix", "a prefix, such as 198.51.100.0/24", Prefix::parse);
  }

  private static String siteName(String text) {
    return text.matches("[0-9]+") ? Sensor.SITE_PREFIX + text : text;
  }

  private static Category category(String text) {
    return text.isEmpty() ? Category.OTHER : constant(Category.class, text);
  }

  private static int hundredths(String text) {
    double confidence = Double.parseDouble(text);
    if (!(confidence >= 0 && confidence <= 1)) {
      throw new IllegalArgumentException();
    }
    return (int) Math.round(confidence * 100);
  }

  private static String word(String text) {
    if (text.isEmpty()) {
      throw new IllegalArgumentException();
    }
    return text;
  }

  private static <T extends Enum<T>> T constant(Class<T> type, String text) {
    return Enum.valueOf(type, text.toUpperCase(Locale.ROOT).replace('-', '_'));
  }
}
