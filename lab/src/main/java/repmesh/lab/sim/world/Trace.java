package repmesh.lab.sim.world;

import java.util.function.Consumer;

/** Where the story of a run is told, a line at a time, and whether every message is part of it. */
public record Trace(Consumer<String> lines, boolean withMessages) {
  public static final Trace NONE = new Trace(_ -> {}, false);
}
