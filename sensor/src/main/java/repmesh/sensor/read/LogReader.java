package repmesh.sensor.read;

import java.util.function.Consumer;

/** Reads the lines of one file, in order, and remembers its headers. */
public interface LogReader {
  /**
   * Gives {@code out} what the line says, if anything. After a {@link BadLine} it reads on.
   *
   * @return whether the line ended a record, as opposed to a header or a part of one
   */
  boolean read(String line, Consumer<Sighting> out);
}
