package repmesh.sensor.read;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the lines of one log, in order, and remembers its header until the next comes. */
public interface LogReader {
  /**
   * Gives {@code out} what the line says, if anything. After a {@link BadLine} it reads on.
   *
   * @return whether the line ended a record, as opposed to a header or a part of one
   */
  boolean read(String line, Consumer<Sighting> out);

  /** The line that named the columns now in use, if one did. */
  default @Nullable String header() {
    return null;
  }

  /** Whether the last line began a record, or went on with one, and did not end it. */
  default boolean isInsideRecord() {
    return false;
  }

  /** Whether an attacker can make the end of a record look like a whole one. */
  default boolean mayEndInFreeText() {
    return false;
  }

  /**
   * Whether a line that has lost its start can pass for a recent record. A cut time is long ago.
   */
  default boolean mayHideACut() {
    return false;
  }
}
