package repmesh.lab.sim.world;

import java.util.function.Consumer;

/** Where the story of a run is told, a line at a time, and whether every message is part of it. */
public record EventLog(Consumer<String> lines, boolean withMessages) {
  public static final EventLog NONE = new EventLog(_ -> {}, false);
}
