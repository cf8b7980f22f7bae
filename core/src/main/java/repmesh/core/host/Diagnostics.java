package repmesh.core.host;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** What the rules tell an operator. No rule reads it. */
public final class Diagnostics {
  private final Map<String, long[]> counts = new HashMap<>();
  private final Consumer<String> warnings;

  public Diagnostics(Consumer<String> warnings) {
    this.warnings = warnings;
  }

  /** Something rare, in a sentence. */
  public void warn(String message) {
    warnings.accept(message);
  }

  public void count(String name) {
    count(name, 1);
  }

  public void count(String name, long more) {
    counts.computeIfAbsent(name, _ -> new long[1])[0] += more;
  }

  public Map<String, Long> counts() {
    var sorted = new TreeMap<String, Long>();
    counts.forEach((name, count) -> sorted.put(name, count[0]));
    return sorted;
  }
}
