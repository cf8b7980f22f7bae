package repmesh.sensor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.detect.Cause;
import repmesh.sensor.detect.Detectors;
import repmesh.sensor.read.Flow;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The alerts and flows behind this sensor's entries, a JSON object a line, in a folder that only
 * its user can read. Nothing sends them anywhere.
 */
public final class SourceLog implements Cause.Listener {
  /** Follows the name of the sensor's state file. */
  public static final String FOLDER_SUFFIX = ".sources";

  private static final long KEPT_MILLIS = Duration.ofDays(90).toMillis();
  private static final long FILE_MILLIS = Duration.ofDays(1).toMillis();
  private static final long SERIES_BYTES = 512 << 20;
  private static final int FILES_IN_A_FULL_SERIES = 32;

  private final Path folder;
  private final String source;
  private final Consumer<String> notes;
  private final long seriesBytes;

  /** Apart, so that forged packets cannot push out what is behind the sure verdicts. */
  private final Series weak = new Series("weak-");

  private final Series sure = new Series("sure-");
  private final Series suspicions = new Series("suspected-");
  private boolean isFailing;

  public SourceLog(Path stateFile, String source, Consumer<String> notes) {
    this(stateFile, source, notes, SERIES_BYTES);
  }

  SourceLog(Path stateFile, String source, Consumer<String> notes, long seriesBytes) {
    this.folder = Path.of(stateFile + FOLDER_SUFFIX);
    this.source = source;
    this.notes = notes;
    this.seriesBytes = seriesBytes;
  }

  /** Visits the entries of that time whose prefix overlaps the network, in no order. */
  public static void find(
      Path folder, Prefix network, Instant since, Instant until, Consumer<JsonNode> visitor)
      throws IOException {
    for (Path file : filesIn(folder, "")) {
      try (var lines =
          new BufferedReader(new InputStreamReader(Files.newInputStream(file), UTF_8))) {
        for (String line; (line = lines.readLine()) != null; ) {
          JsonNode match = parseIfWanted(line, network, since, until);
          if (match != null) {
            visitor.accept(match);
          }
        }
      } catch (NoSuchFileException _) {
        // The sensor has just deleted it.
      }
    }
  }

  @Override
  public void caused(Entry entry, Cause cause, List<Flow> lastFlows) {
    keep(
        entry.confidence() > Detectors.MOST_FORGEABLE_CONFIDENCE ? sure : weak,
        word(entry.kind()),
        entry,
        cause,
        lastFlows);
  }

  @Override
  public void suspected(Entry entry, Cause cause, List<Flow> lastFlows) {
    keep(suspicions, "suspect", entry, cause, lastFlows);
  }

  /** A failure costs only the link: the entry still goes out. */
  private void keep(Series series, String said, Entry entry, Cause cause, List<Flow> lastFlows) {
    long nowMillis = System.currentTimeMillis();
    ObjectNode json =
        JsonMapper.shared()
            .createObjectNode()
            .put("prefix", entry.prefix().toString())
            .put("time", time(nowMillis))
            .put("said", said)
            .put("category", word(entry.category()))
            .put("confidence", entry.confidence() / (double) Entry.CERTAIN)
            .put("source", source);
    if (cause.line() > 0) {
      json.put("line", cause.line());
    }
    if (cause.text() != null) {
      json.put("alert", new String(cause.text().getBytes(ISO_8859_1), UTF_8));
    }
    ArrayNode flows = json.putArray("flows");
    if (cause.sighting() instanceof Flow flow && !lastFlows.contains(flow)) {
      write(flow, flows.addObject());
    }
    lastFlows.forEach(flow -> write(flow, flows.addObject()));
    try {

      series.append((json + "\n").getBytes(UTF_8), nowMillis);
      isFailing = false;
    } catch (IOException e) {
      if (!isFailing) {
        notes.accept(
            "cannot keep the records behind verdicts in %s: %s".formatted(folder, e.getMessage()));
      }
      isFailing = true;
    }
  }

  /** The prefix is the first field, so most lines need no more parsing. */
  private static @Nullable JsonNode parseIfWanted(
      String line, Prefix network, Instant since, Instant until) {
    try (JsonParser start = JsonMapper.shared().createParser(line)) {
      start.nextToken();
      start.nextName();
      if (!Prefix.parse(String.valueOf(start.nextStringValue())).overlaps(network)) {
        return null;
      }
      JsonNode json = JsonMapper.shared().readTree(line);
      Instant time = Instant.parse(json.required("time").asString());
      return time.isBefore(since) || time.isAfter(until) ? null : json;
    } catch (JacksonException | MalformedException | DateTimeException _) {
      return null; // A crash or a full disk cut it short.
    }
  }

  private static void write(Flow flow, ObjectNode json) {
    json.put("time", time(flow.atMillis()))
        .put("src", flow.source().toString().replaceFirst("/.*", ""))
        .put("dst", flow.destination().toString().replaceFirst("/.*", ""))
        .put("dst_port", flow.port())
        // Readers do not tell a SYN that was refused from one that got no answer.
        .put("read_as", flow.fate() == Flow.Fate.REFUSED ? "no_handshake" : word(flow.fate()))
        .put("packets", flow.packets())
        .put("bytes", flow.bytes());
  }

  private static String time(long millis) {
    return Instant.ofEpochMilli(millis).toString();
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static List<Path> filesIn(Path folder, String series) throws IOException {
    try (Stream<Path> all = Files.list(folder)) {
      return all.filter(it -> it.getFileName().toString().matches(series + ".*\\.jsonl"))
          .sorted()
          .toList();
    }
  }

  private final class Series {
    private final String name;
    private @Nullable Path file;
    private long begunMillis;
    private long bytes;

    Series(String name) {
      this.name = name;
    }

    /** No line follows one that may be torn. */
    void append(byte[] line, long nowMillis) throws IOException {
      Path open = file;
      file = null;
      if (open == null
          || bytes >= seriesBytes / FILES_IN_A_FULL_SERIES
          || nowMillis - begunMillis >= FILE_MILLIS) {
        Files.createDirectories(
            folder,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        prune(nowMillis);
        begunMillis = Math.max(nowMillis, begunMillis + 1);
        open = folder.resolve(name + begunMillis + ".jsonl");
        bytes = 0;
      }
      Files.write(open, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      bytes += line.length;
      file = open;
    }

    private void prune(long nowMillis) throws IOException {
      long total = seriesBytes / FILES_IN_A_FULL_SERIES;
      for (Path old : filesIn(folder, name).reversed()) {
        long size = Files.size(old);
        total += size;
        if (size == 0
            || total > seriesBytes
            || Files.getLastModifiedTime(old).toMillis() < nowMillis - KEPT_MILLIS) {
          Files.delete(old);
        }
      }
    }
  }
}
