package repmesh.lab.check.history;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** Events that can be gone through more than once, without all being in memory. */
@FunctionalInterface
public interface CheckHistory {
  void replay(Consumer<HistoryEvent> reader);

  /** The file may still be growing, so a broken last line is left out. */
  static CheckHistory in(Path file) {
    ObjectReader json = JsonMapper.shared().readerFor(HistoryEvent.class);
    return reader -> {
      try (BufferedReader lines = Files.newBufferedReader(file)) {
        long number = 1;
        for (String line = lines.readLine(); line != null; line = lines.readLine(), number++) {
          try {
            reader.accept(json.readValue(line));
          } catch (JacksonException e) {
            if (lines.readLine() != null) {
              throw new IllegalArgumentException(
                  "%s, line %d, is not an event of a check's history".formatted(file, number), e);
            }
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read the history " + file, e);
      }
    };
  }
}
