package repmesh.core.host;

import java.util.OptionalLong;

/** The machine's two clocks. */
public interface Clock {
  /** Never goes back, and runs on while the process is paused. It starts at 0 or more. */
  long uptimeMillis();

  /** Since 1970. May be wrong, and may jump. */
  long wallMillis();

  /** Grows by each suspension, which the uptime leaves out. Empty if the machine cannot tell. */
  default OptionalLong suspendedMillis() {
    return OptionalLong.empty();
  }

  /** How long the machine has run, with or without this process. Empty if it cannot tell. */
  default OptionalLong sinceBootMillis() {
    return OptionalLong.empty();
  }
}
