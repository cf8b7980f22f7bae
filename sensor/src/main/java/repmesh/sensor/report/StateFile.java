package repmesh.sensor.report;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.follow.Bookmark;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.json.JsonMapper;

/** What a sensor keeps between runs, replaced whole. Only one sensor can have it open. */
final class StateFile implements Closeable {
  /**
   * Whatever was found before the bookmark is acknowledged, or among the batches.
   *
   * @param spared the allows that the detectors last knew. An older version did not save this.
   */
  record State(
      @Nullable Bookmark bookmark,
      List<OutgoingBatch> batches,
      @Nullable List<String> spared,
      @Nullable Map<String, Long> sparedUntilMillis) {
    Map<String, Long> ends() {
      return sparedUntilMillis == null ? Map.of() : sparedUntilMillis;
    }

    List<Prefix> sparedAt(long nowMillis) {
      return spared == null
          ? List.of()
          : spared.stream()
              .filter(it -> nowMillis < ends().getOrDefault(it, Long.MAX_VALUE))
              .map(Prefix::parseAnyLength)
              .toList();
    }
  }

  private final Path file;
  private final FileChannel lock;

  StateFile(Path path) throws IOException {
    file = path.toAbsolutePath();
    try {
      Files.createDirectories(file.getParent());
      lock = FileChannel.open(Path.of(file + ".lock"), CREATE, WRITE);
    } catch (IOException e) {
      throw new IOException("cannot write " + file + "; name another place with --state", e);
    }
    if (!tryLock()) {
      lock.close();
      throw new IOException("another sensor is using " + file + "; stop it first");
    }
  }

  State read() throws IOException {
    if (Files.notExists(file)) {
      return new State(null, List.of(), null, null);
    }
    try {
      State state = JsonMapper.shared().readValue(Files.readAllBytes(file), State.class);
      if (state != null && state.batches() != null) {
        return state;
      }
    } catch (JacksonException _) {
      // Told below.
    }
    throw new IOException(
        file + " is no state of a sensor; remove it to read the log from its start");
  }

  /** None if they are missing or damaged, which costs no more than a late renewal. */
  Map<String, Long> readToldTimes() {
    try {
      byte[] saved = Files.readAllBytes(Path.of(file + ".told"));
      return Objects.requireNonNullElse(
          JsonMapper.shared().readValue(saved, new TypeReference<TreeMap<String, Long>>() {}),
          Map.of());
    } catch (IOException | JacksonException _) {
      return Map.of();
    }
  }

  void writeToldTimes(Stream<Map.Entry<String, Long>> times) throws IOException {
    replace(
        Path.of(file + ".told"),
        json -> {
          json.writeStartObject();
          times.forEach(time -> json.writeNumberProperty(time.getKey(), time.getValue()));
          json.writeEndObject();
        });
  }

  void write(State state) throws IOException {
    replace(file, json -> json.writePOJO(state));
  }

  /** As a stream, since a full heap has no room for a copy. */
  private static void replace(Path file, Consumer<JsonGenerator> content) throws IOException {
    Path draft = Path.of(file + ".new");
    try {
      try (FileChannel out = FileChannel.open(draft, CREATE, WRITE, TRUNCATE_EXISTING);
          JsonGenerator json = JsonMapper.shared().createGenerator(Channels.newOutputStream(out))) {
        content.accept(json);
        json.flush();
        out.force(false);
      }
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel folder = FileChannel.open(file.getParent())) {
        folder.force(true);
      }
    } catch (IOException | JacksonException e) {
      throw new IOException("cannot write " + file + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private boolean tryLock() throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }
}
