package repmesh.lab.check.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;

/** Writes a history, a JSON object to a line, and is its clock. Thread-safe. */
public final class Recorder implements AutoCloseable {
  private static final ObjectWriter JSON = JsonMapper.shared().writerFor(HistoryEvent.class);

  private final long startNanos = System.nanoTime();
  private final Path file;
  private final Writer out;

  public Recorder(Path file) throws IOException {
    this.file = file;
    this.out = Files.newBufferedWriter(file);
  }

  public long nowMillis() {
    return (System.nanoTime() - startNanos) / 1_000_000;
  }

  public void add(HistoryEvent event) {
    try {
      out.write(JSON.writeValueAsString(event) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the history " + file, e);
    }
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
