package repmesh.lab.arena.play;

import java.util.List;
import java.util.stream.Stream;
import repmesh.core.log.entry.Prefix;

/** Hands out prefixes, each once. */
public final class Prefixes {
  private int next = 1 << 16;

  public List<Prefix> take(int count) {
    return Stream.generate(() -> Prefix.v4(next++ << 8, 24)).limit(count).toList();
  }
}
