package repmesh.lab.sim.check;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import repmesh.core.log.entry.Prefix;

/** Since when a connected node has shown each prefix as it does now, blocked or not. */
final class ShownSince {
  private final long firstMillis;
  private final Map<Prefix, Long> changedMillis = new HashMap<>();
  private Set<Prefix> blocks = Set.of();

  ShownSince(long nowMillis) {
    firstMillis = nowMillis;
  }

  void look(Set<Prefix> next, long nowMillis) {
    if (!next.equals(blocks)) {
      Stream.concat(blocks.stream(), next.stream())
          .filter(prefix -> blocks.contains(prefix) != next.contains(prefix))
          .forEach(prefix -> changedMillis.put(prefix, nowMillis));
    }
    blocks = next;
  }

  long sinceMillis(Prefix prefix) {
    return changedMillis.getOrDefault(prefix, firstMillis);
  }
}
